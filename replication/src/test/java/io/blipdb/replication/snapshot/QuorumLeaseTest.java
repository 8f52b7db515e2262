package io.blipdb.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.blipdb.group.BarrierCallback;
import io.blipdb.replication.LeaseClock;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumLeaseTest {
    private static final int TICK_MILLIS = 10;

    private final Queue<BarrierCallback> requestedRounds = new ArrayDeque<>();
    private long monotonicMillis;
    private long wallMillis;
    private final Ticker monotonicClock = new Ticker() {
        @Override
        public long read() {
            return TimeUnit.MILLISECONDS.toNanos(monotonicMillis);
        }
    };
    private final QuorumLease lease = new QuorumLease(
            requestedRounds::add, new LeaseClock(monotonicClock, () -> Instant.ofEpochMilli(wallMillis)));

    @ParameterizedTest
    @CsvSource({"199, 199, true", "200, 200, false", "0, 200, false", "200, -5000, false", "199, -5000, true"})
    void leaseEndsByEitherClock(long monotonicAgeMillis, long wallAgeMillis, boolean isExpectedValid) {
        startRenewal().onQuorumReplied();

        monotonicMillis += monotonicAgeMillis;
        wallMillis += wallAgeMillis;

        assertThat(lease.isValid()).isEqualTo(isExpectedValid);
    }

    @Test
    void replyThatWasBufferedDuringAPauseGivesNoLease() {
        BarrierCallback round = startRenewal();
        wallMillis += 200;

        round.onQuorumReplied();
        round.onBarrier(0);

        assertThat(lease.isValid()).isFalse();
    }

    @Test
    void failedRoundGivesNoLease() {
        startRenewal().onNonPrimary();

        assertThat(lease.isValid()).isFalse();
    }

    @Test
    void renewalsLastTenSecondsAfterAUse() {
        assertThat(countRenewals(1000)).isZero();
        assertThat(lease.isValid()).isFalse();

        assertThat(countRenewals(10_000)).isEqualTo(200);

        assertThat(countRenewals(1000)).isZero();
    }

    private BarrierCallback startRenewal() {
        assertThat(lease.isValid()).isFalse();
        lease.renewIfDue();
        BarrierCallback round = requestedRounds.remove();
        round.onRoundStarting();
        return round;
    }

    /** Answers each round at once, as the upstream of a replica does. */
    private int countRenewals(int durationMillis) {
        int renewalCount = 0;
        for (int tickIndex = 0; tickIndex < durationMillis / TICK_MILLIS; tickIndex++) {
            lease.renewIfDue();
            for (BarrierCallback round; (round = requestedRounds.poll()) != null; renewalCount++) {
                round.onRoundStarting();
                round.onBarrier(0);
            }
            monotonicMillis += TICK_MILLIS;
            wallMillis += TICK_MILLIS;
        }
        return renewalCount;
    }
}
