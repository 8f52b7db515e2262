package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.group.log.LogRecovery;

/** No sequence of crashes, failed writes and power losses removes what a log has reported as synced. */
public final class DurableSyncs {
    private DurableSyncs() {}

    public static void checkRecovery(int nodeId, LogRecovery recovery, boolean wasCorrupted) {
        checkInvariant(
                wasCorrupted || recovery.verdict() != LogRecovery.Verdict.DAMAGED,
                DurableSyncs.class,
                "node %s has lost synced data without a corruption: %s",
                nodeId,
                recovery.detail());
    }
}
