package io.blipdb.testkit.fault;

/**
 * What was observed while one blip ran. Times are in milliseconds from the start of the load.
 *
 * @param endMillis when healing began
 * @param recoveryMillis from {@code endMillis} until every node had answered a read of the newest booking
 */
public record InjectedBlip(
        Blip blip,
        int targetIndex,
        int nodeCount,
        long startMillis,
        long endMillis,
        long recoveryMillis,
        long viewChangeCount,
        long handoverCount,
        long snapshotTransferCount) {
    boolean isNodeAffected(int nodeIndex) {
        return blip.fault().isNodeAffected(nodeIndex, targetIndex, nodeCount);
    }
}
