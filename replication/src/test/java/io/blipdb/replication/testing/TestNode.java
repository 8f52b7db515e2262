package io.blipdb.replication.testing;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.ReplicationStatus;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.node.ReplicaCore;
import io.blipdb.replication.node.ReplicaEnvironment;
import io.blipdb.replication.node.ReplicaOptions;
import io.blipdb.storage.memory.MemoryStore;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** One process of a {@link TestCluster}. */
public final class TestNode {
    private final MemoryStore store;
    private final FakeGroup group;
    private final ReplicaCore core;
    private final Executor eventLoop;
    private boolean running = true;
    private boolean workersPaused;
    private boolean transfersPaused;
    private Throwable failure;

    TestNode(
            MemoryStore store, FakeGroup group, DeltaEvaluator evaluator, ReplicaOptions options, Scheduler scheduler) {
        this.store = store;
        this.group = group;
        Supplier<Executor> executors = () -> scheduler.createExecutor(() -> running);
        this.eventLoop = executors.get();
        var environment = new ReplicaEnvironment(
                executors.get(),
                executors.get(),
                executors.get(),
                scheduler.createExecutor(() -> running && !transfersPaused),
                scheduler.createExecutor(() -> running && !workersPaused),
                scheduler,
                () -> Instant.EPOCH.plusNanos(scheduler.read()),
                scheduler.getRandom().nextLong(),
                cause -> failure = cause);
        this.core = new ReplicaCore(store, group, evaluator, options, environment);
        core.start();
    }

    public FakeGroup getGroup() {
        return group;
    }

    public ReplicaCore getCore() {
        return core;
    }

    public Throwable getFailure() {
        return failure;
    }

    public void setWorkersPaused(boolean workersPaused) {
        this.workersPaused = workersPaused;
    }

    public void setTransfersPaused(boolean transfersPaused) {
        this.transfersPaused = transfersPaused;
    }

    public boolean isRunning() {
        return running;
    }

    public ReplicationStatus getStatus() {
        return core.getTransactionManager().getStatus();
    }

    public long getCounter(String name) {
        return getStatus().counters().get(name);
    }

    public Transaction createTransaction(IsolationLevel level) {
        return core.getTransactionManager().begin(level, eventLoop);
    }

    /** Stops the node for good, and returns what its disk holds. */
    @CanIgnoreReturnValue
    public MemoryStore crash() {
        running = false;
        group.setConnected(false);
        return store.copyDurableState();
    }
}
