package io.blipdb.sql.audit;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bounded queue of lines, and the thread that writes them in order. After an error it keeps them and retries. Thread-safe. */
final class AuditWriter implements AutoCloseable {
    static final int MAX_QUEUE_BYTES = 8 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(AuditWriter.class);
    private static final long RETRY_INTERVAL_MILLIS = 200;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    private record Entry(
            byte[] line, long queuedNanos, @Nullable CompletableFuture<Boolean> completion) {}

    private final LineSink sink;
    private final LongFunction<byte[]> gapEncoder;
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("audit-log").daemon().factory());

    /** A task is scheduled or running exactly while it is not empty. */
    private final Deque<Entry> queue = new ArrayDeque<>();

    private long queueBytes;
    private long lostCount;
    private long reportedLostCount;
    private boolean isFailing;

    /** {@code gapEncoder} returns the line that stands for a number of lost ones. */
    AuditWriter(LineSink sink, LongFunction<byte[]> gapEncoder) {
        this.sink = sink;
        this.gapEncoder = gapEncoder;
        executor.execute(sink::reserveSpace);
    }

    /** {@code completion} completes once the line is synced. It fails if that is not possible at present. */
    synchronized void appendLine(byte[] line, @Nullable CompletableFuture<Boolean> completion) {
        if (queueBytes + line.length > MAX_QUEUE_BYTES || executor.isShutdown()) {
            lostCount++;
            if (completion != null) {
                completion.completeExceptionally(createError("its queue is full"));
            }
            return;
        }
        if (queue.isEmpty()) {
            executor.execute(this::writeQueue);
        }
        addEntry(line, completion);
    }

    synchronized long getLostCount() {
        return lostCount;
    }

    /** Returns the age of the oldest line that is not written. */
    synchronized long getDelaySeconds() {
        return queue.isEmpty()
                ? 0
                : TimeUnit.NANOSECONDS.toSeconds(
                        System.nanoTime() - queue.getFirst().queuedNanos());
    }

    /** Writes the queue, unless the disk fails or stalls. */
    @Override
    public void close() {
        synchronized (this) {
            if (!executor.isShutdown()) {
                executor.execute(this::closeSink);
                executor.shutdown();
            }
        }
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(executor, CLOSE_TIMEOUT);
    }

    private void addEntry(byte[] line, @Nullable CompletableFuture<Boolean> completion) {
        queue.add(new Entry(line, System.nanoTime(), completion));
        queueBytes += line.length;
    }

    private void writeQueue() {
        for (List<Entry> batch = removeEntries(0); !batch.isEmpty(); ) {
            int writtenCount = 0;
            try {
                for (; writtenCount < batch.size(); writtenCount++) {
                    sink.appendLine(batch.get(writtenCount).line());
                }
                if (batch.stream().anyMatch(entry -> entry.completion() != null)) {
                    sink.syncLines();
                }
            } catch (IOException | RuntimeException failure) {
                handleFailure(batch, writtenCount, failure);
                return;
            }
            if (isFailing) {
                isFailing = false;
                LOG.info("The audit log {} is written again", sink);
            }
            batch.stream()
                    .map(Entry::completion)
                    .filter(Objects::nonNull)
                    .forEach(completion -> completion.complete(true));
            batch = removeEntries(writtenCount);
        }
    }

    /** Removes the first {@code writtenCount} entries, and returns the others. */
    private synchronized List<Entry> removeEntries(int writtenCount) {
        for (int index = 0; index < writtenCount; index++) {
            queueBytes -= queue.removeFirst().line().length;
        }
        if (writtenCount > 0 && lostCount > reportedLostCount) {
            addEntry(gapEncoder.apply(lostCount - reportedLostCount), null);
            reportedLostCount = lostCount;
        }
        return List.copyOf(queue);
    }

    private void handleFailure(List<Entry> batch, int writtenCount, Exception failure) {
        if (!isFailing) {
            isFailing = true;
            LOG.error(
                    "Cannot write the audit log {}, so statements that need a record fail: {}",
                    sink,
                    failure.toString());
        }
        SqlException error = createError("see the node's log");
        batch.stream()
                .map(Entry::completion)
                .filter(Objects::nonNull)
                .forEach(completion -> completion.completeExceptionally(error));
        synchronized (this) {
            if (!removeEntries(writtenCount).isEmpty() && !executor.isShutdown()) {
                var _ = executor.schedule(this::writeQueue, RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
    }

    private void closeSink() {
        try {
            sink.close();
        } catch (IOException failure) {
            LOG.error("Cannot close the audit log {}: {}", sink, failure.toString());
        }
    }

    private static SqlException createError(String reason) {
        return new SqlException(ErrorCode.ERROR_ON_WRITE, reason);
    }
}
