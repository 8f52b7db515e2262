package io.blipdb.testkit.fault.report;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import io.blipdb.testkit.fault.BlipMeasurement;
import io.blipdb.testkit.fault.FaultRunResult;
import io.blipdb.testkit.fault.InjectedBlip;
import io.blipdb.testkit.fault.LatencyTimeline;
import java.util.List;
import java.util.Locale;

/** Draws latency timelines as SVG, one panel per run, on a logarithmic axis from 1 ms to 30 s. */
public final class TimelinePlot {
    private static final int LEFT = 70;
    private static final int WIDTH = 900;
    private static final int TITLE_HEIGHT = 30;
    private static final int HEIGHT = 170;
    private static final int PANEL_HEIGHT = 230;
    private static final double DECADES = 4.5;
    private static final String UNAFFECTED_COLOR = "#0b62a4";
    private static final String ALL_CLIENTS_COLOR = "#d9822b";

    private final StringBuilder svg = new StringBuilder();

    private TimelinePlot() {}

    public static String renderSvg(List<FaultRunResult> runs) {
        TimelinePlot plot = new TimelinePlot();
        plot.appendLine(
                "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>",
                LEFT + WIDTH + 20, runs.size() * PANEL_HEIGHT);
        plot.appendLine("<rect width='100%%' height='100%%' fill='white'/>");
        for (int index = 0; index < runs.size(); index++) {
            plot.appendLine("<g transform='translate(%d %d)'>", LEFT, index * PANEL_HEIGHT + TITLE_HEIGHT);
            plot.drawPanel(runs.get(index));
            plot.appendLine("</g>");
        }
        plot.appendLine("</svg>");
        return plot.svg.toString();
    }

    private void drawPanel(FaultRunResult run) {
        LatencyTimeline timeline = run.timeline();
        int durationMillis = timeline.allClientsP99Millis().length * LatencyTimeline.BUCKET_MILLIS;
        double pixelsPerMilli = (double) WIDTH / durationMillis;
        appendLine(
                "<text y='-10' font-weight='bold' font-size='14'>%s</text>",
                XmlEscapers.xmlContentEscaper().escape(run.title()));
        appendLine(
                "<text x='%d' y='-10' text-anchor='end'>write p99 by arrival time: <tspan fill='%s'>unaffected nodes</tspan>, <tspan fill='%s'>all nodes</tspan>; blips are shaded</text>",
                WIDTH, UNAFFECTED_COLOR, ALL_CLIENTS_COLOR);
        for (BlipMeasurement measurement : run.measurements()) {
            InjectedBlip blip = measurement.injected();
            appendLine(
                    "<rect x='%.1f' width='%.1f' height='%d' fill='#eee'><title>%s</title></rect>",
                    (blip.startMillis() - timeline.startMillis()) * pixelsPerMilli,
                    (blip.endMillis() - blip.startMillis()) * pixelsPerMilli,
                    HEIGHT,
                    blip.blip().formatLabel());
        }
        for (int millis = 1; millis <= 10_000; millis *= 10) {
            appendLine(
                    "<path d='M0 %.1fH%d' stroke='#ccc'/><text x='-6' y='%.1f' text-anchor='end'>%,d ms</text>",
                    computeY(millis), WIDTH, computeY(millis) + 4, millis);
        }
        for (int millis = 0; millis < durationMillis; millis += 5000 * Math.ceilDiv(durationMillis, 75_000)) {
            appendLine(
                    "<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>",
                    millis * pixelsPerMilli, HEIGHT + 16, millis / 1000);
        }
        drawSeries(timeline.allClientsP99Millis(), ALL_CLIENTS_COLOR);
        drawSeries(timeline.unaffectedP99Millis(), UNAFFECTED_COLOR);
    }

    /** A bucket without samples has the value 0 and leaves a gap in the line. */
    private void drawSeries(double[] millis, String color) {
        svg.append("<path fill='none' stroke-width='1.5' stroke='")
                .append(color)
                .append("' d='");
        for (int index = 0; index < millis.length; index++) {
            if (millis[index] > 0) {
                svg.append(String.format(
                        Locale.ROOT,
                        "%s%.1f %.1f",
                        index > 0 && millis[index - 1] > 0 ? "L" : "M",
                        (index + 0.5) * WIDTH / millis.length,
                        computeY(millis[index])));
            }
        }
        appendLine("'/>");
    }

    private static double computeY(double millis) {
        return HEIGHT * (1 - Math.clamp(Math.log10(millis), 0, DECADES) / DECADES);
    }

    @FormatMethod
    private void appendLine(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}
