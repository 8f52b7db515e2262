package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.type.Values;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Charges the statement for its largest result row, in which one large value can appear many times. */
public record ChargedRows(RowSource input, List<RowValue> columns) implements RowSource {
    private static final long MAX_UNCHARGED_LENGTH = 1 << 20;

    /** Returns {@code input} itself if at most one column can be large, because reading or computing it is charged. */
    public static RowSource of(RowSource input, List<RowValue> columns) {
        LongSummaryStatistics lengths = columns.stream()
                .mapToLong(column -> column.type().getDisplayLength())
                .summaryStatistics();
        return lengths.getSum() - lengths.getMax() <= MAX_UNCHARGED_LENGTH ? input : new ChargedRows(input, columns);
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return input.produceRows(frame, context, () -> {
            long sizeBytes = 0;
            for (RowValue column : columns) {
                sizeBytes += Values.estimateSizeBytes(frame[column.index()]);
            }
            context.reserveValueMemory(this, sizeBytes);
            return consumer.acceptRow();
        });
    }
}
