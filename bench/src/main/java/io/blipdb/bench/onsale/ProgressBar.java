package io.blipdb.bench.onsale;

import java.io.Console;
import java.io.PrintStream;
import java.util.Locale;
import java.util.Optional;

/** Redraws one line on a terminal; elsewhere prints a line for every fifth of the work. Thread-safe. */
final class ProgressBar {
    private static final int WIDTH = 25;

    private final PrintStream output;
    private final String label;
    private final long totalCount;
    private final boolean interactive =
            Optional.ofNullable(System.console()).map(Console::isTerminal).orElse(false);
    private final long startNanos = System.nanoTime();
    private long completedCount;
    private int shownPercent;

    ProgressBar(PrintStream output, String label, long totalCount) {
        this.output = output;
        this.label = label;
        this.totalCount = totalCount;
    }

    synchronized void advance(long count) {
        completedCount += count;
        int percent = (int) (100 * completedCount / totalCount);
        if (percent < 100 && percent < shownPercent + (interactive ? 1 : 20)) {
            return;
        }
        shownPercent = percent;
        int filled = percent * WIDTH / 100;
        output.printf(
                Locale.ROOT,
                "%-22s [%s%s] %3d%%  %,d rows, %,.0f/s %s",
                label,
                "#".repeat(filled),
                ".".repeat(WIDTH - filled),
                percent,
                completedCount,
                completedCount * 1e9 / (System.nanoTime() - startNanos),
                interactive && percent < 100 ? "\r" : "\n");
        output.flush();
    }
}
