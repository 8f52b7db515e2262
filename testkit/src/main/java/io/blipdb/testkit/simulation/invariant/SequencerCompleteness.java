package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.log.Log;

/** The sequencer of the newest epoch holds every entry that any node has delivered. */
public final class SequencerCompleteness {
    private LogPosition delivered = LogPosition.ZERO;
    private long highestEpoch;

    /** Checks {@code log} after a node has appended an entry of {@code epoch} to it. */
    public void checkAppend(Log log, long epoch) {
        if (epoch <= highestEpoch) {
            return;
        }
        highestEpoch = epoch;
        long seqno = delivered.seqno();
        checkInvariant(
                seqno < log.getFirstSeqno()
                        || (seqno <= log.getLastSeqno() && log.getEpoch(seqno) == delivered.epoch()),
                SequencerCompleteness.class,
                "epoch %s starts without the delivered entry at %s",
                epoch,
                delivered);
    }

    void recordDelivered(LogPosition position) {
        delivered = LogPosition.max(delivered, position);
    }
}
