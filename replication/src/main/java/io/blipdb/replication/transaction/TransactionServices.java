package io.blipdb.replication.transaction;

import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.chain.StatementChains;
import io.blipdb.replication.commit.Committer;
import io.blipdb.replication.commit.Validator;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.UpdatePredictor;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.resource.ClusterResources;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.ReadBarrier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The parts of a node that all its transactions share.
 *
 * @param failureHandler stops the node when a read finds the store corrupt
 */
public record TransactionServices(
        AppliedState appliedState,
        ReadBarrier barrier,
        Validator validator,
        Committer committer,
        LockManager locks,
        StatementChains chains,
        ContentionTracker contention,
        UpdatePredictor predictor,
        DeltaEvaluator deltaEvaluator,
        MemoryBudget memoryBudget,
        ClusterResources resources,
        Counters counters,

        LongSupplier transactionIds,
        Consumer<Throwable> failureHandler) {}
