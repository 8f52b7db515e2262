package io.blipdb.bench.contention;

import io.blipdb.bench.load.LatencySummary;
import java.util.List;
import java.util.Locale;

/**
 * The outcome of one {@link HotSale}.
 *
 * @param violations the first wrong answers, and differences between a node's rows and the acknowledged sales
 */
public record HotSaleResult(Timing timing, long soldCount, boolean soldOut, List<String> violations) {
    /**
     * The figures of the measured time.
     *
     * @param buyers the buyers who got an answer, timed with their retries
     * @param abortPercent attempts that ended in error 1213
     * @param smallestNodePercent the share of the buyers on the node that served the fewest
     * @param probeP99Millis of an autocommit update in an unrelated table
     * @param ratesBySecond the buyers of each second since the opening, including the warm-up
     */
    public record Timing(
            LatencySummary buyers,
            double abortPercent,
            double smallestNodePercent,
            double probeP99Millis,
            List<Long> ratesBySecond) {}

    public String formatLine() {
        return String.format(
                Locale.ROOT,
                "%s  aborts %5.1f%%  smallest node %4.1f%%  probe p99 %6.1f ms  sold %,d%s  %s",
                timing.buyers().formatLine(),
                timing.abortPercent(),
                timing.smallestNodePercent(),
                timing.probeP99Millis(),
                soldCount,
                soldOut ? " (all)" : "",
                violations.isEmpty() ? "verified" : "VERIFICATION FAILED: " + String.join("; ", violations));
    }
}
