package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.FIRST_COLUMN;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.getColumn;
import static io.blipdb.replication.testing.Rows.listIds;
import static io.blipdb.replication.testing.Rows.readValue;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.testing.ClusterFixture;
import io.blipdb.replication.testing.Rows;
import io.blipdb.replication.testing.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowLockTest extends ClusterFixture {
    enum MoveCause {
        ABANDONED_STREAM,
        RESTART,
        SHUTDOWN
    }

    @BeforeEach
    void insertLockedRows() {
        insertRows(1, 2, 3, 4);
    }

    @Test
    void waitersOfOneNodeQueueAndSeeThePreviousCommit() {
        assertThat(runIncrements(12, 1)).containsOnlyNulls();
        assertThat(cluster.readValue(0, 1)).isEqualTo(22);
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
        waiter.getStatementControl().updateLockPolicy(policy -> policy.withWaitTimeout(Duration.ofSeconds(2)));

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
        waiter.get(createKey(1), FIRST_COLUMN, LockMode.EXCLUSIVE);
        assertThat(waiter.getStatementControl().acquireLocksAndValidate()).isNotDone();

        if (explicitly) {
            waiter.getStatementControl().cancelStatement();
        } else {
            cluster.executeStatement(waiter, incrementRow(2));
        }
        holder.close();

        assertCommits(executeOn(0, incrementRow(1)));
    }

    @ParameterizedTest(name = "second transaction on node {0}")
    @ValueSource(ints = {0, 1})
    void deadlockFailsOneTransactionAndTheOtherCommits(int secondNodeId) {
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
    void cycleThroughAnImplicitLockIsDetected() {
        Transaction first = executeOn(0, incrementRow(1));
        Transaction second = executeOn(0, transaction -> writeRow(transaction, 2, 0));
        cluster.startStatement(first, incrementRow(2));
        cluster.getScheduler().runUntilIdle();

        assertThat(cluster.awaitFailure(cluster.startStatement(second, incrementRow(1))))
                .isEqualTo(Reason.DEADLOCK);
    }

    @Test
    void nowaitFailsOnALockOfAnyNode() {
        Consumer<Transaction> lockNowait =
                transaction -> transaction.lockRow(createKey(1), LockMode.EXCLUSIVE, LockWaitPolicy.NOWAIT);
        executeOn(0, lockRow(1, LockMode.EXCLUSIVE));

        for (int nodeId : List.of(0, 1)) {
            Transaction other = cluster.beginTransaction(nodeId, IsolationLevel.SERIALIZABLE);
            assertThat(cluster.awaitFailure(cluster.startStatement(other, lockNowait)))
                    .isEqualTo(Reason.LOCK_NOT_AVAILABLE);
            cluster.executeStatement(other, incrementRow(2));
            assertCommits(other);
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
    void skipLockedReadsBehindManyLockedRowsAllFindARow() {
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
        cluster.getScheduler().runUntilIdle();
        assertThat(reads).allMatch(CompletableFuture::isDone);
        assertThat(lockedIds).hasSize(20).doesNotHaveDuplicates().allMatch(id -> id > 600);
    }

    @Test
    void contendedKeyQueuesAcrossNodesAndIsReportedAsHot() {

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
    void sharedLocksExcludeOnlyWritersAndCanBeUpgradedPastThem() {
        Transaction first = executeOn(0, lockRow(1, LockMode.SHARED));
        Transaction second = executeOn(1, lockRow(1, LockMode.SHARED));
        CompletableFuture<Void> writer = startIncrement(2);
        cluster.getScheduler().runUntilIdle();
        assertCommits(second);
        cluster.executeStatement(first, incrementRow(1));
        assertThat(writer).isNotDone();

        assertCommits(first);

        assertThat(writer).isCompleted();
        assertThat(cluster.readValue(0, 1)).isEqualTo(12);
    }

    @Test
    void lockOutlastsTimeHandoversAndRestartsOfOtherNodes() {
        Transaction holder = executeOn(1, incrementRow(1));
        cluster.awaitSuccess(cluster.getNode(2).getCore().flushStore());
        cluster.restartNode(2);
        CompletableFuture<Void> commit = startIncrement(2);
        for (int sequencerId : List.of(1, 2, 0)) {
            cluster.advanceTime(Duration.ofSeconds(10));
            cluster.changeSequencer(sequencerId);
        }
        assertThat(commit).isNotDone();

        assertCommits(holder);

        assertThat(commit).isCompleted();
        assertThat(cluster.readValue(0, 1)).isEqualTo(12);
        cluster.assertReplicasAreIdentical();
    }

    @ParameterizedTest
    @EnumSource(names = {"WRITE", "AUTOCOMMIT"})
    void writeWaitsForTheHolderOfAnotherNode(StatementKind kind) {
        Transaction holder = executeOn(0, incrementRow(1));
        Transaction writer = cluster.getNode(1).createTransaction(IsolationLevel.SERIALIZABLE);
        writer.getStatementControl().updateLockPolicy(policy -> policy.withKind(kind));
        CompletableFuture<Void> write = cluster.startStatement(writer, transaction -> writeRow(transaction, 1, 7));
        cluster.advanceTime(Duration.ofSeconds(1));
        assertThat(write).isNotDone();

        assertCommits(holder);

        assertThat(write).isCompleted();
        assertCommits(writer);
        assertThat(cluster.readValue(0, 1)).isEqualTo(7);
    }

    @ParameterizedTest(name = "follows a lock: {0}")
    @ValueSource(booleans = {false, true})
    void insertThatClaimsAKeyExcludesTheSameInsertOnAnotherNode(boolean followsLock) {
        List<Transaction> claimants = new ArrayList<>();
        List<Boolean> results = new ArrayList<>();
        List<CompletableFuture<Void>> inserts = new ArrayList<>();
        for (int nodeId : List.of(0, 1)) {
            Transaction claimant = cluster.getNode(nodeId).createTransaction(IsolationLevel.SERIALIZABLE);
            if (followsLock) {
                cluster.executeStatement(claimant, lockRow(1, LockMode.SHARED));
            }
            claimant.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.WRITE));
            inserts.add(
                    cluster.startStatement(claimant, _ -> results.add(claimant.insert(createKey(9), new byte[16]))));
            claimants.add(claimant);
            cluster.getScheduler().runUntilIdle();
        }
        assertThat(inserts).extracting(CompletableFuture::isDone).containsExactly(true, false);

        assertCommits(claimants.getFirst());

        assertThat(inserts.getLast()).isCompleted();
        assertThat(results.getLast()).isFalse();
    }

    @ParameterizedTest(name = "inserts: {0}")
    @ValueSource(booleans = {false, true})
    void laterWriteExcludesOnAnotherNode(boolean inserts) {
        int id = inserts ? 9 : 2;
        Transaction writer = executeOn(0, incrementRow(1));
        writer.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.WRITE));
        cluster.executeStatement(writer, inserts ? _ -> writer.insert(createKey(id), new byte[16]) : incrementRow(id));

        Transaction other = cluster.getNode(1).createTransaction(IsolationLevel.SERIALIZABLE);
        CompletableFuture<Void> read = cluster.startStatement(other, lockRow(id, LockMode.EXCLUSIVE));
        cluster.advanceTime(Duration.ofSeconds(1));
        assertThat(read).isNotDone();

        assertCommits(writer);
        assertThat(read).isCompleted();
    }

    @Test
    void earlierWriteOfAnotherNodeCannotFailTheHolder() {
        Transaction writer = executeOn(1, transaction -> writeRow(transaction, 1, 7));
        Transaction holder = executeOn(0, incrementRow(1));

        assertConflicts(writer);
        assertCommits(holder);
    }

    @Test
    void lockedRangeKeepsOutInsertsOfOtherNodes() {
        Transaction holder = executeOn(
                0,
                transaction -> listIds(
                        transaction.scan(createKey(3), createKey(9), false, ColumnMask.ALL, LockMode.EXCLUSIVE)));
        Transaction inserter = executeOn(1, transaction -> writeRow(transaction, 9, 0));
        CompletableFuture<Void> insert = cluster.startStatement(inserter, transaction -> writeRow(transaction, 8, 0));
        cluster.getScheduler().runUntilIdle();
        assertThat(insert).isNotDone();

        cluster.executeStatement(holder, incrementRow(3));
        assertCommits(holder);

        assertThat(insert).isCompleted();
        assertCommits(inserter);
    }

    @Test
    void largeStatementLocksWhatItReadsAndSoCommitsBesideWriters() {
        for (int firstId = 0; firstId < 1500; firstId += 50) {
            insertRows(IntStream.range(firstId, firstId + 50).toArray());
        }
        Transaction copier = cluster.getNode(0).createTransaction(IsolationLevel.SERIALIZABLE);
        copier.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.AUTOCOMMIT));
        List<CompletableFuture<Void>> writes = new ArrayList<>();

        cluster.executeStatement(copier, transaction -> {
            List<Integer> ids =
                    listIds(transaction.scan(createKey(0), createKey(2000), false, ColumnMask.ALL, LockMode.PLAIN));
            writeRow(transaction, 3000, ids.size());
            writes.add(startIncrement(1));
            cluster.getScheduler().runUntilIdle();
        });

        assertThat(writes).extracting(CompletableFuture::isDone).containsExactly(true, false);
        assertCommits(copier);
        assertThat(writes).allMatch(CompletableFuture::isDone);
    }

    @Test
    void scanThatSendsOutputLocksTheRestOfItsRangeFirst() {
        Transaction holder = cluster.getNode(0).createTransaction(IsolationLevel.SERIALIZABLE);
        List<CompletableFuture<Void>> writes = new ArrayList<>();

        cluster.executeStatement(holder, transaction -> {
            try (Cursor cursor =
                    transaction.scan(createKey(0), createKey(9), true, ColumnMask.ALL, LockMode.EXCLUSIVE)) {
                cursor.next();
                transaction.getStatementControl().disableStatementRestart();
                writes.add(startIncrement(1));
                cluster.getScheduler().runUntilIdle();
            }
        });

        assertThat(writes).singleElement().matches(write -> !write.isDone());
        assertCommits(holder);
        assertThat(writes.getFirst()).isCompleted();
    }

    @Test
    void firstLockReplacesTheBarrierAndSeesEveryCommit() {
        cluster.getNode(1).getGroup().setConnected(false);
        cluster.commitOn(0, incrementRow(1));
        Transaction transaction = cluster.getNode(1).createTransaction(IsolationLevel.SERIALIZABLE);
        assertThat(transaction.getStatementControl().tryBeginLockingStatement()).isTrue();
        CompletableFuture<Void> statement = TestCluster.executeBody(transaction, incrementRow(1));

        cluster.getNode(1).getGroup().setConnected(true);
        cluster.awaitSuccess(statement);
        assertCommits(transaction);

        assertThat(cluster.getNode(1).getGroup().getBarrierCount()).isZero();
        assertThat(cluster.getNode(1).getCounter("cluster_lock_requests")).isOne();
        assertThat(cluster.readValue(0, 1)).isEqualTo(12);
    }

    @Test
    void laterStatementWithoutWritesSeesEveryCommit() {
        Transaction transaction = executeOn(1, reader -> readValue(reader, 2));
        cluster.getNode(1).getGroup().setDelivering(false);
        insertRows(9);
        List<Boolean> results = new ArrayList<>();

        CompletableFuture<Void> check = cluster.startStatement(
                transaction,
                _ -> results.add(transaction.get(createKey(9), ColumnMask.EXISTENCE, LockMode.REFERENCED) != null));
        cluster.getNode(1).getGroup().setDelivering(true);

        cluster.awaitSuccess(check);
        assertThat(results.getLast()).isTrue();
    }

    @Test
    void nodesTakeTurnsInAQueue() {
        Transaction holder = executeOn(0, incrementRow(1));
        var grantOrder = new StringBuilder();
        for (int nodeId : List.of(1, 1, 1, 1, 2, 2)) {
            Transaction buyer = cluster.getNode(nodeId).createTransaction(IsolationLevel.SERIALIZABLE);
            cluster.startStatement(buyer, incrementRow(1)).thenCompose(_ -> {
                grantOrder.append(nodeId);
                return buyer.commit();
            });
            cluster.getScheduler().runUntilIdle();
        }

        assertCommits(holder);

        assertThat(grantOrder).hasToString("121211");
    }

    @ParameterizedTest(name = "holder writes: {0}")
    @ValueSource(booleans = {false, true})
    void awaitedLockOfASilentNodeOutlastsTheBlip(boolean writes) {
        Transaction holder = executeOn(1, writes ? incrementRow(1) : lockRow(1, LockMode.EXCLUSIVE));
        List<CompletableFuture<Void>> silentWaiters = List.of(startIncrement(1), startIncrement(1));
        cluster.advanceTime(Duration.ofMillis(500));
        CompletableFuture<Void> waiter = startIncrement(2);
        cluster.getScheduler().runUntilIdle();

        cluster.getNode(1).getGroup().setConnected(false);
        CompletableFuture<Void> commit = holder.commit();
        cluster.advanceTime(Duration.ofSeconds(9));
        assertThat(waiter).isNotDone();
        cluster.getNode(1).getGroup().setConnected(true);

        cluster.awaitSuccess(commit);
        cluster.awaitSuccess(waiter);
        silentWaiters.forEach(cluster::awaitSuccess);
        assertThat(cluster.readValue(0, 1)).isEqualTo(writes ? 14 : 13);
    }

    @ParameterizedTest(name = "holder writes: {0}")
    @ValueSource(booleans = {false, true})
    void evictionTakesALockAndFailsItsHolder(boolean writes) {
        Transaction holder = executeOn(1, writes ? incrementRow(1) : lockRow(1, LockMode.EXCLUSIVE));
        CompletableFuture<Void> waiter = startIncrement(2);
        cluster.getScheduler().runUntilIdle();
        cluster.getNode(1).getGroup().setConnected(false);
        CompletableFuture<Void> commit = holder.commit();

        cluster.setInView(1, false);
        assertThat(waiter).isCompleted();
        cluster.setInView(1, true);
        cluster.getNode(1).getGroup().setConnected(true);

        assertThat(cluster.awaitFailure(commit)).isEqualTo(Reason.LOCK_LOST);
        assertThat(cluster.readValue(0, 1)).isEqualTo(11);
    }

    @Test
    void silentNodeLosesItsWaitsAndTheLocksOfItsAutocommitStatements() {
        Transaction autocommit = executeRevocableIncrement(1);
        CompletableFuture<Void> silentWaiter = startIncrement(1);
        cluster.advanceTime(Duration.ofMillis(500));
        CompletableFuture<Void> waiter = startIncrement(2);
        cluster.getScheduler().runUntilIdle();

        cluster.getNode(1).getGroup().setConnected(false);
        CompletableFuture<Void> commit = autocommit.commit();
        cluster.advanceTime(Duration.ofMillis(120));
        assertThat(waiter).isNotDone();
        cluster.advanceTime(Duration.ofMillis(50));
        assertThat(waiter).isCompleted();
        cluster.getNode(1).getGroup().setConnected(true);

        assertThat(cluster.awaitFailure(commit)).isEqualTo(Reason.CONFLICT);
        cluster.awaitSuccess(silentWaiter);
        assertThat(cluster.readValue(0, 1)).isEqualTo(12);
    }

    @Test
    void laggingNodeKeepsItsLocksAndItsGrants() {
        Transaction holder = executeOn(1, incrementRow(2));
        Transaction first = executeOn(0, incrementRow(1));
        CompletableFuture<Void> laggingBuyer = startIncrement(1);
        cluster.getScheduler().runUntilIdle();
        CompletableFuture<Void> otherBuyer = startIncrement(2);
        Transaction waiter = cluster.getNode(2).createTransaction(IsolationLevel.SERIALIZABLE);
        CompletableFuture<Void> wait = cluster.startStatement(waiter, incrementRow(2));
        cluster.advanceTime(Duration.ofMillis(500));

        cluster.getNode(1).getGroup().setDelivering(false);
        assertCommits(first);
        cluster.advanceTime(Duration.ofSeconds(2));
        assertThat(List.of(otherBuyer, wait)).noneMatch(CompletableFuture::isDone);
        cluster.getNode(1).getGroup().setDelivering(true);

        cluster.awaitSuccess(laggingBuyer);
        cluster.awaitSuccess(otherBuyer);
        assertCommits(holder);
        assertThat(cluster.readValue(0, 1)).isEqualTo(13);
    }

    @Test
    void grantThatArrivesAfterAnEvictionIsNotReported() {
        Transaction first = executeOn(0, lockRow(1, LockMode.EXCLUSIVE));
        Transaction stalled = cluster.getNode(1).createTransaction(IsolationLevel.SERIALIZABLE);
        CompletableFuture<Void> grant = cluster.startStatement(stalled, incrementRow(1));
        cluster.getScheduler().runUntilIdle();
        cluster.getNode(1).getGroup().setDelivering(false);
        assertCommits(first);
        cluster.getNode(1).getGroup().limitDeliveryToCurrentLog();
        cluster.setMessageFault(_ -> List.of());
        cluster.advanceTime(Duration.ofSeconds(10));
        cluster.setInView(1, false);
        cluster.awaitSuccess(startIncrement(2));
        cluster.setInView(1, true);

        cluster.getNode(1).getGroup().setDelivering(true);
        cluster.advanceTime(Duration.ofSeconds(1));
        assertThat(grant).isNotDone();
        cluster.getNode(1).getGroup().removeDeliveryLimit();

        cluster.awaitSuccess(grant);
        assertCommits(stalled);
        assertThat(cluster.readValue(0, 1)).isEqualTo(12);
    }

    @Test
    void nodeThatHadNoReasonToSendHeartbeatsKeepsANewLock() {
        Transaction brief = executeOn(1, incrementRow(2));
        cluster.getScheduler().runUntilIdle();
        List.of(1, 2).forEach(nodeId -> cluster.getNode(nodeId).getCore().onTick());
        assertCommits(brief);
        cluster.advanceTime(Duration.ofMillis(500));

        Transaction holder = executeRevocableIncrement(0);
        CompletableFuture<Void> waiter = startIncrement(1);
        cluster.getScheduler().runUntilIdle();
        cluster.advanceTime(Duration.ofSeconds(1));

        assertThat(waiter).isNotDone();
        assertCommits(holder);
    }

    @Test
    void nodeThatIsCutOffRevokesNothing() {
        Transaction holder = executeRevocableIncrement(0);
        CompletableFuture<Void> commit = startIncrement(1);
        cluster.advanceTime(Duration.ofMillis(500));

        cluster.getNode(1).getGroup().setConnected(false);
        cluster.advanceTime(Duration.ofSeconds(8));
        cluster.getNode(1).getGroup().setConnected(true);
        cluster.advanceTime(Duration.ofSeconds(1));

        assertCommits(holder);
        cluster.awaitSuccess(commit);
    }

    @Test
    void restartedNodeReleasesTheLocksOfItsEarlierProcess() {
        executeOn(1, incrementRow(1));
        cluster.restartNode(1);

        cluster.awaitSuccess(startIncrement(2));

        assertThat(Duration.ofNanos(cluster.getScheduler().read())).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void laterAttemptOnAnotherNodeTakesOverTheLocks() {
        Transaction original = beginAttempt(0, 0);
        cluster.executeStatement(original, incrementRow(1));
        CompletableFuture<Void> waiter = startIncrement(2);
        cluster.advanceTime(Duration.ofMillis(500));
        cluster.getNode(0).getGroup().setConnected(false);
        cluster.advanceTime(Duration.ofMillis(100));

        Transaction moved = beginAttempt(1, 1);
        cluster.awaitSuccess(moved.getLockOwnership().takeOverLocks());
        cluster.advanceTime(Duration.ofSeconds(1));
        cluster.getNode(0).getGroup().setConnected(true);

        assertThat(cluster.awaitFailure(original.commit())).isEqualTo(Reason.LOCK_LOST);
        assertThat(cluster.awaitFailure(beginAttempt(2, 1).getLockOwnership().takeOverLocks()))
                .isEqualTo(Reason.LOCK_LOST);
        cluster.executeStatement(moved, incrementRow(1));
        assertThat(waiter).isNotDone();
        assertCommits(moved);
        assertThat(waiter).isCompleted();
    }

    @Test
    void retryKeepsTheLocksAndThenLocksWhatItReads() {
        Consumer<Transaction> body = incrementRow(1).andThen(transaction -> readValue(transaction, 2));
        Transaction transaction = executeOn(0, body);
        CompletableFuture<Void> waiter = startIncrement(1);
        for (int retryCount = 0; retryCount < 2; retryCount++) {
            cluster.commitOn(2, incrementRow(2));
            transaction.setKeepsLocksAfterFailedCommit(true);
            assertConflicts(transaction);
            transaction = transaction.beginRetry();
            cluster.executeStatement(transaction, body);
        }
        Transaction writer = cluster.getNode(2).createTransaction(IsolationLevel.SERIALIZABLE);
        CompletableFuture<Void> write = cluster.startStatement(writer, incrementRow(2));
        cluster.getScheduler().runUntilIdle();
        assertThat(List.of(waiter, write)).noneMatch(CompletableFuture::isDone);

        assertCommits(transaction);

        assertThat(List.of(waiter, write)).allMatch(CompletableFuture::isDone);
    }

    @ParameterizedTest
    @EnumSource
    void movableLockAwaitsItsTakeover(MoveCause cause) {
        CompletableFuture<Void> waiter = startMove(cause);
        cluster.advanceTime(Duration.ofMillis(9800));
        assertThat(waiter).isNotDone();

        Transaction moved = beginAttempt(0, 1);
        cluster.awaitSuccess(moved.getLockOwnership().takeOverLocks());
        cluster.advanceTime(Duration.ofSeconds(5));
        cluster.executeStatement(moved, incrementRow(1));
        assertThat(waiter).isNotDone();
        assertCommits(moved);
        cluster.awaitSuccess(waiter);
    }

    @ParameterizedTest
    @EnumSource
    void movableLockEndsAfterTheEvictionTimeout(MoveCause cause) {
        CompletableFuture<Void> waiter = startMove(cause);

        cluster.advanceTime(Duration.ofMillis(10_200));

        assertThat(waiter).isCompleted();
        assertThat(cluster.awaitFailure(beginAttempt(0, 2).getLockOwnership().takeOverLocks()))
                .isEqualTo(Reason.LOCK_LOST);
    }

    @Test
    void movableLockOutlastsAnElection() {
        CompletableFuture<Void> waiter = startMove(MoveCause.ABANDONED_STREAM);

        cluster.stallLog(Duration.ofSeconds(8));
        cluster.advanceTime(Duration.ofSeconds(1));

        cluster.awaitSuccess(beginAttempt(0, 1).getLockOwnership().takeOverLocks());
        assertThat(waiter).isNotDone();
    }

    @Test
    void secondMoveDuringATakeoverKeepsTheLock() {
        CompletableFuture<Void> waiter = startMove(MoveCause.ABANDONED_STREAM);
        Transaction interrupted = beginAttempt(0, 1);
        interrupted.getLockOwnership().takeOverLocks();
        interrupted.getLockOwnership().prepareMove();
        interrupted.close();
        cluster.advanceTime(Duration.ofSeconds(1));

        cluster.awaitSuccess(beginAttempt(1, 2).getLockOwnership().takeOverLocks());
        assertThat(waiter).isNotDone();
    }

    @Test
    void requestOfAnEarlierAttemptThatFollowsTheTakeoverLeavesNoLock() {
        Transaction original = beginAttempt(1, 0);
        cluster.executeStatement(original, lockRow(2, LockMode.EXCLUSIVE));
        Transaction moved = beginAttempt(0, 1);
        CompletableFuture<Void> takeover = moved.getLockOwnership().takeOverLocks();
        cluster.startStatement(original, lockRow(1, LockMode.EXCLUSIVE));
        original.getLockOwnership().prepareMove();
        original.close();
        cluster.awaitSuccess(takeover);

        CompletableFuture<Void> repetition = cluster.startStatement(moved, lockRow(1, LockMode.EXCLUSIVE));
        cluster.advanceTime(Duration.ofMillis(100));

        assertThat(repetition).isCompleted();
    }

    @Test
    void heartbeatThatArrivesOutOfOrderRevokesNothing() {
        Transaction first = executeOn(0, incrementRow(2));
        List<byte[]> earlyMessages = new ArrayList<>();
        cluster.setMessageFault(message -> {
            earlyMessages.add(message);
            return List.of(message);
        });
        cluster.advanceTime(Duration.ofMillis(500));
        cluster.setMessageFault(List::of);
        assertCommits(first);
        Transaction holder = executeRevocableIncrement(1);
        CompletableFuture<Void> waiter = startIncrement(2);
        cluster.advanceTime(Duration.ofMillis(500));

        // A heartbeat is format 2 and a seqno, which takes one byte here.
        Predicate<byte[]> isHeartbeat = message -> message.length == 2 && message[0] == 2;
        byte[] oldHeartbeat = earlyMessages.reversed().stream()
                .filter(isHeartbeat)
                .findFirst()
                .orElseThrow();
        cluster.setMessageFault(
                message -> isHeartbeat.test(message) ? List.of(message, oldHeartbeat) : List.of(message));
        cluster.advanceTime(Duration.ofMillis(50));

        assertThat(waiter).isNotDone();
        assertCommits(holder);
    }

    /** Returns the commit of a transaction that waits for the lock of attempt 0, whose session has left node 1. */
    private CompletableFuture<Void> startMove(MoveCause cause) {
        Transaction holder = beginAttempt(1, 0);
        cluster.executeStatement(holder, lockRow(1, LockMode.EXCLUSIVE));
        CompletableFuture<Void> waiter = startIncrement(2);
        cluster.advanceTime(Duration.ofMillis(500));
        switch (cause) {
            case ABANDONED_STREAM -> {
                holder.getLockOwnership().prepareMove();
                holder.close();
            }
            case RESTART -> cluster.restartNode(1);
            case SHUTDOWN -> {
                cluster.getNode(1).crash();
                cluster.setInView(1, false);
            }
        }
        return waiter;
    }

    /** Returns an autocommit statement before its commit, whose lock a reader of its node has made explicit. */
    private Transaction executeRevocableIncrement(int nodeId) {
        Transaction autocommit = cluster.getNode(nodeId).createTransaction(IsolationLevel.SERIALIZABLE);
        autocommit.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.AUTOCOMMIT));
        cluster.executeStatement(autocommit, incrementRow(1));
        try (Transaction reader = cluster.beginTransaction(nodeId, IsolationLevel.SERIALIZABLE)) {
            cluster.startStatement(reader, lockRow(1, LockMode.EXCLUSIVE));
            cluster.getScheduler().runUntilIdle();
        }
        cluster.getScheduler().runUntilIdle();
        return autocommit;
    }

    private Transaction beginAttempt(int nodeId, int attempt) {
        Transaction transaction = cluster.getNode(nodeId).createTransaction(IsolationLevel.SERIALIZABLE);
        transaction.getLockOwnership().setLockOwner(77, attempt);
        return transaction;
    }

    private static Consumer<Transaction> lockRow(int id, LockMode mode) {
        return transaction -> transaction.get(createKey(id), FIRST_COLUMN, mode);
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
