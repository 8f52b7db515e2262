package io.blipdb.testkit.simulation.cluster;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Metadata;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;

/** Reports completed syncs and structural changes of one node's log. */
final class ObservedLog extends ForwardingLog {
    private final SimulatedNode node;
    private final SimulationContext context;

    ObservedLog(Log log, SimulatedNode node, SimulationContext context) {
        super(log);
        this.node = node;
        this.context = context;
        context.trace()
                .recordEvent(
                        "log opened as " + log.getRecovery().verdict(), node, log.getFirstSeqno(), log.getLastSeqno());
    }

    @Override
    public void append(LogEntry entry) {
        super.append(entry);
        if (Payloads.isMembership(entry.payload())) {
            Membership membership = MembershipCodec.decode(entry.payload());
            context.invariants().quorumDurability().recordMembership(membership);
            reportStep(membership.isJoint() ? "joint membership appended" : "membership appended", entry.seqno());
        } else if (!Payloads.isFragment(entry.payload())) {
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
    public void writeMetadata(byte[] metadata) {
        super.writeMetadata(metadata);
        reportStep("metadata written", Metadata.decode(metadata));
    }

    @Override
    public void sync(Runnable onDurable) {
        LogPosition last = new LogPosition(getEpoch(getLastSeqno()), getLastSeqno());
        super.sync(() -> {
            context.invariants().quorumDurability().recordSync(node.getId(), last);
            onDurable.run();
        });
    }

    private void reportStep(String step, Object detail) {
        context.trace().recordEvent(step, node, detail);
        context.protocolStepListeners().forEach(listener -> listener.accept(node));
    }
}
