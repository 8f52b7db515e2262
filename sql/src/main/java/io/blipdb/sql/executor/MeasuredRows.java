package io.blipdb.sql.executor;

import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Measures {@code source} for EXPLAIN ANALYZE, without the time of its consumer. Its totals are in {@code slot}. */
public record MeasuredRows(RowSource source, int slot) implements RowSource {
    private static final double NANOS_PER_MILLI = 1e6;

    private static final class Totals {
        long loopCount;
        long rowCount;
        long examinedRowCount;
        long firstRowNanos;
        long elapsedNanos;
    }

    /** Returns the averages for one loop, in MySQL's format. */
    public static String formatTotals(@Nullable Object[] frame, int slot) {
        if (!(frame[slot] instanceof Totals totals)) {
            return "(never executed)";
        }
        var countFormat = new DecimalFormat("0.##", DecimalFormatSymbols.getInstance(Locale.ROOT));
        return String.format(
                Locale.ROOT,
                "(actual time=%.3f..%.3f rows=%s loops=%d) (examined=%s)",
                totals.firstRowNanos / NANOS_PER_MILLI / totals.loopCount,
                totals.elapsedNanos / NANOS_PER_MILLI / totals.loopCount,
                countFormat.format((double) totals.rowCount / totals.loopCount),
                totals.loopCount,
                countFormat.format((double) totals.examinedRowCount / totals.loopCount));
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        var loop = new Loop(frame, context, consumer);
        return loop.finish(source.produceRows(frame, context, loop));
    }

    @Override
    public boolean produceRowsFrom(
            long offset, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        var loop = new Loop(frame, context, consumer);
        return loop.finish(source.produceRowsFrom(offset, frame, context, loop));
    }

    @Override
    public long countRows(@Nullable Object[] frame, StatementContext context) {
        var loop = new Loop(frame, context, () -> true);
        long rowCount = source.countRows(frame, context);
        loop.totals.rowCount += rowCount;
        return loop.finish(rowCount);
    }

    /** One run of the source. */
    private final class Loop implements RowConsumer {
        private final Totals totals;
        private final StatementContext context;
        private final RowConsumer consumer;
        private boolean hasPaused;
        private long resumeNanos;
        private long resumeExaminedCount;

        Loop(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
            totals = frame[slot] instanceof Totals earlier ? earlier : new Totals();
            frame[slot] = totals;
            totals.loopCount++;
            this.context = context;
            this.consumer = consumer;
            resumeMeasurement();
        }

        @Override
        public boolean acceptRow() {
            pauseMeasurement();
            totals.rowCount++;
            boolean continues = consumer.acceptRow();
            resumeMeasurement();
            return continues;
        }

        <T> T finish(T result) {
            pauseMeasurement();
            return result;
        }

        private void resumeMeasurement() {
            resumeExaminedCount = context.getExaminedRowCount();
            resumeNanos = System.nanoTime();
        }

        private void pauseMeasurement() {
            long elapsedNanos = System.nanoTime() - resumeNanos;
            totals.elapsedNanos += elapsedNanos;
            totals.firstRowNanos += hasPaused ? 0 : elapsedNanos;
            totals.examinedRowCount += context.getExaminedRowCount() - resumeExaminedCount;
            hasPaused = true;
        }
    }
}
