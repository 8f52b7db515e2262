package io.blipdb.sql.session;

import io.blipdb.replication.LeaseClock;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.error.PeriodicTasks;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the other members still have this node in their view, without waiting. An account statement waits for every
 * member of the view, so such a node has applied all that have returned. Thread-safe.
 *
 * <p>A quorum that answered a read barrier cannot evict the node until the eviction timeout after the barrier's start. Being
 * primary proves less, because the group's timers do not count a pause of the process.
 */
final class ViewLease implements AutoCloseable {
    private static final int RENEWALS_PER_TIMEOUT = 20;

    /** Leaves a margin for the clocks of different machines, and outlasts a blip of 8 s at the default timeout. */
    private static final int LOGIN_PERCENT_OF_TIMEOUT = 90;

    /** A statement loses only a round without the lease, so it leaves a wider margin. */
    private static final int STATEMENT_PERCENT_OF_TIMEOUT = 50;

    private final TransactionManager transactionManager;
    private final LocalCatalog catalog;
    private final LeaseClock clock;
    private final long nanosPerPercent;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("view-lease").daemon().factory());
    private final AtomicBoolean isRenewing = new AtomicBoolean();
    private volatile boolean isStarted;
    private volatile LeaseClock.@Nullable Timestamp barrierStart;

    ViewLease(TransactionManager transactionManager, LocalCatalog catalog, LeaseClock clock) {
        this.transactionManager = transactionManager;
        this.catalog = catalog;
        this.clock = clock;
        nanosPerPercent = transactionManager.getEvictionTimeout().toNanos() / 100;
    }

    /** A simulation, whose time is virtual, does not call it. Its lease lasts while the node is primary. */
    void startRenewals() {
        isStarted = true;
        long intervalNanos = transactionManager.getEvictionTimeout().toNanos() / RENEWALS_PER_TIMEOUT;
        PeriodicTasks.scheduleTask(timer, this::renewLease, 0, intervalNanos, TimeUnit.NANOSECONDS);
    }

    boolean isValid() {
        return transactionManager.isPrimary() && isYoungerThan(LOGIN_PERCENT_OF_TIMEOUT);
    }

    /** A statement checks by itself that the node is primary. */
    boolean coversStatement() {
        return isYoungerThan(STATEMENT_PERCENT_OF_TIMEOUT);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private boolean isYoungerThan(int percentOfTimeout) {
        LeaseClock.Timestamp start = barrierStart;
        return !isStarted || (start != null && clock.measureAgeNanos(start) < nanosPerPercent * percentOfTimeout);
    }

    private void renewLease() {
        if (!transactionManager.isPrimary() || !isRenewing.compareAndSet(false, true)) {
            return;
        }
        LeaseClock.Timestamp start = clock.readTimestamp();
        catalog.refresh(Runnable::run).whenComplete((_, failure) -> {
            if (failure == null) {
                barrierStart = start;
            }
            isRenewing.set(false);
        });
    }
}
