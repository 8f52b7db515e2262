package io.blipdb.sql.executor.write;

import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Values for columns of one table, from a SET clause or from one row of VALUES.
 *
 * @param values one expression per column; null stands for DEFAULT
 * @param frameOffset where the table's row is in the frame, so that a value sees the assignments to its left; or {@link
 *     #NOT_VISIBLE}
 */
public record Assignments(
        List<ColumnWriter> columns, @Nullable Expression[] values, int frameOffset) {
    public static final int NOT_VISIBLE = -1;

    /** Evaluates the values over {@code frame} from left to right, and stores them in {@code row}. */
    void assignValues(@Nullable Object[] frame, @Nullable Object[] row, WriteContext context) {
        for (int index = 0; index < values.length; index++) {
            ColumnWriter column = columns.get(index);
            Expression expression = values[index];
            if (expression != null) {
                row[column.getPosition()] = column.evaluateValue(expression, frame, context);
            } else if (!column.getColumn().isGenerated()) {
                row[column.getPosition()] = column.computeDefault(row, context);
            }
            if (frameOffset != NOT_VISIBLE) {
                column.copyToFrame(row, frame, frameOffset);
            }
        }
    }
}
