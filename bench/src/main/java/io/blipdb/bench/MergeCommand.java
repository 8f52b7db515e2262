package io.blipdb.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.blipdb.bench.load.ArrivalHistograms;
import io.blipdb.bench.load.LatencySummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code bench merge} command. */
@Command(
        name = "merge",
        description =
                "Prints the write latencies over all clients of one run, from their --histograms files. Times count from --start-time.")
final class MergeCommand implements Callable<Integer> {
    private static final double SECONDS_AFTER_BLIP = 10;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "Time to leave out (default: ${DEFAULT-VALUE}).")
    private int warmupSeconds = 10;

    @Option(
            names = "--blips",
            paramLabel = "FILE",
            description =
                    "Also print each blip in this file, whose lines have its start, its length in seconds and a label, separated by tabs.")
    private @Nullable Path blipsFile;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "One file from each client.")
    private List<Path> files = List.of();

    private final ArrivalHistograms histograms = new ArrivalHistograms();

    @Override
    public Integer call() throws IOException {
        for (Path file : files) {
            histograms.addLog(file);
        }
        System.out.println("Writes "
                + summarizeWindow(warmupSeconds, histograms.getEndSeconds()).formatLine());
        if (blipsFile != null) {
            System.out.println("\n| Blip | p50 | p99 | First second's p99 | Slowest |\n|---|--:|--:|--:|--:|");
            Files.readAllLines(blipsFile).forEach(this::printBlip);
        }
        return 0;
    }

    private void printBlip(String line) {
        List<String> fields = Splitter.on('\t').splitToList(line);
        checkArgument(fields.size() >= 3, "a line of --blips needs a start, a length and a label: %s", line);
        double startSeconds = Double.parseDouble(fields.get(0));
        LatencySummary window =
                summarizeWindow(startSeconds, startSeconds + Double.parseDouble(fields.get(1)) + SECONDS_AFTER_BLIP);
        System.out.printf(
                Locale.ROOT,
                "| %s | %.0f | %.0f | %.0f | %.0f |%n",
                fields.get(2),
                window.p50Millis(),
                window.p99Millis(),
                summarizeWindow(startSeconds, startSeconds + 1).p99Millis(),
                window.maximumMillis());
    }

    private LatencySummary summarizeWindow(double startSeconds, double endSeconds) {
        checkArgument(
                startSeconds < endSeconds && endSeconds <= histograms.getEndSeconds(),
                "the window from %s s to %s s is not within the run, which ended at %s s",
                startSeconds,
                endSeconds,
                histograms.getEndSeconds());
        return LatencySummary.of(histograms.mergeWindow(startSeconds, endSeconds), endSeconds - startSeconds);
    }
}
