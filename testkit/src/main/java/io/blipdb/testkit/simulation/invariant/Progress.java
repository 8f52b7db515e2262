package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.testkit.simulation.environment.Scheduler;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Once a quorum of intact disks is connected again, the cluster resumes by itself. */
public final class Progress {
    /** Allows for a snapshot transfer that times out on a stopped donor before it tries another one. */
    private static final Duration TIMEOUT = Duration.ofSeconds(40);

    private Progress() {}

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
