package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

/** A transaction's snapshot contains everything that any node had delivered when the transaction began. */
public final class FreshReads {
    private FreshReads() {}

    public static void checkSnapshot(int nodeId, long snapshotSeqno, long deliveredSeqnoAtBegin) {
        checkInvariant(
                snapshotSeqno >= deliveredSeqnoAtBegin,
                FreshReads.class,
                "node %s read at seqno %s, although seqno %s was delivered before",
                nodeId,
                snapshotSeqno,
                deliveredSeqnoAtBegin);
    }
}
