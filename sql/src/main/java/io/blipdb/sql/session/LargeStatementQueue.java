package io.blipdb.sql.session;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits statements with a large text, oldest first, while the syntax trees and plans of those before them leave room. A slot
 * bounds only the planning, after which all of them would hold their plans and wait for a slot to execute.
 *
 * <p>An admission is a lease, so a statement that waits for a client or a lock cannot stop the queue. Thread-safe.
 */
final class LargeStatementQueue {
    static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final long budgetBytes;
    private final LongSupplier clock;
    private final Executor leaseTimer;
    private final SequencedSet<Admission> waiting = new LinkedHashSet<>();
    private final SequencedSet<Admission> admitted = new LinkedHashSet<>();
    private long admittedBytes;
    private boolean isTimerStarted;

    /** {@code leaseTimer} runs each of its commands after a fraction of {@link #LEASE_NANOS}. */
    LargeStatementQueue(long budgetBytes, LongSupplier clock, Executor leaseTimer) {
        this.budgetBytes = budgetBytes;
        this.clock = clock;
        this.leaseTimer = leaseTimer;
    }

    synchronized Admission requestAdmission(long estimatedBytes) {
        var admission = new Admission(estimatedBytes);
        waiting.add(admission);
        grantAdmissions();
        return admission;
    }

    synchronized int getWaitingCount() {
        return waiting.size();
    }

    private synchronized void onLeaseTimer() {
        isTimerStarted = false;
        grantAdmissions();
    }

    private void grantAdmissions() {
        long nowNanos = clock.getAsLong();
        while (!admitted.isEmpty() && nowNanos - admitted.getFirst().grantNanos > LEASE_NANOS) {
            admittedBytes -= admitted.removeFirst().sizeBytes;
        }
        while (!waiting.isEmpty() && admittedBytes < budgetBytes) {
            Admission admission = waiting.removeFirst();
            admitted.add(admission);
            admittedBytes += admission.sizeBytes;
            admission.grantNanos = nowNanos;
            admission.grant.complete(null);
        }
        if (!waiting.isEmpty() && !isTimerStarted) {
            isTimerStarted = true;
            leaseTimer.execute(this::onLeaseTimer);
        }
    }

    final class Admission {
        private final CompletableFuture<@Nullable Void> grant = new CompletableFuture<>();
        private long sizeBytes;
        private long grantNanos;

        private Admission(long sizeBytes) {
            this.sizeBytes = sizeBytes;
        }

        CompletableFuture<@Nullable Void> getGrant() {
            return grant;
        }

        /** Replaces the estimate once the statement is planned. */
        void setSize(long newSizeBytes) {
            synchronized (LargeStatementQueue.this) {
                admittedBytes += admitted.contains(this) ? newSizeBytes - sizeBytes : 0;
                sizeBytes = newSizeBytes;
                grantAdmissions();
            }
        }

        void leaveQueue() {
            synchronized (LargeStatementQueue.this) {
                waiting.remove(this);
                admittedBytes -= admitted.remove(this) ? sizeBytes : 0;
                grantAdmissions();
            }
        }
    }
}
