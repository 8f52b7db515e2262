package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.FIRST_COLUMN;
import static io.blipdb.replication.testing.Rows.SECOND_COLUMN;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;
import static io.blipdb.replication.testing.Rows.readValue;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.testing.ClusterFixture;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GuardedDeltaTest extends ClusterFixture {
    @BeforeEach
    void insertCounter() {
        insertRows(1);
    }

    @Test
    void concurrentDeltasSellExactlyTheStock() {
        List<Transaction> buyers = IntStream.range(0, 15)
                .mapToObj(index -> subtractOn(index % 3, 1))
                .toList();
        List<CompletableFuture<Void>> commits =
                buyers.stream().map(Transaction::commit).toList();

        assertThat(commits)
                .filteredOn(commit -> cluster.awaitFailure(commit) == null)
                .hasSize(10);
        assertThat(cluster.readValue(2, 1)).isZero();
        assertThat(cluster.sumCounter("row_lock_waits")).isZero();
        cluster.assertReplicasAreIdentical();
    }

    @Test
    void rejectedDeltaDiscardsTheOtherWritesOfItsTransaction() {
        Transaction conflicting = subtractOn(0, 6);
        writeRow(conflicting, 2, 1);
        assertCommits(subtractOn(1, 6));

        assertConflicts(conflicting);
        assertThat(cluster.readValue(0, 2)).isNull();
    }

    @Test
    void deltaThatFailsAtTheSnapshotWritesNothing() {
        Transaction transaction = cluster.beginTransaction(0, IsolationLevel.SERIALIZABLE);

        assertThat(transaction.addDelta(createKey(1), createRow(-11), FIRST_COLUMN))
                .isFalse();
        assertThat(transaction.hasWrites()).isFalse();
    }

    @Test
    void deltaWhoseResultWasReadNoLongerCommutes() {
        Transaction observer = subtractOn(0, 1);
        assertThat(readValue(observer, 1)).isEqualTo(9);
        assertCommits(subtractOn(1, 1));

        assertConflicts(observer);
    }

    @Test
    void deltaKeepsAConcurrentChangeOfAnotherColumn() {
        Transaction buyer = subtractOn(0, 1);
        cluster.commitOn(1, writer -> writer.put(createKey(1), createRow(10, 99), SECOND_COLUMN));
        assertCommits(buyer);

        cluster.commitOn(
                2, reader -> assertThat(reader.getUncertified(createKey(1))).isEqualTo(createRow(9, 99)));
    }

    @Test
    void guardOfARolledBackDeltaIsCertifiedAsARead() {
        Transaction transaction = subtractOn(0, 10);
        transaction.rollbackTo(new Savepoint(0));
        writeRow(transaction, 2, 1);
        assertCommits(subtractOn(1, 1));

        assertConflicts(transaction);
    }

    @Test
    void guardOfARolledBackDeltaBeyondTheStepLimitIsCertifiedAsARead() {
        Transaction transaction = subtractOn(0, -1);
        for (int stepCount = 1; stepCount < GuardedDelta.MAX_STEP_COUNT; stepCount++) {
            transaction.addDelta(createKey(1), createRow(1), FIRST_COLUMN);
        }
        Savepoint savepoint = transaction.createSavepoint();
        long remaining = 10 + GuardedDelta.MAX_STEP_COUNT;
        cluster.executeStatement(
                transaction,
                _ -> assertThat(transaction.addDelta(createKey(1), createRow(-remaining), FIRST_COLUMN))
                        .isTrue());
        transaction.rollbackTo(savepoint);
        assertCommits(subtractOn(1, 1));

        assertConflicts(transaction);
    }

    @Test
    void deltaOnARowThatHasGrownFarBeyondItsWritesetConflicts() {
        Transaction buyer = subtractOn(0, 1);
        growRow(1, 100_000);

        assertConflicts(buyer);
        assertCommits(subtractOn(0, 1));
        cluster.assertReplicasAreIdentical();
    }

    private void growRow(int id, int sizeBytes) {
        cluster.commitOn(
                1, writer -> writer.put(createKey(id), Arrays.copyOf(createRow(10), sizeBytes), SECOND_COLUMN));
    }

    private Transaction subtractOn(int nodeId, long amount) {
        return executeOn(
                nodeId,
                IsolationLevel.REPEATABLE_READ,
                transaction -> assertThat(transaction.addDelta(createKey(1), createRow(-amount), FIRST_COLUMN))
                        .isTrue());
    }
}
