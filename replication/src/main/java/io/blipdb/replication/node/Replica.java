package io.blipdb.replication.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.group.Group;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.verification.ChecksumReport;
import io.blipdb.storage.Store;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replication layer of one running node: a {@link ReplicaCore} with its threads and its store. */
public final class Replica implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
    private static final long FINAL_FLUSH_TIMEOUT_SECONDS = 10;

    private final ReplicaThreads threads = new ReplicaThreads();

    /** Fails when the core stops, which ends the waits for tasks that will then never run. */
    private final CompletableFuture<Object> stopSignal = new CompletableFuture<>();

    private final Store store;
    private final ReplicaCore core;

    private Replica(
            Store store,
            Group group,
            DeltaEvaluator evaluator,
            ReplicaOptions options,
            Consumer<Throwable> failureHandler) {
        this.store = store;
        this.core = new ReplicaCore(store, group, evaluator, options, threads.createEnvironment(failure -> {
            stopSignal.completeExceptionally(failure);
            failureHandler.accept(failure);
        }));
    }

    /**
     * Takes ownership of {@code store}, and starts {@code group} at its position.
     *
     * @param failureHandler is told, on any thread, why the replica has stopped serving; it must not block
     */
    public static Replica start(
            Store store,
            Group group,
            DeltaEvaluator evaluator,
            ReplicaOptions options,
            Consumer<Throwable> failureHandler) {
        var replica = new Replica(store, group, evaluator, options, failureHandler);
        replica.core.start();
        replica.threads.scheduleTicks(replica.core::onTick);
        return replica;
    }

    /** Returns the executor of the thread that certifies every delivery. */
    public Executor getApplyThread() {
        return threads.getApplyThread();
    }

    public TransactionManager getTransactionManager() {
        return core.getTransactionManager();
    }

    public PeerMessenger getTrafficMessenger() {
        return core.getTrafficMessenger();
    }

    public PeerMessenger getArchiveMessenger() {
        return core.getArchiveMessenger();
    }

    /** Makes writes and deletions of rows fail with {@code message}, as on a full disk, until it is null again. */
    public void setWriteRefusal(@Nullable String message) {
        core.getResources().setWriteRefusal(message);
    }

    /** Like {@link #setWriteRefusal}, for new locks. */
    public void setLockRefusal(@Nullable String message) {
        core.getLocks().setRefusal(message);
    }

    public ChannelService getChannels() {
        return core.getChannels();
    }

    /** Returns the microseconds from request to verdict of the local commits since the last call. */
    public Histogram pollCommitLatencies() {
        return core.getCounters().pollCommitLatencies();
    }

    /**
     * Creates {@code directory} with a consistent copy of every commit acknowledged before this call, while the node
     * keeps serving, and returns its seqno. {@code RocksStore.restoreCheckpoint} reads it.
     */
    public long createBackup(Path directory) {
        checkArgument(!Files.exists(directory), "The backup directory %s already exists", directory);
        getTransactionManager().awaitAcknowledgedCommits();
        awaitResult(core.flushStore());
        return store.createCheckpoint(directory).seqno();
    }

    /** Blocks until every member of the view has computed the checksum of its data at one seqno, or is silent. */
    public ChecksumReport verifyChecksums() {
        return awaitResult(core.requestChecksums());
    }

    /** Flushes the store, so that the next start replays little, and fails the requests that still wait. */
    @Override
    public void close() {
        try {
            if (!core.isStopped()) {
                awaitResult(core.flushStore().orTimeout(FINAL_FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS));
            }
        } catch (RuntimeException failure) {
            LOGGER.warn("The final flush failed, so the next start replays the log: {}", failure.toString());
        }
        core.stop();
        stopSignal.completeExceptionally(AppliedState.createNotPrimaryException());
        if (threads.shutDown(core::onTick)) {
            core.releaseSnapshot();
            store.close();
        } else {
            LOGGER.warn("The store is left open, because a thread is still blocked on the disk");
        }
    }

    @CanIgnoreReturnValue
    private <T> T awaitResult(CompletableFuture<T> future) {
        BlockingTransactions.awaitCompletion(CompletableFuture.anyOf(future, stopSignal));
        return future.join();
    }
}
