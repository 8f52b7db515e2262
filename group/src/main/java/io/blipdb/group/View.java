package io.blipdb.group;

import java.util.List;

/** The members that may broadcast and serve clients. A member that restarts joins again in a new view. */
public record View(long id, List<Integer> memberIds) {
    public View {
        memberIds = List.copyOf(memberIds);
    }
}
