package io.blipdb.group;

import java.util.List;

/** The members and replicas that may broadcast and serve clients. A member that restarts joins again in a new view. */
public record View(long id, List<Integer> memberIds) {
    public View {
        memberIds = List.copyOf(memberIds);
    }

    /** Returns {@link #memberIds} without those of replicas. */
    public List<Integer> listIdsWithoutReplicas() {
        return memberIds.stream().filter(id -> !Member.isLearnerId(id)).toList();
    }
}
