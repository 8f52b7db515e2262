package io.blipdb.replication.testing;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.node.ReplicaCore;
import io.blipdb.replication.node.ReplicaOptions;
import io.blipdb.replication.verification.ChecksumReport;
import io.blipdb.storage.memory.MemoryStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Three replicas on the test's thread, with a simulated clock and a window of about 100 keys. */
public final class TestCluster {
    public static final int REPLICA_COUNT = 3;

    private static final long WINDOW_CAPACITY_BYTES = 16 << 10;
    private static final long TRANSFER_BYTES_PER_SECOND = 2 << 20;
    private static final long TRANSACTION_MEMORY_BYTES = 16 << 20;
    private static final int FIRST_FILLER_ID = 1_000_000;
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

    private final Scheduler scheduler;
    private final FakeGroup.Shared shared = new FakeGroup.Shared();
    private final Map<Integer, TestNode> nodes = new TreeMap<>();
    private final Path directory;

    public TestCluster(Path directory, long seed) {
        this.directory = directory;
        this.scheduler = new Scheduler(seed);
        IntStream.range(0, REPLICA_COUNT).forEach(nodeId -> startNode(nodeId, new MemoryStore(), new Rows()));
        scheduler.runUntilIdle();
    }

    public Path getTransferDirectory(int nodeId) {
        return directory.resolve("node" + nodeId);
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public TestNode getNode(int nodeId) {
        return nodes.get(nodeId);
    }

    public long sumCounter(String name) {
        return nodes.values().stream().mapToLong(node -> node.getCounter(name)).sum();
    }

    public void startNode(int nodeId, MemoryStore store, DeltaEvaluator evaluator) {
        var options = new ReplicaOptions(
                getTransferDirectory(nodeId),
                TRANSFER_BYTES_PER_SECOND,
                TRANSACTION_MEMORY_BYTES,
                WINDOW_CAPACITY_BYTES);
        nodes.put(nodeId, new TestNode(store, new FakeGroup(shared, nodeId, scheduler), evaluator, options, scheduler));
    }

    public void restartNode(int nodeId) {
        startNode(nodeId, getNode(nodeId).crash(), new Rows());
    }

    /** Discards the whole log, so that a node that is behind needs a full copy. */
    public void truncateLog() {
        shared.firstRetainedSeqno = shared.log.size() + 1L;
    }

    /** Holds back all broadcasts for {@code duration}, as an election does. Direct messages still arrive. */
    public void stallLog(Duration duration) {
        shared.isOrdering = false;
        advanceTime(duration);
        shared.isOrdering = true;
        scheduler.runUntilIdle();
    }

    public void changeClusterVersion(int clusterVersion) {
        getNode(0).getGroup().changeClusterVersion(clusterVersion);
        scheduler.runUntilIdle();
    }

    /** Makes node 0 order a view with or without {@code nodeId}. */
    public void setInView(int nodeId, boolean isInView) {
        getNode(0).getGroup().setInView(nodeId, isInView);
        scheduler.runUntilIdle();
    }

    public void changeSequencer(int nodeId) {
        shared.sequencerId = nodeId;
    }

    /** Replaces each direct message by the copies that {@code fault} returns. */
    public void setMessageFault(Function<byte[], List<byte[]>> fault) {
        shared.messageFault = fault;
    }

    /** Returns a transaction that has taken its snapshot. */
    public Transaction beginTransaction(int nodeId, IsolationLevel level) {
        Transaction transaction = getNode(nodeId).createTransaction(level);
        awaitSuccess(transaction.getStatementControl().beginStatement());
        return transaction;
    }

    /** Starts {@code body} as one statement, which is restarted as the session would restart it. */
    public CompletableFuture<Void> startStatement(Transaction transaction, Consumer<Transaction> body) {
        return transaction.getStatementControl().beginStatement().thenCompose(_ -> executeBody(transaction, body));
    }

    public void executeStatement(Transaction transaction, Consumer<Transaction> body) {
        awaitSuccess(startStatement(transaction, body));
    }

    /** Commits {@code body} as a SERIALIZABLE transaction, and lets every connected node apply it. */
    public void commitOn(int nodeId, Consumer<Transaction> body) {
        Transaction transaction = getNode(nodeId).createTransaction(IsolationLevel.SERIALIZABLE);
        executeStatement(transaction, body);
        awaitSuccess(transaction.commit());
        scheduler.runUntilIdle();
    }

    public Long readValue(int nodeId, int id) {
        try (Transaction transaction = beginTransaction(nodeId, IsolationLevel.SERIALIZABLE)) {
            return Rows.readValue(transaction, id);
        }
    }

    /** Commits unrelated rows of the default table until everything earlier has left the window. */
    public void overflowWindow(int nodeId) {
        IntStream.range(0, 200)
                .forEach(index -> commitOn(nodeId, filler -> Rows.writeRow(filler, FIRST_FILLER_ID + index, 0)));
    }

    public void awaitSuccess(CompletableFuture<?> future) {
        waitUntil(future::isDone);
        BlockingTransactions.awaitCompletion(future);
    }

    /** Returns why {@code future} failed, or null if it succeeded. */
    public TransactionException.Reason awaitFailure(CompletableFuture<?> future) {
        try {
            awaitSuccess(future);
            return null;
        } catch (TransactionException failure) {
            return failure.getReason();
        }
    }

    public void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = scheduler.read() + WAIT_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (!scheduler.runNextTask()) {
                checkState(
                        scheduler.read() < deadlineNanos,
                        "Timed out; node failures: %s",
                        nodes.values().stream().map(TestNode::getFailure).toList());
                tickNodes();
            }
        }
    }

    public void advanceTime(Duration duration) {
        long endNanos = scheduler.read() + duration.toNanos();
        waitUntil(() -> scheduler.read() >= endNanos);
        scheduler.runUntilIdle();
    }

    public void tickNodes() {
        scheduler.advanceClock(ReplicaCore.TICK_INTERVAL);
        nodes.values().stream()
                .filter(TestNode::isRunning)
                .forEach(node -> node.getCore().onTick());
    }

    public void assertReplicasAreIdentical() {
        CompletableFuture<ChecksumReport> report = getNode(0).getCore().requestChecksums();
        awaitSuccess(report);
        Collection<String> checksums = report.join().checksumsByMemberId().values();
        assertThat(checksums).hasSize(REPLICA_COUNT);
        assertThat(Set.copyOf(checksums)).hasSize(1);
        advanceTime(Duration.ofSeconds(2));
        assertThat(nodes.values()).extracting(TestNode::getFailure).containsOnlyNulls();
    }

    /** Executes and confirms a statement that has begun. */
    public static CompletableFuture<Void> executeBody(Transaction transaction, Consumer<Transaction> body) {
        Savepoint savepoint = transaction.createSavepoint();
        return CompletableFuture.completedFuture(transaction)
                .thenAccept(body)
                .thenCompose(_ -> transaction.getStatementControl().acquireLocksAndValidate())
                .exceptionallyCompose(failure -> {
                    transaction.rollbackTo(savepoint);
                    if (!(failure.getCause() instanceof RestartStatementException restart)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    return restart.getReadyFuture().thenCompose(_ -> {
                        transaction.getStatementControl().restartStatement();
                        return executeBody(transaction, body);
                    });
                });
    }
}
