package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.group.format.Metadata;
import java.util.Set;
import java.util.TreeSet;

/** An epoch gets its first entry only after its sequencer and a quorum have synced their promises. */
public final class DurablePromises {
    private final TreeSet<Long> startedEpochs = new TreeSet<>();

    /** Checks an entry of {@code epoch} that a node with {@code metadata} appends. */
    public void checkAppend(DiskLedger ledger, Metadata metadata, long epoch) {
        if (startedEpochs.add(epoch)) {
            checkInvariant(
                    ledger.hasPromised(metadata.memberId(), metadata.incarnation(), epoch)
                            && ledger.isAnyQuorum(
                                    voter -> ledger.hasPromised(voter.memberId(), voter.incarnation(), epoch)),
                    DurablePromises.class,
                    "node %s starts epoch %s without a quorum of synced promises",
                    metadata.memberId(),
                    epoch);
        }
    }

    Set<Long> getEpochsFrom(long epoch) {
        return startedEpochs.tailSet(epoch);
    }
}
