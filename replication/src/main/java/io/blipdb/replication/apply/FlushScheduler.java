package io.blipdb.replication.apply;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Group;
import io.blipdb.storage.DiskSpace;
import io.blipdb.storage.Store;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Decides when the store is flushed, and tells the group how much of its log a restart no longer needs. */
final class FlushScheduler {
    /** Bounds the replay after a crash, and the log that is retained for it, at a low write rate. */
    private static final long MAX_FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Only a flush lets a deletion free its space, and the log discard its entries. */
    private static final long LOW_SPACE_FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * An interval that adds more keys than this has nothing to free. Small flushes under such a load would double the
     * work of compaction, for as long as the space is low.
     */
    private static final int MAX_LOW_SPACE_PUT_SURPLUS = 1000;

    private record Flush(DeliveryPosition position, CompletableFuture<DeliveryPosition> completion) {}

    private final Store store;
    private final Group group;
    private final Ticker ticker;
    private final Deque<Flush> runningFlushes = new ArrayDeque<>();
    private long lastFlushNanos;
    private long intervalStartNanos;
    private long intervalStartPutSurplus;
    private long repeatedFlushSeqno;

    /** The durable seqno does not show the end of a repeated flush, so each interval without a flush counts as one. */
    private boolean mayHaveRepeatedFlush;

    FlushScheduler(Store store, Group group, Ticker ticker) {
        this.store = store;
        this.group = group;
        this.ticker = ticker;
        this.lastFlushNanos = ticker.read();
        startInterval();
    }

    /** A jitter keeps the members from flushing together. It derives from the ticker, so that tests are repeatable. */
    boolean isFlushDue() {
        if (ticker.read() - intervalStartNanos > LOW_SPACE_FLUSH_INTERVAL_NANOS) {
            DiskSpace space = store.getDiskSpace();
            if (space.isFull()
                    || (space.isLow()
                            && store.getPutSurplus() - intervalStartPutSurplus <= MAX_LOW_SPACE_PUT_SURPLUS)) {
                return true;
            }
            startInterval();
        }
        long jitterNanos = new SplittableRandom(lastFlushNanos).nextLong(MAX_FLUSH_INTERVAL_NANOS / 2);
        return ticker.read() - lastFlushNanos > MAX_FLUSH_INTERVAL_NANOS - jitterNanos;
    }

    /** Returns a future that completes once {@code state} and the data before it are durable. */
    @CanIgnoreReturnValue
    CompletableFuture<DeliveryPosition> startFlush(PersistentState state) {
        lastFlushNanos = ticker.read();
        startInterval();
        DeliveryPosition position = state.position();
        Flush last = runningFlushes.peekLast();
        if (last == null && position.seqno() <= store.getDurableSeqno()) {
            repeatFlushIfSpaceIsLow(state);
            return CompletableFuture.completedFuture(position);
        }
        if (last == null || position.seqno() > last.position().seqno()) {
            store.flushLazily(state.captureRecoveryPoint());
            last = new Flush(position, new CompletableFuture<>());
            runningFlushes.add(last);
        }
        return last.completion();
    }

    private void startInterval() {
        intervalStartNanos = ticker.read();
        intervalStartPutSurplus = store.getPutSurplus();
    }

    /**
     * Deleted data that a snapshot has kept alive down to the store's last level is freed only once every snapshot is
     * strictly newer than its deletion. The store's own snapshot is that only after another flush, even if idle.
     */
    private void repeatFlushIfSpaceIsLow(PersistentState state) {
        mayHaveRepeatedFlush = store.getDiskSpace().isLow();
        if (mayHaveRepeatedFlush && state.position().seqno() > repeatedFlushSeqno) {
            repeatedFlushSeqno = state.position().seqno();
            store.flushLazily(state.captureRecoveryPoint());
        }
    }

    /** Returns whether a flush may have completed since the last call. */
    @CanIgnoreReturnValue
    boolean reportCompletedFlushes() {
        int runningCount = runningFlushes.size();
        // Read even without a running flush, since it also reports corruption that any reader has found.
        long durableSeqno = store.getDurableSeqno();
        while (!runningFlushes.isEmpty() && runningFlushes.element().position().seqno() <= durableSeqno) {
            Flush flush = runningFlushes.remove();
            group.reportDurable(flush.position());
            flush.completion().complete(flush.position());
        }
        boolean hasCompleted = mayHaveRepeatedFlush || runningFlushes.size() < runningCount;
        mayHaveRepeatedFlush = false;
        return hasCompleted;
    }
}
