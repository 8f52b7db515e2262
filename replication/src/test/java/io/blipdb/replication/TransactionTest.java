package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.FIRST_COLUMN;
import static io.blipdb.replication.testing.Rows.OTHER_TABLE;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;
import static io.blipdb.replication.testing.Rows.getColumn;
import static io.blipdb.replication.testing.Rows.getId;
import static io.blipdb.replication.testing.Rows.listIds;
import static io.blipdb.replication.testing.Rows.readValue;
import static io.blipdb.replication.testing.Rows.scanRows;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.testing.ClusterFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest extends ClusterFixture {
    @Test
    void commitIsVisibleOnEveryNode() {
        cluster.awaitSuccess(executeOn(0, writer -> writeRow(writer, 1, 7)).commit());

        assertThat(List.of(0, 1, 2))
                .allSatisfy(nodeId -> assertThat(cluster.readValue(nodeId, 1)).isEqualTo(7));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void readsSavepointsAndCommitMatchASortedMap(long seed) {
        var random = new Random(seed);
        insertRows(2, 3, 5, 7, 11, 13);
        Transaction transaction = cluster.beginTransaction(0, IsolationLevel.SERIALIZABLE);
        var model = new TreeMap<>(Map.of(2, 10L, 3, 10L, 5, 10L, 7, 10L, 11, 10L, 13, 10L));
        for (int round = 0; round < 40; round++) {
            Savepoint savepoint = transaction.createSavepoint();
            var changed = new TreeMap<>(model);
            IntStream.range(0, 3).forEach(_ -> applyRandomWrite(transaction, changed, random));
            assertContents(transaction, changed, random.nextInt(8), 8 + random.nextInt(9));
            if (random.nextInt(4) == 0) {
                model = changed;
            } else {
                transaction.rollbackTo(savepoint);
            }
        }
        assertCommits(transaction);
        assertContents(cluster.beginTransaction(1, IsolationLevel.SERIALIZABLE), model, 0, 16);
    }

    @Test
    void cursorIgnoresWritesMadeAfterItWasOpened() {
        insertRows(1, 3);
        Transaction transaction = executeOn(0, writer -> writeRow(writer, 5, 0));
        Cursor cursor = scanRows(transaction, 0, 9, LockMode.PLAIN);
        writeRow(transaction, 2, 0);
        writeRow(transaction, 6, 0);
        transaction.delete(createKey(3));
        transaction.delete(createKey(5));

        assertThat(listIds(cursor)).containsExactly(1, 3, 5);
    }

    @ParameterizedTest
    @CsvSource({"false, 1, false", "false, 3, true", "true, 5, true", "true, 7, false"})
    void cursorCertifiesOnlyTheTraversedRange(boolean reverse, int insertedId, boolean expectedCommit) {
        insertRows(2, 6);
        Transaction reader = executeOn(0, transaction -> {
            transaction
                    .scan(createKey(0), createKey(9), reverse, ColumnMask.ALL, LockMode.PLAIN)
                    .next();
            writeRow(transaction, 50, 0);
        });
        insertRows(insertedId);

        assertThat(cluster.awaitFailure(reader.commit()) == null).isEqualTo(expectedCommit);
    }

    @ParameterizedTest
    @CsvSource({"SERIALIZABLE, 10, false", "REPEATABLE_READ, 10, true", "READ_COMMITTED, 11, true"})
    void isolationLevelDecidesVisibilityAndCertificationOfPlainReads(
            IsolationLevel level, long expectedValue, boolean expectedCommit) {
        insertRows(1);
        Transaction transaction = executeOn(0, level, reader -> writeRow(reader, 2, readValue(reader, 1)));
        cluster.commitOn(1, writer -> writeRow(writer, 1, 11));
        cluster.overflowWindow(1);

        cluster.executeStatement(
                transaction, reader -> assertThat(readValue(reader, 1)).isEqualTo(expectedValue));
        assertThat(cluster.awaitFailure(transaction.commit()) == null).isEqualTo(expectedCommit);
    }

    @Test
    void newSnapshotAtReadCommittedDoesNotHideAConflictWithAnEarlierWrite() {
        Transaction transaction = executeOn(0, IsolationLevel.READ_COMMITTED, writer -> writeRow(writer, 1, 1));
        cluster.commitOn(1, writer -> writeRow(writer, 1, 2));

        assertThat(cluster.awaitFailure(transaction.getStatementControl().beginStatement()))
                .isEqualTo(Reason.CONFLICT);
    }

    @Test
    void readOnlyTransactionNeverFails() {
        Transaction reader = executeOn(0, transaction -> readValue(transaction, 1));
        insertRows(1);

        assertThat(reader.commit()).isCompleted();
    }

    @Test
    void catalogWriteChangesTheVersionAndFailsDependentWriters() {
        byte[] descriptorKey = createKey(Keys.CATALOG_KEYSPACE_ID, 1);
        Transaction writer = executeOn(0, IsolationLevel.READ_COMMITTED, transaction -> {
            transaction.requireUnchanged(descriptorKey);
            writeRow(transaction, 1, 1);
        });
        cluster.commitOn(1, schemaChange -> schemaChange.put(descriptorKey, createRow(1), ColumnMask.ALL));
        insertRows(2);

        assertThat(writer.getCatalogVersion()).isZero();
        assertThat(cluster.beginTransaction(0, IsolationLevel.SERIALIZABLE).getCatalogVersion())
                .isEqualTo(1);
        assertConflicts(writer);
    }

    @Test
    void uncertifiedWriteFailsNobody() {
        Transaction writer = executeOn(0, transaction -> writeRow(transaction, 1, 2));
        cluster.commitOn(1, backfill -> backfill.putUncertified(createKey(1), createRow(1)));

        assertCommits(writer);
        assertThat(cluster.readValue(2, 1)).isEqualTo(2);
    }

    @Test
    void readsBeyondTheMemoryBudgetAreCertifiedAsRangesAndLeaveMemoryForWrites() {
        List<Transaction> readers = IntStream.range(0, 10)
                .mapToObj(readerId -> executeOn(0, transaction -> {
                    IntStream.range(0, 50_000).forEach(index -> readValue(transaction, 2 * index));
                    transaction.put(createKey(OTHER_TABLE, readerId), createRow(1), ColumnMask.ALL);
                }))
                .toList();
        int unreadId = 1235;
        cluster.commitOn(0, writer -> writer.put(createKey(unreadId), new byte[4 << 20], ColumnMask.ALL));

        assertCommits(readers.getFirst());
        assertConflicts(readers.getLast());
    }

    @Test
    void readsBeyondTheMemoryBoundAreStillCertified() {
        Transaction reader = executeOn(0, transaction -> {
            IntStream.range(0, 300_000).forEach(id -> readValue(transaction, id));
            transaction.put(createKey(OTHER_TABLE, 1), createRow(1), ColumnMask.ALL);
        });
        insertRows(1234);

        assertConflicts(reader);
    }

    @Test
    void transactionMemoryIsBoundedAndReturnedOnClose() {
        Consumer<Transaction> writeTenMebibytes =
                transaction -> transaction.writeIndexEntry(createKey(1), new byte[10 << 20]);
        Transaction first = executeOn(0, writeTenMebibytes);
        Transaction second = cluster.beginTransaction(0, IsolationLevel.SERIALIZABLE);

        assertThat(cluster.awaitFailure(cluster.startStatement(second, writeTenMebibytes)))
                .isEqualTo(Reason.TOO_LARGE);
        first.close();
        assertCommits(executeOn(0, writeTenMebibytes));
    }

    private static void applyRandomWrite(Transaction transaction, NavigableMap<Integer, Long> model, Random random) {
        int id = random.nextInt(16);
        long value = random.nextInt(100);
        switch (random.nextInt(5)) {
            case 0 ->
                assertThat(transaction.insert(createKey(id), createRow(value)))
                        .isEqualTo(model.putIfAbsent(id, value) == null);
            case 1 ->
                assertThat(transaction.addDelta(createKey(id), createRow(value), FIRST_COLUMN))
                        .isEqualTo(model.computeIfPresent(id, (_, current) -> current + value) != null);
            case 2 -> {
                transaction.delete(createKey(id));
                model.remove(id);
            }
            case 3 -> {
                transaction.deleteRange(createKey(id), createKey(id + 3));
                model.subMap(id, id + 3).clear();
            }
            default -> {
                writeRow(transaction, id, value);
                model.put(id, value);
            }
        }
    }

    private static void assertContents(
            Transaction transaction, NavigableMap<Integer, Long> model, int fromId, int toId) {
        IntStream.range(0, 16)
                .forEach(id -> assertThat(readValue(transaction, id)).isEqualTo(model.get(id)));
        for (boolean reverse : List.of(false, true)) {
            List<Map.Entry<Integer, Long>> entries = new ArrayList<>();
            Cursor cursor =
                    transaction.scan(createKey(fromId), createKey(toId), reverse, ColumnMask.ALL, LockMode.PLAIN);
            while (cursor.next()) {
                entries.add(Map.entry(getId(cursor.getKey()), getColumn(cursor.getValue(), 0)));
            }
            assertThat(reverse ? entries.reversed() : entries)
                    .containsExactlyElementsOf(model.subMap(fromId, toId).entrySet());
        }
    }
}
