package io.blipdb.group.transport;

import static io.blipdb.group.transport.Transport.MAX_MEMBER_COUNT;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/** An immutable snapshot of all known link states and of the cheapest routes from the local member. */
public final class Topology {
    private static final int UNREACHABLE = Integer.MAX_VALUE;

    /** Higher than the cost of any path of stable links. */
    private static final int UNSTABLE_LINK_COST = MAX_MEMBER_COUNT;

    private final int localId;
    private final LinkReport[] reports;
    private final int[] costs = new int[MAX_MEMBER_COUNT];
    private final int[] predecessors = new int[MAX_MEMBER_COUNT];
    private final long[] branchMasks = new long[MAX_MEMBER_COUNT];
    private final long reachableMask;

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
        for (int memberId = 0; memberId < MAX_MEMBER_COUNT; memberId++) {
            branchMasks[getFirstHopId(memberId)] |= 1L << memberId;
        }
        reachableMask =
                streamReachableIds().mapToLong(memberId -> 1L << memberId).sum();
    }

    /** Returns the receiver's last known report, which is out of date if the receiver is not reachable. */
    public LinkState getLinkState(int senderId, int receiverId) {
        return reports[receiverId].getState(senderId);
    }

    public boolean isReachable(int memberId) {
        return costs[memberId] != UNREACHABLE;
    }

    long getReachableMask() {
        return reachableMask;
    }

    /** Returns the neighbor through which frames go to {@code memberId}, which is that member if there is no route. */
    int getFirstHopId(int memberId) {
        return predecessors[memberId] == localId ? memberId : getFirstHopId(predecessors[memberId]);
    }

    /** Returns the members whose first hop is {@code neighborId}, one bit per id. */
    long getBranchMask(int neighborId) {
        return branchMasks[neighborId];
    }

    /**
     * Returns the links of the routes to the members in {@code destinationMask}, each once and after those before it.
     */
    List<RelayTree.Hop> listHops(long destinationMask) {
        List<RelayTree.Hop> hops = new ArrayList<>();
        long reachedMask = 1L << localId;
        while ((destinationMask & ~reachedMask) != 0) {
            int insertionIndex = hops.size();
            for (int memberId = Long.numberOfTrailingZeros(destinationMask & ~reachedMask);
                    (reachedMask & (1L << memberId)) == 0;
                    memberId = predecessors[memberId]) {
                hops.add(insertionIndex, new RelayTree.Hop(predecessors[memberId], memberId));
                reachedMask |= 1L << memberId;
            }
        }
        return hops;
    }

    /** See {@link Transport#isCentral}. */
    boolean isCentral() {
        int hopCount = countHopsOfLongestRoute();
        return hopCount <= 2
                || streamReachableIds()
                        .allMatch(memberId -> new Topology(memberId, reports).countHopsOfLongestRoute() >= hopCount);
    }

    private int countHopsOfLongestRoute() {
        return streamReachableIds()
                .map(memberId -> listHops(1L << memberId).size())
                .max()
                .orElseThrow();
    }

    private IntStream streamReachableIds() {
        return IntStream.range(0, MAX_MEMBER_COUNT).filter(this::isReachable);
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
