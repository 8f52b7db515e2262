package io.blipdb.sql.expression;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.SqlType;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A consequence of a written condition, which rejects rows early. It lacks the guards of that condition, so a row for
 * which it raises an error or a warning passes, and the written condition decides.
 *
 * @param condition has no subquery and no side effect
 */
public record ImpliedCondition(Expression condition) implements Expression {
    @Override
    public SqlType type() {
        return SqlType.PREDICATE;
    }

    @Override
    public Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        try {
            return condition.isTrue(row, new WarningRejectingContext(context)) ? 1L : 0L;
        } catch (SqlException error) {
            if (error.isTransient()) {
                throw error;
            }
            return 1L;
        }
    }

    /** Throws at a warning, so that no value is cached whose warning the client has not received. */
    private record WarningRejectingContext(EvaluationContext delegate) implements EvaluationContext {
        @Override
        public void addWarning(ErrorCode code, String message) {
            throw SqlException.withMessage(code, message);
        }

        @Override
        public @Nullable Object getParameter(int index) {
            return delegate.getParameter(index);
        }

        @Override
        public SessionAccess getSession() {
            return delegate.getSession();
        }

        @Override
        public void countComparisons(long comparisonCount) {
            delegate.countComparisons(comparisonCount);
        }

        @Override
        public StatementInputs getInputs() {
            return delegate.getInputs();
        }

        @Override
        public Map<Object, Object> getExecutionCache() {
            return delegate.getExecutionCache();
        }

        @Override
        public ZoneId getTimeZone() {
            return delegate.getTimeZone();
        }

        @Override
        public Instant getStatementTime() {
            return delegate.getStatementTime();
        }

        @Override
        public boolean hasSqlMode(String name) {
            return delegate.hasSqlMode(name);
        }

        @Override
        public boolean isStrict() {
            return delegate.isStrict();
        }

        @Override
        public boolean canStorePartialDates() {
            return delegate.canStorePartialDates();
        }

        @Override
        public void reserveValueMemory(Object producer, long sizeBytes) {
            delegate.reserveValueMemory(producer, sizeBytes);
        }
    }
}
