package io.blipdb.bench.onsale;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * Checks that all nodes hold the same seats.
 *
 * <p>A COMMIT without a verdict can take effect between the snapshots of two nodes. A difference is therefore read
 * again if such a commit has become visible, and every node must then return it. Each repetition needs a further such
 * commit, so their number bounds the repetitions.
 */
final class NodeComparison {
    /** @param unconfirmedBookingIds the bookings whose COMMIT has no verdict and is visible in this snapshot */
    record Snapshot(int seatChecksum, Set<Long> unconfirmedBookingIds) {}

    @FunctionalInterface
    interface SnapshotReader {
        /** Returns a new snapshot of each node. */
        List<Snapshot> readSnapshots() throws SQLException, InterruptedException;
    }

    private NodeComparison() {}

    static void compareNodes(SnapshotReader reader, Findings findings) throws SQLException, InterruptedException {
        Set<Long> expectedBookingIds = Set.of();
        while (true) {
            List<Snapshot> snapshots = reader.readSnapshots();
            for (int nodeIndex = 0; nodeIndex < snapshots.size(); nodeIndex++) {
                Set<Long> missingBookingIds = Sets.difference(
                        expectedBookingIds, snapshots.get(nodeIndex).unconfirmedBookingIds());
                if (!missingBookingIds.isEmpty()) {
                    findings.add(
                            Findings.Kind.INCONSISTENT_ROWS,
                            "the node at index " + nodeIndex + " lacks the commits of bookings " + missingBookingIds
                                    + ", which an earlier snapshot contained");
                    return;
                }
            }
            List<Integer> checksums =
                    snapshots.stream().map(Snapshot::seatChecksum).toList();
            if (Set.copyOf(checksums).size() == 1) {
                return;
            }
            Set<Long> visibleBookingIds = snapshots.stream()
                    .flatMap(snapshot -> snapshot.unconfirmedBookingIds().stream())
                    .collect(toSet());
            if (visibleBookingIds.equals(expectedBookingIds)) {
                findings.add(Findings.Kind.INCONSISTENT_ROWS, "the nodes' seat checksums differ: " + checksums);
                return;
            }
            expectedBookingIds = visibleBookingIds;
        }
    }
}
