package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.FIRST_COLUMN;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.getColumn;
import static io.blipdb.replication.testing.Rows.listIds;
import static io.blipdb.replication.testing.Rows.readValue;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.testing.ClusterFixture;
import io.blipdb.replication.testing.Rows;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowLockTest extends ClusterFixture {
    @BeforeEach
    void insertLockedRows() {
        insertRows(1, 2, 3, 4);
    }

    @Test
    void waitersOfOneNodeQueueAndSeeThePreviousCommit() {
        assertThat(runIncrements(12, 1)).containsOnlyNulls();
        assertThat(cluster.readValue(0, 1)).isEqualTo(22);
        assertThat(cluster.sumCounter("cluster_lock_requests")).isZero();
    }

    @Test
    void snapshotDoesNotAdvancePastAChangeOfAnEarlierRead() {
        Transaction transaction = executeOn(0, IsolationLevel.REPEATABLE_READ, reader -> readValue(reader, 2));
        cluster.commitOn(1, incrementRow(1).andThen(incrementRow(2)));

        assertThat(cluster.awaitFailure(cluster.startStatement(transaction, incrementRow(1))))
                .isEqualTo(Reason.CONFLICT);
    }

    @Test
    void lockWaitTimeoutFailsOnlyTheStatement() {
        executeOn(0, incrementRow(1));
        Transaction waiter = executeOn(0, incrementRow(2));
        waiter.setLockWaitTimeout(Duration.ofSeconds(2));

        assertThat(cluster.awaitFailure(cluster.startStatement(waiter, incrementRow(1))))
                .isEqualTo(Reason.LOCK_WAIT_TIMEOUT);
        assertThat(Duration.ofNanos(cluster.getScheduler().read())).hasSeconds(2);
        assertCommits(waiter);
    }

    @ParameterizedTest(name = "explicitly: {0}")
    @ValueSource(booleans = {false, true})
    void abandonedWaitIsCancelled(boolean explicitly) {
        Transaction holder = executeOn(0, incrementRow(1));
        Transaction waiter = cluster.beginTransaction(0, IsolationLevel.SERIALIZABLE);
        assertThatThrownBy(() -> incrementRow(1).accept(waiter)).isInstanceOf(RestartStatementException.class);

        if (explicitly) {
            waiter.cancelStatement();
        } else {
            cluster.executeStatement(waiter, incrementRow(2));
        }
        holder.close();

        assertCommits(executeOn(0, incrementRow(1)));
    }

    @ParameterizedTest(name = "second transaction on node {0}")
    @ValueSource(ints = {0, 1})
    void deadlockFailsOneTransactionAndTheOtherCommits(int secondNodeId) {
        if (secondNodeId != 0) {
            makeContended(1);
            makeContended(2);
        }
        Transaction first = executeOn(0, incrementRow(1));
        Transaction second = executeOn(secondNodeId, incrementRow(2));
        CompletableFuture<Void> waiting = cluster.startStatement(first, incrementRow(2));
        cluster.getScheduler().runUntilIdle();

        assertThat(cluster.awaitFailure(cluster.startStatement(second, incrementRow(1))))
                .isEqualTo(Reason.DEADLOCK);
        second.close();
        cluster.awaitSuccess(waiting);
        assertCommits(first);
    }

    @Test
    void cycleOfALocalAndAClusterWideWaitIsDetected() {
        makeContended(1);
        Transaction first = executeOn(0, incrementRow(1));
        Transaction second = executeOn(0, incrementRow(2));
        cluster.startStatement(first, incrementRow(2));

        assertThat(cluster.awaitFailure(cluster.startStatement(second, incrementRow(1))))
                .isEqualTo(Reason.DEADLOCK);
    }

    @Test
    void nowaitFailsOnALockOfAnyNode() {
        Consumer<Transaction> lockNowait =
                transaction -> transaction.lockRow(createKey(1), LockMode.EXCLUSIVE, LockWaitPolicy.NOWAIT);
        executeOn(0, lockNowait);

        for (int nodeId : List.of(0, 1)) {
            Transaction other = cluster.beginTransaction(nodeId, IsolationLevel.SERIALIZABLE);
            assertThat(cluster.awaitFailure(cluster.startStatement(other, lockNowait)))
                    .isEqualTo(Reason.LOCK_NOT_AVAILABLE);
        }
    }

    @Test
    void skipLockedGivesEachNodeTheNextRowWithOneRequest() {
        List<Integer> lockedIds = new ArrayList<>();
        List<Transaction> buyers = Stream.of(0, 1, 2, 1)
                .map(nodeId -> executeOn(nodeId, transaction -> lockedIds.add(deleteFirstUnlockedRow(transaction))))
                .toList();

        assertThat(lockedIds).containsExactly(1, 2, 3, 4);
        assertThat(cluster.sumCounter("cluster_lock_requests")).isEqualTo(4);
        buyers.forEach(this::assertCommits);
    }

    @Test
    void skipLockedReadsBehindManyLockedRowsRunFewAtATimeAndAllFindARow() {
        insertRows(IntStream.range(0, 700).toArray());
        executeOn(0, transaction -> lockFreeRows(transaction, 600));
        executeOn(1, transaction -> lockFreeRows(transaction, 1));
        List<Integer> lockedIds = new ArrayList<>();
        List<CompletableFuture<Void>> reads =
                IntStream.range(0, 20)
                        .mapToObj(_ -> cluster.beginTransaction(1, IsolationLevel.SERIALIZABLE))
                        .toList()
                        .stream()
                        .map(buyer -> cluster.startStatement(buyer, _ -> lockedIds.addAll(lockFreeRows(buyer, 1))))
                        .toList();
        assertThat(cluster.sumCounter("row_lock_waits")).isGreaterThan(10);
        cluster.getScheduler().runUntilIdle();
        assertThat(reads).allMatch(CompletableFuture::isDone);
        assertThat(lockedIds).hasSize(20).doesNotHaveDuplicates().allMatch(id -> id > 600);
    }

    @Test
    void contendedKeyQueuesAcrossNodesAndIsReportedAsHot() {
        makeContended(1);

        assertThat(runIncrements(12, 3)).containsOnlyNulls();
        assertThat(cluster.getNode(1)
                        .getCore()
                        .getTransactionManager()
                        .getHotKeys()
                        .getFirst()
                        .key())
                .isEqualTo(createKey(1));
    }

    @Test
    void successorTakesTheLockWithTheCommitOfTheHolderWithoutAMessage() {
        makeContended(1);
        Transaction holder = executeOn(1, incrementRow(1));
        CompletableFuture<Void> commit = startIncrement(2);
        cluster.getScheduler().runUntilIdle();
        assertThat(commit).isNotDone();

        cluster.setMessageFault(_ -> List.of());
        assertCommits(holder);

        assertThat(commit).isCompleted();
        assertThat(cluster.readValue(0, 1)).isEqualTo(16);
    }

    @Test
    void localWaitersQueueAtTheSequencerOnceTheirKeyIsContended() {
        for (int round = 0; round < 3; round++) {
            causeConflict(1);
        }
        Transaction holder = executeOn(2, incrementRow(1));
        List<CompletableFuture<Void>> commits = List.of(startIncrement(2), startIncrement(2));
        causeConflict(1);
        cluster.getScheduler().runUntilIdle();

        assertThat(cluster.sumCounter("cluster_lock_requests")).isEqualTo(2);
        holder.close();
        commits.forEach(cluster::awaitSuccess);
    }

    @Test
    void keyStaysContendedWhileEachNodesWaitersAreAdjacentInItsQueue() {
        makeContended(1);
        Deque<Map.Entry<Integer, Transaction>> holders = new ArrayDeque<>();
        IntConsumer enqueueBuyer = nodeId -> {
            Transaction buyer = cluster.getNode(nodeId).createTransaction(IsolationLevel.SERIALIZABLE);
            cluster.startStatement(buyer, incrementRow(1)).thenRun(() -> holders.add(Map.entry(nodeId, buyer)));
            cluster.getScheduler().runUntilIdle();
        };
        IntStream.range(0, 40).map(index -> index / 20).forEach(enqueueBuyer);

        for (int sale = 0; sale < 200; sale++) {
            cluster.advanceTime(Duration.ofMillis(30));
            assertCommits(holders.element().getValue());
            enqueueBuyer.accept(holders.remove().getKey());
        }
        assertThat(cluster.sumCounter("cluster_lock_requests")).isEqualTo(240);
    }

    @Test
    void nodesTakeAContendedLockInRunsOfEight() {
        makeContended(1);
        Transaction holder = executeOn(0, incrementRow(1));
        var grantOrder = new StringBuilder();
        for (int index = 0; index < 22; index++) {
            int nodeId = index < 12 ? 1 : 2;
            Transaction buyer = cluster.getNode(nodeId).createTransaction(IsolationLevel.SERIALIZABLE);
            cluster.startStatement(buyer, incrementRow(1).andThen(_ -> grantOrder.append(nodeId)))
                    .thenCompose(_ -> buyer.commit());
            cluster.getScheduler().runUntilIdle();
        }
        assertCommits(holder);
        assertThat(grantOrder).hasToString("1".repeat(8) + "2".repeat(8) + "111122");
    }

    @Test
    void keyCostsNoRoundTripOnceItsContentionHasEnded() {
        makeContended(1);
        cluster.advanceTime(Duration.ofSeconds(4));
        cluster.commitOn(2, incrementRow(1));

        assertThat(cluster.sumCounter("cluster_lock_requests")).isZero();
    }

    @Test
    void lockOfASilentNodeIsDroppedWithin80Milliseconds() {
        makeContended(1);
        Transaction holder = executeOn(1, incrementRow(1));
        CompletableFuture<Void> commit = startIncrement(2);
        cluster.advanceTime(Duration.ofMillis(500));
        assertThat(commit).isNotDone();

        cluster.getNode(1).getGroup().setConnected(false);
        cluster.advanceTime(Duration.ofMillis(80));

        assertThat(commit).isCompleted();
        cluster.getNode(1).getGroup().setConnected(true);
        assertConflicts(holder);
    }

    @ParameterizedTest(name = "handover: {0}")
    @CsvSource({"true, 0", "false, 270"})
    void waiterDoesNotDependOnASilentSequencer(boolean handover, long expectedMillis) {
        makeContended(1);
        cluster.getNode(0).getGroup().setConnected(false);
        CompletableFuture<Void> commit = startIncrement(1);
        cluster.getScheduler().runUntilIdle();
        assertThat(commit).isNotDone();

        if (handover) {
            cluster.changeSequencer(2);
        }
        cluster.advanceTime(Duration.ofMillis(expectedMillis));

        assertThat(commit).isCompleted();
    }

    private static int deleteFirstUnlockedRow(Transaction transaction) {
        int id = lockFreeRows(transaction, 1).getFirst();
        transaction.delete(createKey(id));
        return id;
    }

    private static List<Integer> lockFreeRows(Transaction transaction, int rowCount) {
        List<Integer> ids = listIds(transaction.scan(
                createKey(0), createKey(700), false, ColumnMask.ALL, LockMode.EXCLUSIVE, LockWaitPolicy.SKIP_LOCKED));
        RowReservation reservation = transaction.beginReservation(rowCount, LockMode.EXCLUSIVE);
        ids.stream().map(Rows::createKey).forEach(reservation::offerKey);
        reservation.complete();
        return ids.stream()
                .filter(id -> transaction.lockRow(createKey(id), LockMode.EXCLUSIVE, LockWaitPolicy.SKIP_LOCKED))
                .limit(rowCount)
                .toList();
    }

    private void makeContended(int id) {
        for (int round = 0; round < 4; round++) {
            causeConflict(id);
        }
        cluster.getScheduler().runUntilIdle();
    }

    private void causeConflict(int id) {
        Transaction conflicting = executeOn(1, incrementRow(id));
        cluster.commitOn(0, incrementRow(id));
        assertConflicts(conflicting);
    }

    private List<Reason> runIncrements(int transactionCount, int nodeCount) {
        List<CompletableFuture<Void>> commits = IntStream.range(0, transactionCount)
                .mapToObj(index -> startIncrement(index % nodeCount))
                .toList();
        return commits.stream().map(cluster::awaitFailure).toList();
    }

    private CompletableFuture<Void> startIncrement(int nodeId) {
        Transaction transaction = cluster.getNode(nodeId).createTransaction(IsolationLevel.SERIALIZABLE);
        return cluster.startStatement(transaction, incrementRow(1)).thenCompose(_ -> transaction.commit());
    }

    private static Consumer<Transaction> incrementRow(int id) {
        return transaction -> {
            byte[] row = transaction.get(createKey(id), FIRST_COLUMN, LockMode.EXCLUSIVE);
            writeRow(transaction, id, getColumn(row, 0) + 1);
        };
    }
}
