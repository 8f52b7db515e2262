package io.blipdb.replication.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.ChangeSink;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.Keys;
import io.blipdb.replication.snapshot.SharedSnapshot;
import io.blipdb.storage.StoreCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread of a {@link ChangeSink}. Each round takes the latest snapshot, passes on the commits since the previous
 * one, and keeps it as the source of the next round's previous values. In a backlog, the apply thread supplies earlier
 * snapshots instead, which keep the rounds short.
 */
final class CaptureWorker implements AutoCloseable {
    /** Polling batches the commits, and saves the apply thread a wake-up. */
    static final Duration ROUND_INTERVAL = Duration.ofMillis(10);

    private static final int READER_THREAD_COUNT = 8;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final Queue<CaptureTask> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicLong backlogBytes = new AtomicLong();
    private final long maxBacklogBytes;
    private final ChangeSink sink;
    private final DeltaEvaluator evaluator;
    private final ForkJoinPool readers = new ForkJoinPool(READER_THREAD_COUNT);
    private final Thread thread;
    private volatile boolean isStopped;
    private @Nullable SharedSnapshot base;
    private @Nullable Supplier<SharedSnapshot> latestSnapshot;

    CaptureWorker(ChangeSink sink, DeltaEvaluator evaluator, long maxBacklogBytes, Consumer<Throwable> failureHandler) {
        this.maxBacklogBytes = maxBacklogBytes;
        this.sink = sink;
        this.evaluator = evaluator;
        thread = Thread.ofPlatform()
                .daemon()
                .name("change-capture")
                .uncaughtExceptionHandler((_, failure) -> failureHandler.accept(failure))
                .unstarted(this::runRounds);
        thread.start();
    }

    void addTask(CaptureTask task) {
        tasks.add(task);
        if (task instanceof CaptureTask.Commit commit) {
            backlogBytes.addAndGet(commit.getWeightBytes());
        } else if (isStopped) {
            discardTasks();
        } else {
            LockSupport.unpark(thread);
        }
    }

    boolean isBacklogFull() {
        return backlogBytes.get() > maxBacklogBytes && !isStopped;
    }

    @Override
    public void close() {
        isStopped = true;
        LockSupport.unpark(thread);
        Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT);
    }

    private void runRounds() {
        try {
            while (!isStopped) {
                if (latestSnapshot != null) {
                    if (runRound(latestSnapshot.get())) {
                        LockSupport.parkNanos(ROUND_INTERVAL.toNanos());
                    }
                } else if (tasks.isEmpty()) {
                    LockSupport.park();
                } else if (tasks.poll() instanceof CaptureTask.Start start) {
                    startSink(start);
                }
            }
        } finally {
            isStopped = true;
            readers.close();
            replaceBase(null);
            discardTasks();
        }
    }

    /** Returns whether the round has reached {@code latest}, whose commits were all queued before its publication. */
    private boolean runRound(SharedSnapshot latest) {
        try (latest) {
            List<CaptureTask> round = takeRound(latest.getSeqno());
            passTasks(round);
            CaptureTask lastTask = Iterables.getLast(round, null);
            if (lastTask instanceof CaptureTask.Suspend) {
                latestSnapshot = null;
                replaceBase(null);
            } else {
                replaceBase(lastTask instanceof CaptureTask.RoundEnd end ? end.snapshot() : latest.retain());
                sink.advanceTo(requireNonNull(base).getSeqno());
            }
            for (CaptureTask.Commit commit : Iterables.filter(round, CaptureTask.Commit.class)) {
                backlogBytes.addAndGet(-commit.getWeightBytes());
            }
            return !(lastTask instanceof CaptureTask.RoundEnd);
        }
    }

    private List<CaptureTask> takeRound(long maxSeqno) {
        List<CaptureTask> round = new ArrayList<>();
        for (CaptureTask task = tasks.peek(); task != null; task = tasks.peek()) {
            if (task instanceof CaptureTask.Commit commit && commit.seqno() > maxSeqno) {
                break;
            }
            round.add(tasks.remove());
            if (task instanceof CaptureTask.Suspend || task instanceof CaptureTask.RoundEnd) {
                break;
            }
        }
        return round;
    }

    private void passTasks(List<CaptureTask> round) {
        var values = new PreviousValues(requireNonNull(base).getContents(), evaluator, sink);
        List<CaptureTask.Commit> commits =
                FluentIterable.from(round).filter(CaptureTask.Commit.class).toList();
        var readCommits = new ReadAheadQueue(values, commits, readers, maxBacklogBytes / 8);
        try {
            for (int index = 0; index < round.size(); index++) {
                if (round.get(index) instanceof CaptureTask.Commit) {
                    values.passCommit(readCommits.takeCommit(), round.subList(index + 1, round.size()));
                } else if (round.get(index) instanceof CaptureTask.Flush flush) {
                    flush.state().complete(sink.captureState());
                }
            }
        } catch (RuntimeException | Error failure) {
            round.forEach(CaptureWorker::discardTask);
            throw failure;
        }
    }

    private void startSink(CaptureTask.Start start) {
        replaceBase(start.snapshot());
        latestSnapshot = start.latestSnapshot();
        if (latestSnapshot == null) {
            replaceBase(null);
            sink.deleteOutput();
        } else {
            sink.startOutput(start.snapshot().getSeqno(), this::readKeyspace, start.state());
        }
    }

    private void readKeyspace(int keyspaceId, BiConsumer<byte[], byte[]> entryConsumer) {
        try (StoreCursor cursor = requireNonNull(base)
                .getContents()
                .scan(Keys.getKeyspaceStart(keyspaceId), Keys.getKeyspaceEnd(keyspaceId), false, false)) {
            while (cursor.next()) {
                entryConsumer.accept(cursor.getKey(), cursor.getValue());
            }
        }
    }

    private void replaceBase(@Nullable SharedSnapshot snapshot) {
        if (base != null) {
            base.close();
        }
        base = snapshot;
    }

    private void discardTasks() {
        for (CaptureTask task = tasks.poll(); task != null; task = tasks.poll()) {
            discardTask(task);
        }
    }

    private static void discardTask(CaptureTask task) {
        if (task instanceof CaptureTask.Flush flush) {
            flush.state().completeExceptionally(new IllegalStateException("The capture of changes has stopped"));
        } else if (task instanceof CaptureTask.Start start) {
            start.snapshot().close();
        } else if (task instanceof CaptureTask.RoundEnd end) {
            end.snapshot().close();
        }
    }
}
