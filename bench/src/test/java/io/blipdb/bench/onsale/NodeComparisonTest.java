package io.blipdb.bench.onsale;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.bench.onsale.NodeComparison.Snapshot;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeComparisonTest {
    private static final Snapshot NO_COMMIT = new Snapshot(100, Set.of());
    private static final Snapshot ONE_COMMIT = new Snapshot(101, Set.of(7L));
    private static final Snapshot TWO_COMMITS = new Snapshot(102, Set.of(7L, 8L));

    @Test
    void equalNodesAreReadOnce() throws Exception {
        assertThat(compareNodes(List.of(List.of(ONE_COMMIT, ONE_COMMIT)))).isEmpty();
    }

    @Test
    void unconfirmedCommitsBetweenTheSnapshotsAreNotReported() throws Exception {
        assertThat(compareNodes(List.of(
                        List.of(NO_COMMIT, ONE_COMMIT),
                        List.of(TWO_COMMITS, ONE_COMMIT),
                        List.of(TWO_COMMITS, TWO_COMMITS))))
                .isEmpty();
    }

    @Test
    void differenceWithoutUnconfirmedCommitsIsReportedAtOnce() throws Exception {
        assertThat(compareNodes(List.of(List.of(NO_COMMIT, new Snapshot(200, Set.of())))))
                .containsExactly("INCONSISTENT_ROWS: the nodes' seat checksums differ: [100, 200]");
    }

    @Test
    void lastingDifferenceBesideAnUnconfirmedCommitIsReported() throws Exception {
        List<Snapshot> snapshots = List.of(ONE_COMMIT, new Snapshot(201, Set.of(7L)));

        assertThat(compareNodes(List.of(snapshots, snapshots)))
                .containsExactly("INCONSISTENT_ROWS: the nodes' seat checksums differ: [101, 201]");
    }

    @Test
    void unconfirmedCommitThatOneNodeStillLacksIsReported() throws Exception {
        assertThat(compareNodes(List.of(List.of(NO_COMMIT, ONE_COMMIT), List.of(NO_COMMIT, TWO_COMMITS))))
                .containsExactly("INCONSISTENT_ROWS: the node at index 0 lacks the commits of bookings [7],"
                        + " which an earlier snapshot contained");
    }

    @Test
    void unconfirmedCommitThatDisappearsIsReported() throws Exception {
        assertThat(compareNodes(List.of(List.of(NO_COMMIT, ONE_COMMIT), List.of(NO_COMMIT, NO_COMMIT))))
                .singleElement()
                .asString()
                .contains("lacks the commits of bookings [7]");
    }

    /** Returns the findings. A read beyond {@code rounds} throws. */
    private static List<String> compareNodes(List<List<Snapshot>> rounds) throws Exception {
        Iterator<List<Snapshot>> remainingRounds = rounds.iterator();
        Findings findings = new Findings();
        NodeComparison.compareNodes(remainingRounds::next, findings);
        return findings.getExamples();
    }
}
