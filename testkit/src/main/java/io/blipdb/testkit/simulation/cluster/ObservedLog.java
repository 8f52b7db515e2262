package io.blipdb.testkit.simulation.cluster;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Metadata;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.Voter;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.testkit.simulation.invariant.DiskLedger;
import io.blipdb.testkit.simulation.invariant.DurableSyncs;
import io.blipdb.testkit.simulation.invariant.OverlappingQuorums;

/** Reports completed syncs and structural changes of one node's log. */
final class ObservedLog extends ForwardingLog {
    private final SimulatedNode node;
    private final SimulationContext context;
    private final DiskLedger ledger;
    private Metadata metadata;

    ObservedLog(Log log, SimulatedNode node, SimulationContext context) {
        super(log);
        this.node = node;
        this.context = context;
        this.ledger = context.invariants().ledger();
        this.metadata = Metadata.decode(log.getRecovery().metadata(), node.getId());
        DurableSyncs.checkRecovery(
                node.getId(), log.getRecovery(), node.getStorage().disk().wasCorrupted());
        context.trace()
                .recordEvent(
                        "log opened as " + log.getRecovery().verdict(), node, log.getFirstSeqno(), log.getLastSeqno());
    }

    @Override
    public void append(LogEntry entry) {
        super.append(entry);
        if (Payloads.isMembership(entry.payload())) {
            Membership membership = MembershipCodec.decode(entry.payload());
            checkMembership(entry, membership);
            reportStep(membership.isJoint() ? "joint membership appended" : "membership appended", entry.seqno());
        } else if (!Payloads.isFragment(entry.payload())) {
            checkEpoch(entry);
            reportStep("epoch start appended", entry.seqno());
        }
    }

    @Override
    public void truncateAfter(long seqno) {
        super.truncateAfter(seqno);
        reportStep("log truncated", seqno);
    }

    @Override
    public void reset(long seqno, long epoch) {
        super.reset(seqno, epoch);
        reportStep("log reset to the store's position", seqno);
    }

    @Override
    public void writeMetadata(byte[] encoded) {
        super.writeMetadata(encoded);
        metadata = Metadata.decode(encoded, node.getId());
        reportStep("metadata written", metadata);
    }

    @Override
    public void sync(Runnable onDurable) {
        LogPosition last = new LogPosition(getEpoch(getLastSeqno()), getLastSeqno());
        Metadata syncedMetadata = metadata;
        super.sync(() -> {
            ledger.recordSync(syncedMetadata, last);
            onDurable.run();
        });
    }

    private void checkMembership(LogEntry entry, Membership membership) {
        boolean forcedByOperator = membership.isUnanimous(voter -> voter.incarnation() == Voter.UNASSIGNED_INCARNATION);
        if (forcedByOperator) {
            ledger.recordMembership(entry.seqno(), membership);
            return;
        }
        OverlappingQuorums.checkMembership(ledger, membership);
        ledger.recordMembership(entry.seqno(), membership);
        checkEpoch(entry);
    }

    private void checkEpoch(LogEntry entry) {
        context.invariants().sequencerCompleteness().checkAppend(this, entry.epoch());
        context.invariants().durablePromises().checkAppend(ledger, metadata, entry.epoch());
    }

    private void reportStep(String step, Object detail) {
        context.trace().recordEvent(step, node, detail);
        context.protocolStepListeners().forEach(listener -> listener.accept(node));
    }
}
