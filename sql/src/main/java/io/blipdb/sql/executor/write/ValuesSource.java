package io.blipdb.sql.executor.write;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.executor.write.table.WriteContext.RowOrigin;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of INSERT ... VALUES. A value can refer to the columns of its row, which is at {@code frameOffset}.
 *
 * @param overriddenColumns generated columns whose given values were discarded
 */
public record ValuesSource(
        List<Assignments> rows,
        int frameOffset,
        List<ColumnWriter> overriddenColumns,
        @Nullable ColumnWriter autoIncrementColumn)
        implements InsertSource {
    @Override
    public Rows openRows(@Nullable Object[] frame, WriteContext context) {
        for (ColumnWriter column : overriddenColumns) {
            context.getStatement()
                    .reportInvalidData(
                            ErrorCode.NON_DEFAULT_VALUE_FOR_GENERATED_COLUMN,
                            column.getColumn().name(),
                            column.getTableName());
        }
        Iterator<Assignments> remainingRows = rows.iterator();
        return new Rows(rows.size(), rows.size() == 1 ? RowOrigin.SINGLE_INSERT : RowOrigin.BULK_INSERT, row -> {
            System.arraycopy(row, 0, frame, frameOffset, row.length);
            if (autoIncrementColumn != null) {
                autoIncrementColumn.copyToFrame(row, frame, frameOffset);
            }
            remainingRows.next().assignValues(frame, row, context);
        });
    }
}
