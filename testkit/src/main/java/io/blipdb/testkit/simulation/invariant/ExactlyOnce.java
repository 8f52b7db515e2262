package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Member;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A broadcast is ordered at most once, FIFO per origin and never after a definite failure; its origin gets one result.
 * Only a background broadcast may be passed, and only by one that is not.
 */
public final class ExactlyOnce {
    private final long[] lastOrderedIds = new long[Member.NODE_ID_LIMIT];
    private final long[] lastOrderedBackgroundIds = new long[Member.NODE_ID_LIMIT];
    private final Set<Long> backgroundIds = new HashSet<>();
    private final Set<Long> orderedIds = new HashSet<>();
    private final Set<Long> rejectedIds = new HashSet<>();
    private final Set<Long> completedIds = new HashSet<>();
    private long lastBroadcastId;

    public long allocateBroadcastId(boolean isBackground) {
        lastBroadcastId++;
        if (isBackground) {
            backgroundIds.add(lastBroadcastId);
        }
        return lastBroadcastId;
    }

    public void checkDelivery(OrderedEvent.Broadcast broadcast) {
        long id = broadcast.broadcastId();
        boolean isBackground = backgroundIds.contains(id);
        long previousId = (isBackground ? lastOrderedBackgroundIds : lastOrderedIds)[broadcast.originId()];
        checkInvariant(
                id > previousId,
                ExactlyOnce.class,
                "%s is ordered after broadcast %s of its origin",
                broadcast,
                previousId);
        checkInvariant(
                !rejectedIds.contains(id),
                ExactlyOnce.class,
                "%s is ordered after it was reported as never sent",
                broadcast);
        lastOrderedIds[broadcast.originId()] = Math.max(lastOrderedIds[broadcast.originId()], id);
        if (isBackground) {
            lastOrderedBackgroundIds[broadcast.originId()] = id;
        }
        orderedIds.add(id);
    }

    /** {@code failure} is null if the origin got its context back in a delivery. */
    public void checkCompletion(long broadcastId, @Nullable BroadcastFailure failure) {
        checkInvariant(completedIds.add(broadcastId), ExactlyOnce.class, "broadcast %s completed twice", broadcastId);
        if (failure != BroadcastFailure.OUTCOME_UNKNOWN) {
            checkInvariant(
                    orderedIds.contains(broadcastId) == (failure == null),
                    ExactlyOnce.class,
                    "the result %s of broadcast %s contradicts the order",
                    failure,
                    broadcastId);
            rejectedIds.add(broadcastId);
        }
    }
}
