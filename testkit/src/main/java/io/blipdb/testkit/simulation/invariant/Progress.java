package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.testkit.simulation.environment.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Once a quorum of intact disks is connected again, the cluster resumes by itself. */
public final class Progress {
    /** Allows for a full copy that times out on a stopped donor before it tries another one. */
    private static final Duration TIMEOUT = Duration.ofSeconds(40);

    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(10);

    private Progress() {}

    /**
     * Waits until {@code unanswered} is empty. Time in which one of those clients pauses does not count, because the
     * others may be waiting for its row locks.
     */
    public static void awaitAnswers(Scheduler scheduler, Supplier<List<TransactionRecord>> unanswered, Object state) {
        Duration serverTime = Duration.ZERO;
        while (!scheduler.runUntil(() -> unanswered.get().isEmpty(), SAMPLE_INTERVAL)) {
            if (unanswered.get().stream().noneMatch(record -> record.isPausedAt(scheduler.getNowNanos()))) {
                serverTime = serverTime.plus(SAMPLE_INTERVAL);
            }
            checkInvariant(
                    serverTime.compareTo(TIMEOUT) < 0,
                    Progress.class,
                    "timed out waiting until every transaction is answered: %s",
                    state);
        }
    }

    public static void awaitCondition(
            Scheduler scheduler, String description, BooleanSupplier condition, Object state) {
        checkInvariant(
                scheduler.runUntil(condition, TIMEOUT),
                Progress.class,
                "timed out waiting until %s: %s",
                description,
                state);
    }
}
