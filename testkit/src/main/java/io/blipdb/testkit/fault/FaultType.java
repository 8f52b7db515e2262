package io.blipdb.testkit.fault;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.fault.host.Link;
import java.util.List;

/** The faults of the matrix. Each is aimed at one node, the target node. */
public enum FaultType {
    PAUSE,
    CPU_STARVATION,
    DISK_STALL,
    NODE_ISOLATION,
    ZONE_ISOLATION,
    /** Nothing that the target node sends arrives. */
    OUTBOUND_CUT,
    /** Nothing reaches the target node. */
    INBOUND_CUT,
    /** What the target node sends arrives at one peer only. */
    ONE_WAY_CUT,
    /** Only the target node's links work. */
    STAR,
    /** The nodes form a line with the target node at one end. */
    CHAIN,
    /** The other nodes form two halves that only the target node connects. */
    BRIDGE,
    /** The links of {@link #ONE_WAY_CUT} lose 30% of their packets. */
    LOSSY_LINKS,
    /** The links of {@link #OUTBOUND_CUT} lose 30% of their packets, so the target node has no clean route. */
    LOSSY_NODE,
    /** The target node's links to all peers but one go down and up at random intervals. */
    FLAPPING_LINKS,
    /** All links of the target node go down and up at random intervals. */
    FLAPPING_NODE,
    ALL_LINKS_CUT,
    /** Like {@link #NODE_ISOLATION}, but clients and routers cannot reach the target node either. */
    HOST_ISOLATION;

    /** Returns whether a node stops running, or loses its disk or every route to a quorum. */
    public boolean isNodeAffected(int nodeIndex, int targetIndex, int nodeCount) {
        return switch (this) {
            case PAUSE,
                    CPU_STARVATION,
                    DISK_STALL,
                    NODE_ISOLATION,
                    HOST_ISOLATION,
                    OUTBOUND_CUT,
                    INBOUND_CUT,
                    FLAPPING_NODE -> nodeIndex == targetIndex;
            case ZONE_ISOLATION ->
                LocalCluster.getZoneIndex(nodeIndex, nodeCount) == LocalCluster.getZoneIndex(targetIndex, nodeCount);
            case ONE_WAY_CUT, STAR, CHAIN, BRIDGE, LOSSY_LINKS, LOSSY_NODE, FLAPPING_LINKS -> false;
            case ALL_LINKS_CUT -> true;
        };
    }

    /** Returns the links that drop packets. */
    List<Link> selectLinks(int nodeCount, int targetIndex) {
        return Link.selectLinks(nodeCount, link -> {
            // Positions count from the target node, which is at 0.
            int source = Math.floorMod(link.source() - targetIndex, nodeCount);
            int destination = Math.floorMod(link.destination() - targetIndex, nodeCount);
            return switch (this) {
                case PAUSE, CPU_STARVATION, DISK_STALL -> false;
                case NODE_ISOLATION, HOST_ISOLATION, ZONE_ISOLATION, FLAPPING_NODE ->
                    isNodeAffected(link.source(), targetIndex, nodeCount)
                            != isNodeAffected(link.destination(), targetIndex, nodeCount);
                case OUTBOUND_CUT, LOSSY_NODE -> source == 0;
                case INBOUND_CUT -> destination == 0;
                case ONE_WAY_CUT, LOSSY_LINKS -> source == 0 && destination != 1;
                case FLAPPING_LINKS -> link.hasEndpoint(targetIndex) && source + destination != 1;
                case STAR -> !link.hasEndpoint(targetIndex);
                case CHAIN -> Math.abs(source - destination) != 1;
                case BRIDGE ->
                    !link.hasEndpoint(targetIndex) && (source <= nodeCount / 2) != (destination <= nodeCount / 2);
                case ALL_LINKS_CUT -> true;
            };
        });
    }

    int getLossPercent() {
        return this == LOSSY_LINKS || this == LOSSY_NODE ? 30 : 100;
    }

    public boolean isFlapping() {
        return this == FLAPPING_LINKS || this == FLAPPING_NODE;
    }
}
