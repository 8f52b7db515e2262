package io.blipdb.replication.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new cluster. */
public abstract class ClusterFixture {
    protected TestCluster cluster;

    @BeforeEach
    protected void startCluster(@TempDir Path directory) {
        cluster = new TestCluster(directory, 1);
    }

    /** Returns an open transaction that has executed {@code body} as its first statement. */
    protected Transaction executeOn(int nodeId, IsolationLevel level, Consumer<Transaction> body) {
        Transaction transaction = cluster.getNode(nodeId).createTransaction(level);
        cluster.executeStatement(transaction, body);
        return transaction;
    }

    protected Transaction executeOn(int nodeId, Consumer<Transaction> body) {
        return executeOn(nodeId, IsolationLevel.SERIALIZABLE, body);
    }

    protected void insertRows(int... ids) {
        cluster.commitOn(0, transaction -> IntStream.of(ids).forEach(id -> Rows.writeRow(transaction, id, 10, 20)));
    }

    protected void assertCommits(Transaction transaction) {
        assertThat(cluster.awaitFailure(transaction.commit())).isNull();
        cluster.getScheduler().runUntilIdle();
    }

    protected void assertConflicts(Transaction transaction) {
        assertThat(cluster.awaitFailure(transaction.commit())).isEqualTo(TransactionException.Reason.CONFLICT);
    }
}
