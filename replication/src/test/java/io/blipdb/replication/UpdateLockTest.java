package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.TABLE;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.listIds;
import static io.blipdb.replication.testing.Rows.readValue;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.testing.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateLockTest extends ClusterFixture {
    private static final int BUYER_COUNT = 12;

    private IsolationLevel level = IsolationLevel.SERIALIZABLE;

    @BeforeEach
    void insertCounters() {
        insertRows(1, 2);
    }

    @ParameterizedTest
    @EnumSource(names = {"SERIALIZABLE", "REPEATABLE_READ"})
    void transactionsThatReadAKeyAndThenWriteItQueueAfterRepeatedConflicts(IsolationLevel testedLevel) {
        level = testedLevel;
        trainPredictor(this::readCounter, this::writeCounter);
        long initialValue = cluster.readValue(0, 1);
        assertThat(runBuyers(this::readCounter, this::writeCounter)).containsOnlyNulls();
        assertThat(cluster.readValue(0, 1)).isEqualTo(initialValue + BUYER_COUNT);
    }

    @Test
    void transactionsThatCountARangeAndThenInsertIntoItQueueAfterRepeatedConflicts() {
        ToLongFunction<Transaction> countRows =
                transaction -> listIds(transaction.scanKeyspace(TABLE, false)).size();
        ObjLongConsumer<Transaction> insertRow =
                (transaction, rowCount) -> writeRow(transaction, (int) rowCount + 1, 0);
        trainPredictor(countRows, insertRow);
        assertThat(runBuyers(countRows, insertRow)).containsOnlyNulls();
    }

    @Test
    void readersThatDoNotWriteTheKeyStopLockingIt() {
        trainPredictor(this::readCounter, this::writeCounter);
        IntStream.range(0, 2).forEach(_ -> runBuyers(this::readCounter, (_, _) -> {}));
        long waitCount = cluster.sumCounter("update_lock_waits");
        assertThat(waitCount).isPositive();
        assertThat(runBuyers(this::readCounter, (_, _) -> {})).containsOnlyNulls();
        assertThat(cluster.sumCounter("update_lock_waits")).isEqualTo(waitCount);
    }

    @Test
    void readKeepsItsSnapshotIfAnEarlierReadHasChanged() {
        trainPredictor(this::readCounter, this::writeCounter);
        long initialValue = cluster.readValue(0, 1);
        Transaction reader = createBuyer(1);
        cluster.executeStatement(reader, transaction -> readValue(transaction, 2));
        cluster.commitOn(0, transaction -> IntStream.of(1, 2).forEach(id -> writeRow(transaction, id, 0)));
        long waitCount = cluster.sumCounter("update_lock_waits");
        cluster.executeStatement(
                reader, transaction -> assertThat(readValue(transaction, 1)).isEqualTo(initialValue));
        assertThat(cluster.sumCounter("update_lock_waits")).isGreaterThan(waitCount);
        assertCommits(reader);
    }

    @Test
    void readProceedsWithoutTheLockAfterTheLockWaitTimeout() {
        trainPredictor(this::readCounter, this::writeCounter);
        executeOn(1, transaction -> writeRow(transaction, 1, 0));
        Transaction reader = createBuyer(1);
        reader.getStatementControl().updateLockPolicy(policy -> policy.withWaitTimeout(Duration.ofMillis(200)));
        CompletableFuture<Void> statement = cluster.startStatement(reader, this::readCounter);
        cluster.getScheduler().runUntilIdle();
        assertThat(statement).isNotDone();
        assertThat(cluster.awaitFailure(statement)).isNull();
    }

    @Test
    void idleReaderDelaysTheWritersOnlyBriefly() {
        trainPredictor(this::readCounter, this::writeCounter);
        cluster.executeStatement(createBuyer(1), this::readCounter);
        CompletableFuture<Void> write = cluster.startStatement(createBuyer(1), writer -> writeCounter(writer, 0));
        cluster.getScheduler().runUntilIdle();
        assertThat(write).isNotDone();
        cluster.advanceTime(Duration.ofMillis(120));
        assertThat(write).isCompleted();
    }

    @ParameterizedTest
    @CsvSource({"REPEATABLE_READ, true", "SERIALIZABLE, false"})
    void skipLockedTakesTheRowOfAPlainReadBelowSerializable(IsolationLevel testedLevel, boolean expectsLock) {
        level = testedLevel;
        beginReaderWithUpdateLock();

        executeOn(2, worker -> assertThat(tryLockCounter(worker)).isEqualTo(expectsLock));
    }

    @Test
    void skipLockedOmitsTheRowOnceItsReaderHasWrittenIt() {
        level = IsolationLevel.REPEATABLE_READ;
        Transaction reader = beginReaderWithUpdateLock();
        reader.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.WRITE));
        cluster.executeStatement(reader, _ -> writeCounter(reader, 0));

        executeOn(2, worker -> assertThat(tryLockCounter(worker)).isFalse());
        assertCommits(reader);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateLockClosesNoCycleAtRepeatableRead(boolean readerWaitsFirst) {
        level = IsolationLevel.REPEATABLE_READ;
        Transaction reader = beginReaderWithUpdateLock();
        Transaction writer = executeOn(2, transaction -> lockRow(transaction, 2));
        List<Supplier<CompletableFuture<Void>>> statements = List.of(
                () -> cluster.startStatement(reader, _ -> lockRow(reader, 2)),
                () -> cluster.startStatement(writer, _ -> lockRow(writer, 1)));
        List<CompletableFuture<Void>> results = new ArrayList<>();
        for (var statement : readerWaitsFirst ? statements : statements.reversed()) {
            results.add(statement.get());
            cluster.getScheduler().runUntilIdle();
        }

        assertThat(results.get(readerWaitsFirst ? 1 : 0)).isCompleted();
        assertCommits(writer);
        assertThat(results).map(cluster::awaitFailure).containsOnlyNulls();
    }

    private Transaction beginReaderWithUpdateLock() {
        trainPredictor(this::readCounter, this::writeCounter);
        long waitCount = cluster.sumCounter("update_lock_waits");
        Transaction reader = createBuyer(1);
        cluster.executeStatement(reader, this::readCounter);
        assertThat(cluster.sumCounter("update_lock_waits")).isGreaterThan(waitCount);
        return reader;
    }

    private static boolean tryLockCounter(Transaction transaction) {
        return transaction.lockRow(createKey(1), LockMode.EXCLUSIVE, LockWaitPolicy.SKIP_LOCKED);
    }

    private static void lockRow(Transaction transaction, int id) {
        assertThat(transaction.lockRow(createKey(id), LockMode.EXCLUSIVE, LockWaitPolicy.WAIT))
                .isTrue();
    }

    private long readCounter(Transaction transaction) {
        return readValue(transaction, 1);
    }

    private void writeCounter(Transaction transaction, long previousValue) {
        writeRow(transaction, 1, previousValue + 1);
    }

    private void trainPredictor(ToLongFunction<Transaction> read, ObjLongConsumer<Transaction> write) {
        assertThat(runBuyers(read, write)).contains(Reason.CONFLICT);
        IntStream.range(0, 3).forEach(_ -> runBuyers(read, write));
    }

    /** Runs concurrent transactions of two statements on all nodes, and returns their failures. */
    private List<Reason> runBuyers(ToLongFunction<Transaction> read, ObjLongConsumer<Transaction> write) {
        List<CompletableFuture<Void>> commits = IntStream.range(0, BUYER_COUNT)
                .mapToObj(index -> {
                    Transaction buyer = createBuyer(index % 3);
                    var value = new AtomicLong();
                    return cluster.startStatement(buyer, _ -> value.set(read.applyAsLong(buyer)))
                            .thenCompose(_ -> cluster.startStatement(buyer, _ -> write.accept(buyer, value.get())))
                            .thenCompose(_ -> buyer.commit())
                            .whenComplete((_, _) -> buyer.close());
                })
                .toList();
        List<Reason> failures = commits.stream().map(cluster::awaitFailure).toList();
        cluster.getScheduler().runUntilIdle();
        return failures;
    }

    private Transaction createBuyer(int nodeId) {
        Transaction transaction = cluster.getNode(nodeId).createTransaction(level);
        transaction.getStatementControl().setUpdateLocksAllowed(true);
        return transaction;
    }
}
