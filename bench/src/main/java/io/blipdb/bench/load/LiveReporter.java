package io.blipdb.bench.load;

import java.io.PrintStream;
import java.util.Locale;

/** Prints one line of throughput and latency per second while a load runs. */
public final class LiveReporter {
    private LiveReporter() {}

    /** Blocks for {@code seconds} and returns the latencies of the requests that finished in that time. */
    public static Latencies reportSeconds(LoadGenerator generator, long seconds, String annotation, PrintStream output)
            throws InterruptedException {
        Latencies total = Latencies.createEmpty();
        generator.takeInterval();
        long startMillis = generator.getElapsedMillis();
        for (long second = 1; second <= seconds; second++) {
            Thread.sleep(Math.max(0, startMillis + 1000 * second - generator.getElapsedMillis()));
            Latencies interval = generator.takeInterval();
            total.add(interval);
            output.printf(
                    Locale.ROOT,
                    "%4d s  writes %s | reads %s  %s%n",
                    generator.getElapsedMillis() / 1000,
                    LatencySummary.of(interval.writes(), 1).formatLine(),
                    LatencySummary.of(interval.reads(), 1).formatLine(),
                    annotation);
        }
        return total;
    }
}
