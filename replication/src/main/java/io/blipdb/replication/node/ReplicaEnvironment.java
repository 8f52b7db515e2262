package io.blipdb.replication.node;

import com.google.common.base.Ticker;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The executors, clocks and limits of a {@link ReplicaCore}. No executor may run a task on the submitting thread's
 * stack.
 *
 * @param applyExecutor serial; blocks on the store
 * @param writeExecutor serial; blocks on the store
 * @param controlExecutor serial; never blocks, so that locks and timeouts work during a disk stall
 * @param transferExecutor serial; blocks on checkpoint files
 * @param workerExecutor may be parallel; runs long validations, checksums and fsync calls
 * @param wallClock only ends leases
 * @param firstUniqueId a random start for transaction and checkpoint ids, so that they differ between process starts
 * @param failureHandler is told once why the node has stopped serving
 */
public record ReplicaEnvironment(
        Executor applyExecutor,
        Executor writeExecutor,
        Executor controlExecutor,
        Executor transferExecutor,
        Executor workerExecutor,
        Ticker ticker,
        InstantSource wallClock,
        long firstUniqueId,
        Consumer<Throwable> failureHandler) {}
