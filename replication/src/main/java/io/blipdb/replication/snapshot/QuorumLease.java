package io.blipdb.replication.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.blipdb.group.BarrierCallback;
import io.blipdb.replication.LeaseClock;
import io.blipdb.replication.LeaseClock.Timestamp;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells without a wait whether a quorum has answered a barrier round that began in the last 200 ms. The start counts, because the
 * replies may have been buffered during a pause. Every round renews the lease. While it is in use and the statements start too few
 * rounds, it adds its own. Thread-safe.
 */
public final class QuorumLease {
    private static final long DURATION_NANOS = MILLISECONDS.toNanos(200);

    /** Leaves the rest of {@link #DURATION_NANOS} for the round trip. */
    private static final long RENEWAL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    /** The renewals end this long after the last call of {@link #isValid}. */
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private final Consumer<BarrierCallback> roundRequester;
    private final LeaseClock clock;
    private volatile @Nullable Timestamp answeredRoundStart;
    private volatile boolean isUsedSinceTick;

    // Only the ticks use these.
    private long renewalEndNanos;
    private long lastRenewalNanos;

    public QuorumLease(Consumer<BarrierCallback> roundRequester, LeaseClock clock) {
        this.roundRequester = roundRequester;
        this.clock = clock;
        renewalEndNanos = clock.monotonicClock().read();
        lastRenewalNanos = renewalEndNanos - RENEWAL_INTERVAL_NANOS;
    }

    /** Requests a round for {@code callback}, whose answer renews the lease. */
    public void requestRound(BarrierCallback callback) {
        roundRequester.accept(new Round(callback));
    }

    public boolean isValid() {
        // Every event loop calls this, so most calls must not write.
        if (!isUsedSinceTick) {
            isUsedSinceTick = true;
        }
        return isYoungerThan(DURATION_NANOS);
    }

    /** Runs on one thread at a time, while the node is primary. */
    public void renewIfDue() {
        long nowNanos = clock.monotonicClock().read();
        if (isUsedSinceTick) {
            isUsedSinceTick = false;
            renewalEndNanos = nowNanos + IDLE_TIMEOUT_NANOS;
        }
        if (nowNanos - renewalEndNanos < 0
                && nowNanos - lastRenewalNanos >= RENEWAL_INTERVAL_NANOS
                && !isYoungerThan(RENEWAL_INTERVAL_NANOS)) {
            lastRenewalNanos = nowNanos;
            roundRequester.accept(new Round(null));
        }
    }

    private boolean isYoungerThan(long ageNanos) {
        Timestamp start = answeredRoundStart;
        return start != null && clock.measureAgeNanos(start) < ageNanos;
    }

    /** The group's thread calls it. Rounds are answered in the order of their starts. */
    private final class Round implements BarrierCallback {
        private final @Nullable BarrierCallback delegate;
        private @Nullable Timestamp unansweredStart;

        Round(@Nullable BarrierCallback delegate) {
            this.delegate = delegate;
        }

        @Override
        public void onRoundStarting() {
            unansweredStart = clock.readTimestamp();
            if (delegate != null) {
                delegate.onRoundStarting();
            }
        }

        @Override
        public void onQuorumReplied() {
            recordAnswer();
            if (delegate != null) {
                delegate.onQuorumReplied();
            }
        }

        @Override
        public void onBarrier(long seqno) {
            // A replica gets no earlier report.
            recordAnswer();
            if (delegate != null) {
                delegate.onBarrier(seqno);
            }
        }

        @Override
        public void onNonPrimary() {
            if (delegate != null) {
                delegate.onNonPrimary();
            }
        }

        private void recordAnswer() {
            if (unansweredStart != null) {
                answeredRoundStart = unansweredStart;
                unansweredStart = null;
            }
        }
    }
}
