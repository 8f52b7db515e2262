package io.blipdb.group.order;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.state.NodeContext;
import java.util.HashMap;
import java.util.Map;

/** Keeps the entries that a restart of the local store, or a running snapshot transfer, would replay. */
public final class LogRetention {
    private final NodeContext context;
    private final Map<Object, Long> pinnedSeqnos = new HashMap<>();
    private long replaySeqno;

    public LogRetention(NodeContext context, DeliveryPosition storePosition) {
        this.context = context;
        reportDurable(storePosition);
    }

    public void reportDurable(DeliveryPosition position) {
        replaySeqno = ResumePoint.decode(position, context.config().members())
                        .position()
                        .seqno()
                + 1;
        updateLog();
    }

    public void addPin(Object pin) {
        pinnedSeqnos.put(pin, replaySeqno);
    }

    public void removePin(Object pin) {
        pinnedSeqnos.remove(pin);
        updateLog();
    }

    private void updateLog() {
        context.replica().getLog().retainFrom(pinnedSeqnos.values().stream().reduce(replaySeqno, Math::min));
    }
}
