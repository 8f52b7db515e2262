package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.group.format.LogPosition;
import java.util.Set;

/** Nothing is delivered before a majority of members and of weight have synced it, all under the same promise. */
public final class QuorumDurability {
    private QuorumDurability() {}

    /** {@code epochs} are those that can have committed {@code position}: its own and all later ones. */
    static void checkDelivered(DiskLedger ledger, LogPosition position, Set<Long> epochs) {
        boolean durable = epochs.stream()
                .anyMatch(epoch -> ledger.isAnyQuorum(voter -> ledger.hasAccepted(voter, epoch, position.seqno())));
        checkInvariant(
                durable,
                QuorumDurability.class,
                "%s is delivered before a quorum has synced it in one epoch",
                position);
    }
}
