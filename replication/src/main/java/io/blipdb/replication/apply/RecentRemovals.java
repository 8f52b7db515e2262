package io.blipdb.replication.apply;

import com.google.common.base.Ticker;
import io.blipdb.group.Group;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The members that were removed from the view, for whatever reason. Thread-safe. */
public final class RecentRemovals {
    private final Group group;
    private final Ticker ticker;
    private final Map<Integer, Long> removalNanosByMemberId = new ConcurrentHashMap<>();

    RecentRemovals(Group group, Ticker ticker) {
        this.group = group;
        this.ticker = ticker;
    }

    /** Returns whether this node applied the removal of {@code memberId} less than the eviction timeout ago. */
    public boolean containsMember(int memberId) {
        Long removalNanos = removalNanosByMemberId.get(memberId);
        return removalNanos != null
                && ticker.read() - removalNanos < group.getEvictionTimeout().toNanos();
    }

    /** Must precede the publication of the view with {@code nextMemberIds}. */
    void recordViewChange(List<Integer> previousMemberIds, List<Integer> nextMemberIds) {
        for (int memberId : previousMemberIds) {
            if (!nextMemberIds.contains(memberId)) {
                removalNanosByMemberId.put(memberId, ticker.read());
            }
        }
    }
}
