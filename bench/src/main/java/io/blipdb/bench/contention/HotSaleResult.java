package io.blipdb.bench.contention;

import io.blipdb.bench.load.LatencySummary;
import java.util.Locale;

/**
 * The outcome of one {@link HotSale}.
 *
 * @param buyers the buyers who got an answer in the measured time, timed with their retries
 * @param abortPercent attempts in the measured time that ended in a conflict error
 * @param smallestNodePercent the share of those buyers on the node that served the fewest
 * @param correct every node holds exactly the acknowledged sales, which are the whole stock if it sold out
 */
public record HotSaleResult(
        LatencySummary buyers,
        double abortPercent,
        double smallestNodePercent,
        long soldCount,
        boolean soldOut,
        boolean correct) {
    public String formatLine() {
        return String.format(
                Locale.ROOT,
                "%s  aborts %5.1f%%  smallest node %4.1f%%  sold %,d%s  %s",
                buyers.formatLine(),
                abortPercent,
                smallestNodePercent,
                soldCount,
                soldOut ? " (all)" : "",
                correct ? "verified" : "VERIFICATION FAILED");
    }
}
