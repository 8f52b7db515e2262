package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.group.Member;
import io.blipdb.group.View;
import java.util.HashMap;
import java.util.Map;

/**
 * A message is never delivered after a view that removed its origin, even if the origin has rejoined since. That all
 * nodes deliver it in the same view follows from {@link OneOrder}, which covers views too.
 */
public final class SameViewDelivery {
    private final Map<Long, Long> sendSeqnoByBroadcastId = new HashMap<>();
    private final long[] lastExclusionSeqnos = new long[Member.NODE_ID_LIMIT];

    /** {@code primarySeqno} is what the origin had delivered when it last became primary. */
    public void recordBroadcast(long broadcastId, long primarySeqno) {
        sendSeqnoByBroadcastId.put(broadcastId, primarySeqno);
    }

    public void recordView(long seqno, View view) {
        for (int nodeId = 0; nodeId < lastExclusionSeqnos.length; nodeId++) {
            if (!view.memberIds().contains(nodeId)) {
                lastExclusionSeqnos[nodeId] = seqno;
            }
        }
    }

    public void checkDelivery(OrderedEvent.Broadcast broadcast) {
        long exclusionSeqno = lastExclusionSeqnos[broadcast.originId()];
        checkInvariant(
                exclusionSeqno < sendSeqnoByBroadcastId.getOrDefault(broadcast.broadcastId(), 0L),
                SameViewDelivery.class,
                "%s is delivered after the view at seqno %s removed its origin",
                broadcast,
                exclusionSeqno);
    }
}
