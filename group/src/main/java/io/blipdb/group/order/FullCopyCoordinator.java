package io.blipdb.group.order;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.GroupListener;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import java.util.List;

/** Asks the consumer for a full copy when the logs cannot supply the next entry, and resumes from the result. */
public final class FullCopyCoordinator {

    private final NodeContext context;
    private final GroupListener listener;
    private final Deliverer deliverer;
    private final LogSources sources;
    private final IntervalTimer retryTimer;

    public FullCopyCoordinator(NodeContext context, GroupListener listener, Deliverer deliverer, LogSources sources) {
        this.context = context;
        this.listener = listener;
        this.deliverer = deliverer;
        this.sources = sources;
        this.retryTimer = new IntervalTimer(context.clock(), context.timeouts().settleNanos());
    }

    public void onTick() {
        boolean logExhausted = sources.isBeyondRetention()
                && deliverer.getDeliveredSeqno()
                        >= context.replica().getCommitted().seqno();
        if (deliverer.isSuspended() || !(logExhausted || deliverer.isNextEntryLost())) {
            return;
        }
        List<Integer> donorIds = sources.listDonorIds(deliverer.getDeliveredSeqno());
        if (!donorIds.isEmpty() && retryTimer.tryAcquire()) {
            deliverer.suspend();
            context.events()
                    .emit(
                            GroupEvent.Kind.STATE,
                            "needs a full copy, because no reachable log holds seqno "
                                    + (deliverer.getDeliveredSeqno() + 1));
            listener.onFullCopyNeeded(donorIds);
        }
    }

    public void installFullCopy(DeliveryPosition position) {
        checkState(deliverer.isSuspended(), "installFullCopy at seqno %s without onFullCopyNeeded", position.seqno());
        context.replica()
                .alignWithStore(ResumePoint.decode(position, context.config().members()));
        deliverer.resumeAfter(position);
        sources.onFullCopyInstalled();
        retryTimer.restart();
    }
}
