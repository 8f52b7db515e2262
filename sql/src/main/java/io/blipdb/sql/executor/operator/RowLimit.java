package io.blipdb.sql.executor.operator;

import com.google.common.math.LongMath;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The operands of LIMIT. */
public record RowLimit(Expression count, Expression offset) {
    public static final RowLimit UNLIMITED =
            new RowLimit(new Constant(Long.MAX_VALUE, SqlType.BIGINT), new Constant(0L, SqlType.BIGINT));

    /** Returns a limit that admits one row more. */
    public RowLimit addRow() {
        return new RowLimit(
                Derivation.of(SqlType.BIGINT)
                        .build(
                                List.of(count),
                                (frame, context) -> LongMath.saturatedAdd(evaluateOperand(count, frame, context), 1)),
                offset);
    }

    long evaluateOffset(@Nullable Object[] frame, StatementContext context) {
        return evaluateOperand(offset, frame, context);
    }

    /** Returns the number of input rows that are needed: offset plus count. */
    public long evaluateEnd(@Nullable Object[] frame, StatementContext context) {
        return LongMath.saturatedAdd(evaluateOperand(count, frame, context), evaluateOffset(frame, context));
    }

    private static long evaluateOperand(Expression operand, @Nullable Object[] frame, EvaluationContext context) {
        if (!(Objects.requireNonNullElse(operand.evaluate(frame, context), 0L) instanceof Long value)
                || (value < 0 && !operand.type().unsigned())) {
            throw new SqlException(ErrorCode.WRONG_ARGUMENTS, "LIMIT");
        }
        return value < 0 ? Long.MAX_VALUE : value;
    }
}
