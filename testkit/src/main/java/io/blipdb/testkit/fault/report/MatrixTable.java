package io.blipdb.testkit.fault.report;

import com.google.common.math.Quantiles;
import io.blipdb.testkit.fault.Blip;
import io.blipdb.testkit.fault.BlipMeasurement;
import io.blipdb.testkit.fault.FaultRunResult;
import io.blipdb.testkit.fault.InjectedBlip;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Formats the measurements as a Markdown table with one row per cell of the matrix. */
public final class MatrixTable {
    private static final String HEADER = """
            | Blip | Runs | Blip p99 ms | Worst run ms | All clients p99 ms | Commit gap ms | Recovery ms | Resume ms | Rate % | Views | Handovers | Full copies |
            |---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
            """;

    private MatrixTable() {}

    public static String formatTable(List<FaultRunResult> runs) {
        Map<Blip, List<BlipMeasurement>> cells = runs.stream()
                .flatMap(run -> run.measurements().stream())
                .collect(Collectors.groupingBy(
                        measurement -> measurement.injected().blip(), LinkedHashMap::new, Collectors.toList()));
        StringBuilder table = new StringBuilder(HEADER);
        cells.forEach((blip, cell) -> table.append(formatRow(blip, cell)));
        return table.append(String.format(
                        Locale.ROOT,
                        "%nTimes and rates are medians over the runs; counts are maxima. Failed requests: %d. Wrong answers: %d.%n",
                        runs.stream()
                                .mapToLong(FaultRunResult::failedRequestCount)
                                .sum(),
                        runs.stream().mapToLong(FaultRunResult::violationCount).sum()))
                .toString();
    }

    private static String formatRow(Blip blip, List<BlipMeasurement> cell) {
        return String.format(
                Locale.ROOT,
                "| %-32s | %d | %5.0f | %5.0f | %5.0f | %5.0f | %5.0f | %4.0f | %3.0f | %d | %d | %d |%n",
                blip.formatLabel(),
                cell.size(),
                computeMedian(cell, BlipMeasurement::blipP99Millis),
                cell.stream().mapToDouble(BlipMeasurement::blipP99Millis).max().orElseThrow(),
                computeMedian(cell, BlipMeasurement::allClientsP99Millis),
                computeMedian(cell, BlipMeasurement::commitGapMillis),
                computeMedian(cell, measurement -> measurement.injected().recoveryMillis()),
                computeMedian(cell, BlipMeasurement::resumeMillis),
                computeMedian(cell, BlipMeasurement::throughputPercent),
                computeMaximum(cell, InjectedBlip::viewChangeCount),
                computeMaximum(cell, InjectedBlip::handoverCount),
                computeMaximum(cell, InjectedBlip::snapshotTransferCount));
    }

    private static double computeMedian(List<BlipMeasurement> cell, Function<BlipMeasurement, Number> figure) {
        return Quantiles.median().compute(cell.stream().map(figure).toList());
    }

    private static long computeMaximum(List<BlipMeasurement> cell, ToLongFunction<InjectedBlip> count) {
        return cell.stream()
                .map(BlipMeasurement::injected)
                .mapToLong(count)
                .max()
                .orElseThrow();
    }
}
