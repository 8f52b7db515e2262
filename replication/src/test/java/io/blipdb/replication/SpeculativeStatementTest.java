package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.readValue;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.testing.ClusterFixture;
import io.blipdb.replication.testing.Rows;
import io.blipdb.replication.testing.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Node 0 has just committed and is then disconnected, so it speculates on a snapshot that becomes stale. */
class SpeculativeStatementTest extends ClusterFixture {
    @BeforeEach
    void commitAndDisconnect() {
        insertRows(1, 2);
        setConnected(false);
    }

    @ParameterizedTest
    @EnumSource
    void writeThatDependsOnAStaleReadConflicts(IsolationLevel level) {
        cluster.commitOn(1, writer -> writeRow(writer, 1, 99));
        Transaction transaction = beginSpeculativeStatement(level);
        writeRow(transaction, 2, readValue(transaction, 1));
        setConnected(true);

        assertConflicts(transaction);
    }

    @Test
    void writeCommitsIfOnlyOtherRowsWereStale() {
        cluster.commitOn(1, writer -> writeRow(writer, 3, 99));
        Transaction transaction = beginSpeculativeStatement(IsolationLevel.SERIALIZABLE);
        writeRow(transaction, 2, readValue(transaction, 1) + 1);
        setConnected(true);

        assertCommits(transaction);
        assertThat(cluster.readValue(1, 2)).isEqualTo(11);
    }

    @Test
    void writeConflictsWithAnyUnseenCatalogChange() {
        byte[] catalogKey = Keys.getKeyspaceStart(Keys.CATALOG_KEYSPACE_ID);
        cluster.commitOn(1, writer -> writer.put(catalogKey, new byte[1], ColumnMask.ALL));
        Transaction transaction = beginSpeculativeStatement(IsolationLevel.SERIALIZABLE);
        writeRow(transaction, 2, 0);
        setConnected(true);

        assertConflicts(transaction);
    }

    @ParameterizedTest
    @CsvSource({"1, CONFLICT", "2,"})
    void confirmationWaitsForABarrierAndFailsOnlyIfAReadWasStale(int changedId, Reason expectedFailure) {
        cluster.commitOn(1, writer -> writeRow(writer, changedId, 99));
        Transaction transaction = beginSpeculativeStatement(IsolationLevel.READ_COMMITTED);
        assertThat(readValue(transaction, 1)).isEqualTo(10);

        CompletableFuture<?> confirmation = transaction.getStatementControl().acquireLocksAndValidate();
        cluster.advanceTime(Duration.ofSeconds(1));
        assertThat(confirmation).isNotDone();
        setConnected(true);

        assertThat(cluster.awaitFailure(confirmation)).isEqualTo(expectedFailure);
    }

    @Test
    void waitForAHolderReplacesTheBarrierOfAStatementThatThenWritesNothing() {
        setConnected(true);
        Transaction holder = executeOn(1, transaction -> transaction.get(createKey(1), 0, LockMode.EXCLUSIVE));
        cluster.getScheduler().runUntilIdle();
        int barrierCount = cluster.getNode(0).getGroup().getBarrierCount();
        Transaction loser = beginSpeculativeStatement(IsolationLevel.SERIALIZABLE);
        loser.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.AUTOCOMMIT));
        List<Long> values = new ArrayList<>();
        CompletableFuture<Void> statement = TestCluster.executeBody(
                loser, _ -> values.add(Rows.getColumn(loser.get(createKey(1), ColumnMask.ALL, LockMode.EXCLUSIVE), 0)));

        cluster.executeStatement(holder, transaction -> writeRow(transaction, 1, 99));
        assertCommits(holder);

        cluster.awaitSuccess(statement);
        assertThat(values).containsExactly(10L, 99L);
        assertThat(cluster.getNode(0).getGroup().getBarrierCount()).isEqualTo(barrierCount);
    }

    @Test
    void confirmationHoldsNoRowLock() {
        Transaction reader = beginSpeculativeStatement(IsolationLevel.SERIALIZABLE);
        reader.get(createKey(1), ColumnMask.ALL, LockMode.EXCLUSIVE);
        assertThat(reader.getStatementControl().acquireLocksAndValidate()).isNotDone();

        assertThat(beginSpeculativeStatement(IsolationLevel.SERIALIZABLE)
                        .lockRow(createKey(1), LockMode.EXCLUSIVE, LockWaitPolicy.WAIT))
                .isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"NOWAIT", "SKIP_LOCKED"})
    void readThatDependsOnRowLocksIsRefused(LockWaitPolicy policy) {
        Transaction transaction = beginSpeculativeStatement(IsolationLevel.SERIALIZABLE);

        assertThatThrownBy(() -> transaction.get(createKey(1), ColumnMask.ALL, LockMode.SHARED, policy))
                .hasFieldOrPropertyWithValue("reason", Reason.CONFLICT);
        assertThatThrownBy(() -> transaction.scan(createKey(1), createKey(9), false, 0, LockMode.SHARED, policy))
                .hasFieldOrPropertyWithValue("reason", Reason.CONFLICT);
    }

    @Test
    void nodeWithoutARecentCommitDoesNotSpeculate() {
        cluster.advanceTime(Duration.ofSeconds(1));

        assertThat(cluster.getNode(0)
                        .createTransaction(IsolationLevel.SERIALIZABLE)
                        .getStatementControl()
                        .tryBeginSpeculativeStatement())
                .isFalse();
    }

    private Transaction beginSpeculativeStatement(IsolationLevel level) {
        Transaction transaction = cluster.getNode(0).createTransaction(level);
        assertThat(transaction.getStatementControl().tryBeginSpeculativeStatement())
                .isTrue();
        return transaction;
    }

    private void setConnected(boolean connected) {
        cluster.getNode(0).getGroup().setConnected(connected);
    }
}
