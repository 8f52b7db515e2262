package io.blipdb.testkit.fault.report;

import com.google.common.math.Quantiles;
import io.blipdb.testkit.fault.Blip;
import io.blipdb.testkit.fault.BlipMeasurement;
import io.blipdb.testkit.fault.FaultRunResult;
import io.blipdb.testkit.fault.FaultType;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Formats the measurements as Markdown tables, by cell of the matrix or by fault type. */
public final class MatrixTable {
    private static final String HEADER = """
            | Blip | Runs | Blip p99 ms | Worst run ms | All clients p99 ms | First second p99 ms | Slowest ms | Commit gap ms | Recovery ms | Resume ms | Rate % | Views | Handovers | Full copies |
            |---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
            """;

    private static final String SUMMARY_HEADER = """
            | Fault | Blips | Blip p99 | Worst run | All clients | First second | Slowest | Gap | Recovery | Resume | Rate % | Views | Handovers | Full copies |
            |---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
            """;

    private MatrixTable() {}

    public static String formatTable(List<FaultRunResult> runs) {
        StringBuilder table = new StringBuilder(HEADER);
        groupByCell(runs).forEach((blip, cell) -> table.append(formatRow(blip, cell)));
        return table + formatFooter("Times and rates are medians over the runs; counts are maxima.", runs);
    }

    /** Formats one row per fault type, over all its durations and targets. */
    public static String formatSummary(List<FaultRunResult> runs) {
        Map<FaultType, List<List<BlipMeasurement>>> cellsByFault = new EnumMap<>(FaultType.class);
        groupByCell(runs)
                .forEach((blip, cell) -> cellsByFault
                        .computeIfAbsent(blip.fault(), _ -> new ArrayList<>())
                        .add(cell));
        StringBuilder table = new StringBuilder(SUMMARY_HEADER);
        cellsByFault.forEach((fault, cells) -> table.append(formatSummaryRow(fault, cells)));
        return table
                + formatFooter(
                        "Times are in ms. Blip p99 is the worst cell's median; the other figures are the worst run's.",
                        runs);
    }

    private static Map<Blip, List<BlipMeasurement>> groupByCell(List<FaultRunResult> runs) {
        return runs.stream()
                .flatMap(run -> run.measurements().stream())
                .collect(Collectors.groupingBy(
                        measurement -> measurement.injected().blip(), LinkedHashMap::new, Collectors.toList()));
    }

    private static String formatFooter(String legend, List<FaultRunResult> runs) {
        return String.format(
                Locale.ROOT,
                "%n%s Failed requests: %d. Wrong answers: %d.%n",
                legend,
                runs.stream().mapToLong(FaultRunResult::failedRequestCount).sum(),
                runs.stream().mapToLong(FaultRunResult::violationCount).sum());
    }

    private static String formatSummaryRow(FaultType fault, List<List<BlipMeasurement>> cells) {
        List<BlipMeasurement> all = cells.stream().flatMap(List::stream).toList();
        return String.format(
                Locale.ROOT,
                "| %s | %d | %.0f | %d | %d | %d | %d | %d | %d | %d | %.0f | %d | %d | %d |%n",
                fault.name().toLowerCase(Locale.ROOT),
                all.size(),
                cells.stream()
                        .mapToDouble(cell -> computeMedian(cell, BlipMeasurement::blipP99Millis))
                        .max()
                        .orElseThrow(),
                computeMaximum(all, run -> Math.round(run.blipP99Millis())),
                computeMaximum(all, run -> Math.round(run.allClientsP99Millis())),
                computeMaximum(all, run -> Math.round(run.firstSecondP99Millis())),
                computeMaximum(all, run -> Math.round(run.slowestMillis())),
                computeMaximum(all, BlipMeasurement::commitGapMillis),
                computeMaximum(all, run -> run.injected().recoveryMillis()),
                computeMaximum(all, BlipMeasurement::resumeMillis),
                all.stream()
                        .mapToDouble(BlipMeasurement::throughputPercent)
                        .min()
                        .orElseThrow(),
                computeMaximum(all, run -> run.injected().viewChangeCount()),
                computeMaximum(all, run -> run.injected().handoverCount()),
                computeMaximum(all, run -> run.injected().snapshotTransferCount()));
    }

    private static String formatRow(Blip blip, List<BlipMeasurement> cell) {
        return String.format(
                Locale.ROOT,
                "| %-32s | %d | %5.0f | %5.0f | %5.0f | %5.0f | %5.0f | %5.0f | %5.0f | %4.0f | %3.0f | %d | %d | %d |%n",
                blip.formatLabel(),
                cell.size(),
                computeMedian(cell, BlipMeasurement::blipP99Millis),
                cell.stream().mapToDouble(BlipMeasurement::blipP99Millis).max().orElseThrow(),
                computeMedian(cell, BlipMeasurement::allClientsP99Millis),
                computeMedian(cell, BlipMeasurement::firstSecondP99Millis),
                computeMedian(cell, BlipMeasurement::slowestMillis),
                computeMedian(cell, BlipMeasurement::commitGapMillis),
                computeMedian(cell, measurement -> measurement.injected().recoveryMillis()),
                computeMedian(cell, BlipMeasurement::resumeMillis),
                computeMedian(cell, BlipMeasurement::throughputPercent),
                computeMaximum(cell, run -> run.injected().viewChangeCount()),
                computeMaximum(cell, run -> run.injected().handoverCount()),
                computeMaximum(cell, run -> run.injected().snapshotTransferCount()));
    }

    private static double computeMedian(List<BlipMeasurement> cell, Function<BlipMeasurement, Number> figure) {
        return Quantiles.median().compute(cell.stream().map(figure).toList());
    }

    private static long computeMaximum(List<BlipMeasurement> cell, ToLongFunction<BlipMeasurement> figure) {
        return cell.stream().mapToLong(figure).max().orElseThrow();
    }
}
