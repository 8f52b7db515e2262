package io.blipdb.sql.executor;

import io.blipdb.sql.executor.ExecutableStatement.Kind;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;

/**
 * EXPLAIN ANALYZE: runs {@code query}, and adds its duration and row count to the first line of the
 * {@code explanation}.
 */
public record AnalyzedQueryStatement(ExecutableStatement query, ExecutableStatement explanation)
        implements ExecutableStatement {
    private static final double NANOS_PER_MILLI = 1e6;

    @Override
    public Kind getKind() {
        return query.getKind();
    }

    @Override
    public List<ResultColumn> getResultColumns() {
        return explanation.getResultColumns();
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        long startNanos = System.nanoTime();
        LongSummaryStatistics rowTimesNanos = new LongSummaryStatistics();
        query.execute(context, (RowSink) _ -> rowTimesNanos.accept(System.nanoTime() - startNanos));
        long durationNanos = System.nanoTime() - startNanos;
        String measurement = String.format(
                Locale.ROOT,
                " (actual time=%.3f..%.3f rows=%d loops=1)\n",
                Math.min(rowTimesNanos.getMin(), durationNanos) / NANOS_PER_MILLI,
                durationNanos / NANOS_PER_MILLI,
                rowTimesNanos.getCount());
        explanation.execute(context, (RowSink)
                row -> sink.addRow(new Object[] {String.valueOf(row[0]).replaceFirst("\n", measurement)}));
    }
}
