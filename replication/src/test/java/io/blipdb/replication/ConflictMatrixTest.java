package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.FIRST_COLUMN;
import static io.blipdb.replication.testing.Rows.SECOND_COLUMN;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;
import static io.blipdb.replication.testing.Rows.listIds;
import static io.blipdb.replication.testing.Rows.scanRows;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.testing.TestCluster;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each pair of concurrent operations gets the same outcome from all three mechanisms that can decide it. */
class ConflictMatrixTest {
    enum Mechanism {
        /** Both writesets are in flight together. */
        CERTIFIER,
        ORIGIN_WINDOW,
        SNAPSHOT_COMPARISON
    }

    enum Operation {
        READ_FIRST,
        READ_SECOND,
        REFERENCE,
        FOR_SHARE,
        FOR_UPDATE,
        UPDATE_FIRST,
        UPDATE_SECOND,
        UPDATE_NOTHING,
        DELETE,
        DELTA,
        SCAN_SECOND,
        SCAN_FOR_UPDATE,
        INSERT_NEIGHBOR,
        DELETE_RANGE;

        void executeIn(Transaction transaction) {
            byte[] key = createKey(1);
            switch (this) {
                case READ_FIRST -> transaction.get(key, FIRST_COLUMN, LockMode.PLAIN);
                case READ_SECOND -> transaction.get(key, SECOND_COLUMN, LockMode.PLAIN);
                case REFERENCE -> transaction.get(key, ColumnMask.EXISTENCE, LockMode.REFERENCED);
                case FOR_SHARE -> transaction.get(key, FIRST_COLUMN, LockMode.SHARED);
                case FOR_UPDATE -> transaction.get(key, FIRST_COLUMN, LockMode.EXCLUSIVE);
                case UPDATE_FIRST -> transaction.put(key, createRow(11, 20), FIRST_COLUMN);
                case UPDATE_SECOND -> transaction.put(key, createRow(10, 21), SECOND_COLUMN);
                case UPDATE_NOTHING -> transaction.put(key, createRow(10, 20), 0);
                case DELETE -> transaction.delete(key);
                case DELTA -> transaction.addDelta(key, createRow(-1), FIRST_COLUMN);
                case SCAN_SECOND ->
                    listIds(transaction.scan(createKey(0), createKey(9), false, SECOND_COLUMN, LockMode.PLAIN));
                case SCAN_FOR_UPDATE -> listIds(scanRows(transaction, 0, 9, LockMode.EXCLUSIVE));
                case INSERT_NEIGHBOR -> transaction.insert(createKey(2), createRow(0, 0));
                case DELETE_RANGE -> transaction.deleteRange(createKey(0), createKey(9));
            }
        }
    }

    @ParameterizedTest(name = "after {0}, {1} commits: {2}")
    @CsvSource(textBlock = """
            UPDATE_FIRST,    READ_FIRST,      false
            UPDATE_FIRST,    READ_SECOND,     true
            READ_FIRST,      UPDATE_FIRST,    true
            UPDATE_FIRST,    UPDATE_SECOND,   false
            UPDATE_NOTHING,  UPDATE_NOTHING,  false
            DELETE,          READ_SECOND,     false
            FOR_UPDATE,      FOR_UPDATE,      false
            FOR_UPDATE,      UPDATE_SECOND,   false
            UPDATE_SECOND,   FOR_UPDATE,      false
            FOR_UPDATE,      FOR_SHARE,       false
            FOR_SHARE,       FOR_UPDATE,      false
            FOR_SHARE,       FOR_SHARE,       true
            FOR_SHARE,       DELETE,          false
            FOR_UPDATE,      READ_FIRST,      true
            FOR_UPDATE,      REFERENCE,       true
            REFERENCE,       REFERENCE,       true
            REFERENCE,       UPDATE_FIRST,    true
            UPDATE_FIRST,    REFERENCE,       true
            DELETE,          REFERENCE,       false
            DELTA,           DELTA,           true
            UPDATE_SECOND,   DELTA,           true
            DELTA,           UPDATE_SECOND,   false
            DELTA,           READ_FIRST,      false
            DELTA,           READ_SECOND,     true
            DELTA,           REFERENCE,       true
            DELETE,          DELTA,           false
            FOR_UPDATE,      DELTA,           false
            INSERT_NEIGHBOR, INSERT_NEIGHBOR, false
            INSERT_NEIGHBOR, UPDATE_FIRST,    true
            INSERT_NEIGHBOR, SCAN_SECOND,     false
            UPDATE_FIRST,    SCAN_SECOND,     true
            UPDATE_SECOND,   SCAN_SECOND,     false
            DELETE,          SCAN_SECOND,     false
            FOR_UPDATE,      SCAN_FOR_UPDATE, false
            DELETE_RANGE,    READ_FIRST,      false
            DELETE_RANGE,    SCAN_SECOND,     false
            """)
    void laterTransactionCommitsExactlyIfItDoesNotConflict(
            Operation first, Operation second, boolean expected, @TempDir Path directory) {
        for (Mechanism mechanism : Mechanism.values()) {
            assertThat(commitBoth(first, second, mechanism, directory))
                    .as("%s", mechanism)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest(name = "after {0}, {1} fails")
    @CsvSource({"REFERENCE, DELETE", "SCAN_FOR_UPDATE, INSERT_NEIGHBOR", "SCAN_FOR_UPDATE, SCAN_FOR_UPDATE"})
    void referencesAndLockedRangesFailLaterTransactionsWithinTheWindow(
            Operation first, Operation second, @TempDir Path directory) {
        assertThat(commitBoth(first, second, Mechanism.CERTIFIER, directory)).isFalse();
        assertThat(commitBoth(first, second, Mechanism.ORIGIN_WINDOW, directory))
                .isFalse();
    }

    /** Adds an unrelated write, because a read-only transaction is never certified. */
    private static Transaction prepareTransaction(TestCluster cluster, int nodeId, Operation operation) {
        Transaction transaction = cluster.beginTransaction(nodeId, IsolationLevel.SERIALIZABLE);
        operation.executeIn(transaction);
        writeRow(transaction, 100 + nodeId, 0);
        return transaction;
    }

    /** Returns whether the second transaction commits. */
    private static boolean commitBoth(Operation first, Operation second, Mechanism mechanism, Path directory) {
        var cluster = new TestCluster(directory, 1);
        cluster.commitOn(0, transaction -> writeRow(transaction, 1, 10, 20));
        Transaction earlier = prepareTransaction(cluster, 0, first);
        Transaction later = prepareTransaction(cluster, 1, second);
        cluster.getNode(1).getGroup().setConnected(mechanism != Mechanism.CERTIFIER);
        CompletableFuture<Void> inFlight = mechanism == Mechanism.CERTIFIER ? later.commit() : null;
        cluster.awaitSuccess(earlier.commit());
        if (mechanism == Mechanism.SNAPSHOT_COMPARISON) {
            cluster.overflowWindow(0);
        }
        cluster.getNode(1).getGroup().setConnected(true);
        cluster.getScheduler().runUntilIdle();

        TransactionException.Reason failure = cluster.awaitFailure(inFlight == null ? later.commit() : inFlight);

        assertThat(cluster.sumCounter("snapshot_comparisons"))
                .isEqualTo(mechanism == Mechanism.SNAPSHOT_COMPARISON ? 1 : 0);
        assertThat(cluster.sumCounter(inFlight == null ? "validation_failures" : "certification_failures"))
                .isEqualTo(failure == null ? 0 : 1);
        return failure == null;
    }
}
