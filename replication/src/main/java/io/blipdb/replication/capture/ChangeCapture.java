package io.blipdb.replication.capture;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.ChangeSink;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.HeapBudget;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.snapshot.SharedSnapshot;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The apply thread's side of the feed of a {@link ChangeSink}. A commit costs it one queue insertion while the sink is
 * switched on, and otherwise nothing. See {@code journal/binary-log.md}.
 */
public final class ChangeCapture implements AutoCloseable {
    private static final byte[] NO_STATE = {};

    /** The decoded keys and the row images of a round can take 20 times the weight of its commits. */
    private static final int ROUNDS_PER_BACKLOG = 64;

    private final @Nullable CaptureWorker worker;
    private final byte[] switchKey;
    private final long maxRoundBytes;
    private long roundBytes;
    private boolean isSwitchedOn;

    /** Without a {@code sink}, no method has an effect. */
    public ChangeCapture(@Nullable ChangeSink sink, DeltaEvaluator evaluator, Consumer<Throwable> failureHandler) {
        this(sink, evaluator, HeapBudget.PROCESS.getWritesetBytes() / 8, failureHandler);
    }

    ChangeCapture(
            @Nullable ChangeSink sink,
            DeltaEvaluator evaluator,
            long maxBacklogBytes,
            Consumer<Throwable> failureHandler) {
        worker = sink == null ? null : new CaptureWorker(sink, evaluator, maxBacklogBytes, failureHandler);
        maxRoundBytes = maxBacklogBytes / ROUNDS_PER_BACKLOG;
        switchKey = sink == null ? NO_STATE : sink.getSwitchKey();
    }

    /** Restarts the sink with {@code state} at the result of {@code latestSnapshot}, which holds all commits so far. */
    public void startCapture(Supplier<SharedSnapshot> latestSnapshot, byte[] state) {
        if (worker != null) {
            SharedSnapshot snapshot = latestSnapshot.get();
            roundBytes = 0;
            isSwitchedOn = snapshot.getContents().get(switchKey, false) != null;
            worker.addTask(new CaptureTask.Start(snapshot, isSwitchedOn ? latestSnapshot : null, state));
        }
    }

    /** Must precede the publication of a snapshot that does not continue the commits so far. */
    public void suspendCapture() {
        if (worker != null) {
            worker.addTask(new CaptureTask.Suspend());
        }
    }

    /**
     * Must precede the publication of the commit. Returns true if it writes the switch key; the caller then publishes
     * it and calls {@link #startCapture} without a state.
     */
    public boolean addCommit(long seqno, byte[] payload, boolean changesCatalog) {
        if (worker == null) {
            return false;
        }
        if (changesCatalog
                && Writeset.decode(payload).mutations().stream()
                        .anyMatch(mutation -> Arrays.equals(mutation.key(), switchKey))) {
            suspendCapture();
            return true;
        }
        if (isSwitchedOn) {
            var commit = new CaptureTask.Commit(seqno, payload, changesCatalog);
            roundBytes += commit.getWeightBytes();
            worker.addTask(commit);
        }
        return false;
    }

    /** Blocks while the backlog is at its limit. {@code currentSnapshot} returns one with exactly the commits so far. */
    public void awaitCapacity(Supplier<SharedSnapshot> currentSnapshot) {
        if (worker != null && roundBytes > maxRoundBytes) {
            roundBytes = 0;
            worker.addTask(new CaptureTask.RoundEnd(currentSnapshot.get()));
        }
        while (worker != null && worker.isBacklogFull()) {
            Uninterruptibles.sleepUninterruptibly(CaptureWorker.ROUND_INTERVAL);
        }
    }

    /** The result blocks until the sink's output is durable up to the commits so far, which must be published. */
    public Supplier<byte[]> captureState() {
        if (worker == null || !isSwitchedOn) {
            return () -> NO_STATE;
        }
        var state = new CompletableFuture<Supplier<byte[]>>();
        worker.addTask(new CaptureTask.Flush(state));
        return () -> state.join().get();
    }

    @Override
    public void close() {
        if (worker != null) {
            worker.close();
        }
    }
}
