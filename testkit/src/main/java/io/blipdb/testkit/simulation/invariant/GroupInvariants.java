package io.blipdb.testkit.simulation.invariant;

import io.blipdb.group.View;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.ResumePoint;

/** The invariants that watch the group layer while it runs. */
public record GroupInvariants(
        OneOrder oneOrder,
        OnePrimaryComponent onePrimaryComponent,
        SameViewDelivery sameViewDelivery,
        ExactlyOnce exactlyOnce,
        DurablePromises durablePromises,
        SequencerCompleteness sequencerCompleteness,
        ReportedMembers reportedMembers,
        DiskLedger ledger) {
    public GroupInvariants() {
        this(
                new OneOrder(),
                new OnePrimaryComponent(),
                new SameViewDelivery(),
                new ExactlyOnce(),
                new DurablePromises(),
                new SequencerCompleteness(),
                new ReportedMembers(),
                new DiskLedger());
    }

    public void checkDurability(ResumePoint point) {
        LogPosition delivered = point.position();
        ledger.recordDelivered(point);
        sequencerCompleteness.recordDelivered(delivered);
        QuorumDurability.checkDelivered(ledger, delivered, durablePromises.getEpochsFrom(delivered.epoch()));
        reportedMembers.checkDelivered(ledger, delivered);
    }

    /** Checks an event when the first node delivers it. */
    public void checkNewEvent(long seqno, OrderedEvent event) {
        switch (event) {
            case OrderedEvent.NewVersion _ -> {}
            case OrderedEvent.NewView(View view) -> {
                onePrimaryComponent.checkView(seqno, view);
                sameViewDelivery.recordView(seqno, view);
            }
            case OrderedEvent.Broadcast broadcast -> {
                exactlyOnce.checkDelivery(broadcast);
                sameViewDelivery.checkDelivery(broadcast);
            }
        }
    }
}
