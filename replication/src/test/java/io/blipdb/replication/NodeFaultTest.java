package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.FIRST_COLUMN;
import static io.blipdb.replication.testing.Rows.OTHER_TABLE;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;
import static io.blipdb.replication.testing.Rows.readValue;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.testing.ClusterFixture;
import io.blipdb.replication.testing.FakeGroup;
import io.blipdb.replication.verification.ChecksumReport;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.memory.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeFaultTest extends ClusterFixture {
    @ParameterizedTest(name = "conflicting commit during the blip: {0}")
    @ValueSource(booleans = {false, true})
    void commitThatWaitsOutABlipFailsOnlyOnARealConflict(boolean conflicting) {
        insertRows(1);
        Transaction transaction = executeOn(1, writer -> writeRow(writer, 2, readValue(writer, 1)));
        cluster.getNode(1).getGroup().setConnected(false);
        CompletableFuture<Void> commit = transaction.commit();
        cluster.commitOn(0, writer -> writeRow(writer, conflicting ? 1 : 3, 0));
        cluster.overflowWindow(0);
        cluster.getNode(1).getGroup().setConnected(true);

        assertThat(cluster.awaitFailure(commit)).isEqualTo(conflicting ? Reason.CONFLICT : null);
        assertThat(cluster.sumCounter("resubmissions")).isEqualTo(1);
        assertThat(cluster.readValue(2, 2)).isEqualTo(conflicting ? null : Long.valueOf(10));
    }

    @Test
    void nodeThatAppliesALargeBacklogEvaluatesDeltasLikeItsPeers() {
        insertRows(1);
        for (int round = 0; round < 8; round++) {
            List<Transaction> buyers = Stream.of(0, 1)
                    .map(nodeId -> executeOn(nodeId, buyer -> {
                        buyer.addDelta(createKey(1), createRow(1), FIRST_COLUMN);
                        buyer.put(createKey(OTHER_TABLE, nodeId), new byte[1 << 20], ColumnMask.ALL);
                    }))
                    .toList();
            buyers.forEach(this::assertCommits);
        }
        cluster.restartNode(2);

        assertThat(cluster.readValue(2, 1)).isEqualTo(26);
        cluster.assertReplicasAreIdentical();
    }

    @Test
    void writesetLargerThanTheWindowStillConflicts() {
        Transaction overlapping = executeOn(1, writer -> writeRow(writer, 500, 0));
        Transaction disjoint = executeOn(1, writer -> writeRow(writer, 5000, 0));
        insertRows(IntStream.range(0, 3000).toArray());

        assertConflicts(overlapping);
        assertCommits(disjoint);
    }

    @Test
    void largeTransactionSeesASmallConflictingCommit() {
        Transaction large = executeOn(1, writer -> IntStream.range(0, 3000).forEach(id -> writeRow(writer, id, 0)));
        insertRows(1500);

        assertConflicts(large);
    }

    @Test
    void nonPrimaryNodeRefusesStatementsAndCommits() {
        Transaction transaction = executeOn(0, writer -> writeRow(writer, 1, 1));
        cluster.getNode(0).getGroup().setPrimary(false);

        assertThat(cluster.awaitFailure(transaction.getStatementControl().beginStatement()))
                .isEqualTo(Reason.NOT_PRIMARY);
        assertThat(cluster.awaitFailure(transaction.commit())).isEqualTo(Reason.NOT_PRIMARY);
        assertThat(cluster.getNode(0).getStatus().isReady()).isFalse();
        assertThat(cluster.readValue(1, 1)).isNull();
    }

    @Test
    void commitInFlightHasAnUnknownOutcomeWhenTheNodeTurnsNonPrimary() {
        FakeGroup group = cluster.getNode(0).getGroup();
        Transaction transaction = executeOn(0, writer -> writeRow(writer, 1, 1));
        group.setConnected(false);
        CompletableFuture<Void> commit = transaction.commit();
        group.setPrimary(false);

        assertThat(cluster.awaitFailure(commit)).isEqualTo(Reason.OUTCOME_UNKNOWN);
        group.setConnected(true);
        group.setPrimary(true);
        assertThat(cluster.readValue(0, 1)).isEqualTo(1);
    }

    @Test
    void fullSendQueueDelaysACommitWithoutFailingIt() {
        cluster.getNode(0).getGroup().rejectBroadcasts(30);

        assertCommits(executeOn(0, writer -> writeRow(writer, 1, 1)));
    }

    @Test
    void restartedNodeRejectsAWritesetThatConflictsWithOneBeforeItsFlush() {
        Transaction conflicting = executeOn(1, writer -> writeRow(writer, 1, 2));
        cluster.getNode(1).getGroup().setConnected(false);
        CompletableFuture<Void> commit = conflicting.commit();
        insertRows(1);
        cluster.awaitSuccess(cluster.getNode(2).getCore().flushStore());
        cluster.restartNode(2);
        cluster.getNode(1).getGroup().setConnected(true);

        assertThat(cluster.awaitFailure(commit)).isEqualTo(Reason.CONFLICT);
        cluster.assertReplicasAreIdentical();
    }

    @Test
    void checksumsExposeAReplicaWithOneAlteredRow() {
        insertRows(1);
        assertThat(cluster.readValue(2, 1)).isEqualTo(10);
        cluster.awaitSuccess(cluster.getNode(2).getCore().flushStore());
        MemoryStore store = cluster.getNode(2).crash();
        store.write(List.of(new Mutation.Put(createKey(1), createRow(11))));
        cluster.startNode(2, store, DeltaEvaluator.REJECT_ALL);

        CompletableFuture<ChecksumReport> report = cluster.getNode(0).getCore().requestChecksums();
        cluster.awaitSuccess(report);

        Map<Integer, String> checksums = report.join().checksumsByMemberId();
        assertThat(checksums).containsOnlyKeys(0, 1, 2);
        assertThat(checksums.get(0)).isEqualTo(checksums.get(1)).isNotEqualTo(checksums.get(2));
    }

    @Test
    void onlyTheNodeThatDivergesStopsServing() {
        cluster.startNode(2, cluster.getNode(2).crash(), DeltaEvaluator.REJECT_ALL);
        insertRows(1);
        Stream.of(0, 1)
                .map(nodeId -> executeOn(nodeId, buyer -> buyer.addDelta(createKey(1), createRow(1), FIRST_COLUMN)))
                .toList()
                .forEach(this::assertCommits);
        cluster.advanceTime(Duration.ofSeconds(3));

        assertThat(cluster.getNode(2).getFailure()).hasMessageContaining("verdicts differ");
        assertThat(List.of(0, 1, 2))
                .map(nodeId -> cluster.getNode(nodeId).getStatus().isReady())
                .containsExactly(true, true, false);
    }
}
