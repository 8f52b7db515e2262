package io.blipdb.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.bench.load.ArrivalHistograms;
import io.blipdb.bench.load.LatencySummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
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
            names = "--blip",
            paramLabel = "START=SECONDS",
            split = ",",
            description = "Also print the window of this blip, and its first second.")
    private Map<Double, Double> lengthByBlipStart = new LinkedHashMap<>();

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "One file from each client.")
    private List<Path> files = List.of();

    private final ArrivalHistograms histograms = new ArrivalHistograms();

    @Override
    public Integer call() throws IOException {
        for (Path file : files) {
            histograms.addLog(file);
        }
        printWindow("All", warmupSeconds, histograms.getEndSeconds());
        lengthByBlipStart.forEach((start, length) -> {
            printWindow("Blip at " + start + " s", start, start + length + SECONDS_AFTER_BLIP);
            printWindow("  first second", start, start + 1);
        });
        return 0;
    }

    private void printWindow(String label, double startSeconds, double endSeconds) {
        checkArgument(
                startSeconds < endSeconds, "%s: no write arrived from %s s to %s s", label, startSeconds, endSeconds);
        LatencySummary summary =
                LatencySummary.of(histograms.mergeWindow(startSeconds, endSeconds), endSeconds - startSeconds);
        System.out.printf("%-20s %s%n", label, summary.formatLine());
    }
}
