package io.blipdb.sql.error;

import java.util.function.Supplier;

/**
 * Makes parsing, binding and planning interruptible. They have no evaluation context, so their loops and recursions
 * report their steps to the counter of the current thread.
 */
public final class StepCounter {
    public static final int STEPS_PER_CHECK = 256;

    private static final int NAMES_PER_STEP = 8;
    private static final ScopedValue<StepCounter> CURRENT = ScopedValue.newInstance();

    /** Carries the error of a check past the handlers of {@link SqlException}, whose fallback could enter a shared plan. */
    private static final class AbortedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final SqlException error;

        AbortedException(SqlException error) {
            super(null, null, false, false);
            this.error = error;
        }
    }

    private final Runnable check;
    private long uncheckedStepCount;

    private StepCounter(Runnable check) {
        this.check = check;
    }

    /** Calls {@code work}, and runs {@code check} after every {@link #STEPS_PER_CHECK} of its steps. A check that throws ends it. */
    public static <T> T callWithChecks(Runnable check, Supplier<T> work) {
        try {
            return ScopedValue.where(CURRENT, new StepCounter(check)).call(work::get);
        } catch (AbortedException aborted) {
            throw aborted.error;
        }
    }

    /** Reports the visit of one token, node, column or condition. Outside {@link #callWithChecks} it does nothing. */
    public static void countStep() {
        countSteps(1);
    }

    /** Reports a linear search among {@code nameCount} names. */
    public static void countSearch(int nameCount) {
        countSteps(1L + nameCount / NAMES_PER_STEP);
    }

    public static void countSteps(long stepCount) {
        if (CURRENT.isBound()) {
            CURRENT.get().addSteps(stepCount);
        }
    }

    private void addSteps(long stepCount) {
        uncheckedStepCount += stepCount;
        try {
            while (uncheckedStepCount >= STEPS_PER_CHECK) {
                uncheckedStepCount -= STEPS_PER_CHECK;
                check.run();
            }
        } catch (SqlException error) {
            throw new AbortedException(error);
        }
    }
}
