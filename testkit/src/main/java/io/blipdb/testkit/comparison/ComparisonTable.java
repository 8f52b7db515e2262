package io.blipdb.testkit.comparison;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Collects the runs of a comparison and formats their medians and ranges as Markdown. */
final class ComparisonTable {
    private static final String HEADER = """
            | Workload | System | Connections per node | Median tx/s | Range | p99 ms | Aborts % | Server CPU us/tx | Busy client cores |
            |---|---|--:|--:|--:|--:|--:|--:|--:|
            """;

    private final Map<String, List<Throughput>> runsByLabel = new TreeMap<>();

    void addRun(String workload, String system, int connectionsPerNode, Throughput run) {
        runsByLabel
                .computeIfAbsent(workload + " | " + system + " | " + connectionsPerNode, _ -> new ArrayList<>())
                .add(run);
    }

    String formatTable() {
        StringBuilder table = new StringBuilder(runsByLabel.isEmpty() ? "" : HEADER);
        runsByLabel.forEach((label, runs) -> {
            DoubleSummaryStatistics rates =
                    runs.stream().mapToDouble(Throughput::perSecond).summaryStatistics();
            table.append(String.format(
                    Locale.ROOT,
                    "| %s | %,.0f | %,.0f-%,.0f | %.1f | %.1f | %,.0f | %.1f |%n",
                    label,
                    computeMedian(runs, Throughput::perSecond),
                    rates.getMin(),
                    rates.getMax(),
                    computeMedian(runs, Throughput::p99Millis),
                    computeMedian(runs, Throughput::abortPercent),
                    computeMedian(runs, Throughput::getServerCpuMicros),
                    computeMedian(runs, run -> run.cpuUsage().clientCores())));
        });
        return table.toString();
    }

    private static double computeMedian(List<Throughput> runs, ToDoubleFunction<Throughput> figure) {
        return Quantiles.median().compute(runs.stream().mapToDouble(figure).toArray());
    }
}
