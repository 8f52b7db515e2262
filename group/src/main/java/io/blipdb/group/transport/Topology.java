package io.blipdb.group.transport;

import static io.blipdb.group.transport.Transport.MAX_MEMBER_COUNT;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Queue;

/** An immutable snapshot of all known link states and of the cheapest routes from the local member. */
public final class Topology {
    private static final int UNREACHABLE = Integer.MAX_VALUE;

    /** Higher than the cost of any path of stable links. */
    private static final int UNSTABLE_LINK_COST = MAX_MEMBER_COUNT;

    private final int localId;
    private final LinkReport[] reports;
    private final int[] costs = new int[MAX_MEMBER_COUNT];
    private final int[] predecessors = new int[MAX_MEMBER_COUNT];

    Topology(int localId, LinkReport[] reports) {
        this.localId = localId;
        this.reports = reports;
        Arrays.fill(costs, UNREACHABLE);
        Arrays.fill(predecessors, localId);
        costs[localId] = 0;
        Queue<Integer> improved = new ArrayDeque<>(List.of(localId));
        while (!improved.isEmpty()) {
            relaxLinks(improved.remove(), improved);
        }
    }

    /** Returns the receiver's last known report, which is out of date if the receiver is not reachable. */
    public LinkState getLinkState(int senderId, int receiverId) {
        return reports[receiverId].getState(senderId);
    }

    public boolean isReachable(int memberId) {
        return costs[memberId] != UNREACHABLE;
    }

    /** Returns the members from the local one to {@code memberId}; the direct link if there is no route. */
    int[] getPath(int memberId) {
        Deque<Integer> path = new ArrayDeque<>(List.of(memberId));
        do {
            path.addFirst(predecessors[path.getFirst()]);
        } while (path.getFirst() != localId);
        return Ints.toArray(path);
    }

    private void relaxLinks(int fromId, Queue<Integer> improved) {
        // Starting after the local id makes different members prefer different relays.
        for (int offset = 1; offset < MAX_MEMBER_COUNT; offset++) {
            int toId = (localId + offset) % MAX_MEMBER_COUNT;
            LinkState forward = getLinkState(fromId, toId);
            // TCP needs the reverse direction for its acknowledgements.
            LinkState reverse = reports[fromId].getState(toId);
            if (forward == LinkState.SILENT || reverse == LinkState.SILENT) {
                continue;
            }
            int cost = costs[fromId] + (forward == LinkState.UP && reverse == LinkState.UP ? 1 : UNSTABLE_LINK_COST);
            if (cost < costs[toId]) {
                costs[toId] = cost;
                predecessors[toId] = fromId;
                improved.add(toId);
            }
        }
    }
}
