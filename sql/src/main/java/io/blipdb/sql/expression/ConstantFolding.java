package io.blipdb.sql.expression;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.error.StepCounter;
import java.time.Instant;
import java.time.ZoneOffset;

/** Evaluates constant arguments while binding, for functions whose result type depends on a value. */
public final class ConstantFolding {
    private static final int MAX_VALUE_BYTES = 1024;

    /** No statement is charged for these values, so they must stay small. */
    private static final EvaluationContext CONTEXT =
            new StrictEvaluationContext(ZoneOffset.UTC, Instant.EPOCH, _ -> false) {
                @Override
                public void countComparisons(long comparisonCount) {
                    StepCounter.countSteps(comparisonCount);
                }

                @Override
                public void reserveValueMemory(Object producer, long sizeBytes) {
                    if (sizeBytes > MAX_VALUE_BYTES) {
                        throw new SqlException(ErrorCode.OUT_OF_SORTMEMORY);
                    }
                }
            };

    private ConstantFolding() {}

    /** Returns a {@link Constant} with the value of {@code expression} if that is known, and else the expression. */
    public static Expression foldIfConstant(Expression expression) {
        if (expression.variability() != Variability.CONSTANT) {
            return expression;
        }
        try {
            return new Constant(expression.evaluate(new Object[0], CONTEXT), expression.type());
        } catch (SqlException _) {
            return expression; // The execution reports the error, or only a warning.
        }
    }
}
