package io.blipdb.testkit.fault;

import java.util.stream.IntStream;

/**
 * What was observed while one blip ran. Times are in milliseconds from the start of the load.
 *
 * @param isRouted whether the clients were connected to routers
 * @param endMillis when healing began
 * @param recoveryMillis from {@code endMillis} until every node had answered a read of the newest booking
 */
public record InjectedBlip(
        Blip blip,
        int targetIndex,
        int nodeCount,
        boolean isRouted,
        long startMillis,
        long endMillis,
        long recoveryMillis,
        long viewChangeCount,
        long handoverCount,
        long snapshotTransferCount) {
    /** Returns whether the clients of the endpoint at {@code endpointIndex} reach only nodes that the blip affects. */
    boolean isEndpointAffected(int endpointIndex) {
        IntStream nodeIndexes = isRouted ? IntStream.range(0, nodeCount) : IntStream.of(endpointIndex);
        return nodeIndexes.allMatch(nodeIndex -> blip.fault().isNodeAffected(nodeIndex, targetIndex, nodeCount));
    }
}
