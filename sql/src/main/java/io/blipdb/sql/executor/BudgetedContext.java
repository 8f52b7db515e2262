package io.blipdb.sql.executor;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.StrictEvaluationContext;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the expressions of a table definition for whoever calls it: a client's write, a schema change or the follower.
 * Threads share it, so each evaluation must run within {@link #runForStatement} or {@link #callWithOwnBudget}.
 */
public class BudgetedContext extends StrictEvaluationContext {
    private static final ScopedValue<EvaluationContext> CHARGED_CONTEXT = ScopedValue.newInstance();

    public BudgetedContext(ZoneId timeZone, Instant statementTime, Predicate<String> sqlMode) {
        super(timeZone, statementTime, sqlMode);
    }

    /** Charges {@code statement} for the memory and work of the evaluations in {@code work}. */
    public static void runForStatement(EvaluationContext statement, Runnable work) {
        ScopedValue.where(CHARGED_CONTEXT, statement).run(work);
    }

    /**
     * Calls {@code work} with a {@link MemoryAccount} of its own. An exception of that, or of {@code interruptCheck}, ends
     * the call even if {@code work} catches it.
     */
    public static <T> T callWithOwnBudget(Runnable interruptCheck, Supplier<T> work) {
        var budget = new OwnBudget(interruptCheck);
        try {
            T result = ScopedValue.where(CHARGED_CONTEXT, budget).call(work::get);
            budget.throwIfFailed();
            return result;
        } catch (SqlException error) {
            budget.throwIfFailed();
            throw error;
        } finally {
            budget.memory.reset();
        }
    }

    @Override
    public void reserveValueMemory(Object producer, long sizeBytes) {
        CHARGED_CONTEXT.get().reserveValueMemory(producer, sizeBytes);
    }

    @Override
    public void countComparisons(long comparisonCount) {
        CHARGED_CONTEXT.get().countComparisons(comparisonCount);
    }

    private static final class OwnBudget extends StrictEvaluationContext {
        /** About a millisecond of work. */
        private static final long COMPARISONS_PER_CHECK = 1 << 18;

        private static final int VALUE_BYTES_PER_COMPARISON = 8;

        private final MemoryAccount memory = new MemoryAccount();
        private final Runnable interruptCheck;
        private long uncheckedComparisonCount;
        private @Nullable SqlException failure;

        OwnBudget(Runnable interruptCheck) {
            super(ZoneOffset.UTC, Instant.EPOCH, _ -> false);
            this.interruptCheck = interruptCheck;
        }

        @Override
        public void reserveValueMemory(Object producer, long sizeBytes) {
            countComparisons(sizeBytes / VALUE_BYTES_PER_COMPARISON);
            runAndRecordFailure(() -> memory.reserveForComputedValue(producer, sizeBytes));
        }

        @Override
        public void countComparisons(long comparisonCount) {
            throwIfFailed();
            uncheckedComparisonCount += comparisonCount;
            if (uncheckedComparisonCount >= COMPARISONS_PER_CHECK) {
                uncheckedComparisonCount = 0;
                runAndRecordFailure(interruptCheck);
            }
        }

        private void runAndRecordFailure(Runnable check) {
            try {
                check.run();
            } catch (SqlException error) {
                failure = error;
                throw error;
            }
        }

        private void throwIfFailed() {
            if (failure != null) {
                throw failure;
            }
        }
    }
}
