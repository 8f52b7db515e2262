package io.blipdb.sql.executor.write.delta;

import io.blipdb.sql.executor.write.delta.RowDelta.Guard;
import io.blipdb.sql.executor.write.delta.RowDelta.Increment;
import io.blipdb.sql.executor.write.delta.RowDelta.Replacement;
import io.blipdb.sql.executor.write.delta.RowDelta.Step;
import io.blipdb.sql.executor.write.delta.RowDelta.Term;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.BinaryFormat;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.codec.RowCells;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A step of a delta whose numbers depend on the parameters of an execution. */
sealed interface StepTemplate {
    /** Returns null if a delta cannot express the step with these parameters. */
    @Nullable
    Step createStep(WriteContext context);

    /** {@code minimum <= sum <= maximum}, in stored units; a null bound is infinite. */
    record GuardTemplate(
            LinearSum sum,
            List<Term> terms,
            @Nullable BigDecimal minimum,
            @Nullable BigDecimal maximum) implements StepTemplate {
        GuardTemplate(LinearSum sum, @Nullable BigDecimal minimum, @Nullable BigDecimal maximum) {
            this(sum, sum.createTerms(), minimum, maximum);
        }

        /** Requires that {@code sum} is a value of {@code type}. */
        static GuardTemplate ofTypeRange(LinearSum sum, SqlType type) {
            NumericRange range = NumericRange.of(type);
            return new GuardTemplate(
                    sum,
                    range.minimum().movePointRight(sum.getScale()),
                    range.maximum().movePointRight(sum.getScale()));
        }

        @Override
        public @Nullable Step createStep(WriteContext context) {
            BigDecimal offset = sum.evaluateConstants(context.getStatement());
            if (offset == null) {
                return null;
            }
            NumericRange range = NumericRange.BIGINT;
            BigDecimal low =
                    minimum == null ? range.minimum() : minimum.subtract(offset).max(range.minimum());
            BigDecimal high =
                    maximum == null ? range.maximum() : maximum.subtract(offset).min(range.maximum());
            return low.compareTo(high) > 0 ? null : new Guard(terms, low.longValueExact(), high.longValueExact());
        }
    }

    /** Adds the constants of {@code sum} to its only column. */
    record IncrementTemplate(LinearSum sum) implements StepTemplate {
        @Override
        public @Nullable Step createStep(WriteContext context) {
            BigDecimal amount = sum.evaluateConstants(context.getStatement());
            // With a zero amount, the count of changed rows would depend on the row.
            return amount == null || amount.signum() == 0 || !NumericRange.BIGINT.contains(amount)
                    ? null
                    : new Increment(sum.columns().getFirst().column().slot(), amount.longValueExact());
        }
    }

    /** Assigns {@code value}, or the column's ON UPDATE time if that is null. */
    record ReplacementTemplate(
            ColumnWriter column, @Nullable Expression value) implements StepTemplate {
        @Override
        public @Nullable Step createStep(WriteContext context) {
            @Nullable Object[] emptyRow = new Object[0];
            Object stored = value == null
                    ? column.computeUpdateTime(emptyRow, context)
                    : column.evaluateValue(value, emptyRow, context);
            SqlType type = column.getColumn().type();
            // The ordinary path checks such a value against the dialect of the binary log.
            if (type.collation() == Collation.UUID
                    && stored instanceof String text
                    && BinaryFormat.isUuidInvalidInMariaDb(text)) {
                return null;
            }
            return new Replacement(column.getColumn().slot(), RowCells.encodeCell(type, stored));
        }
    }
}
