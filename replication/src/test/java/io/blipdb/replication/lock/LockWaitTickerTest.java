package io.blipdb.replication.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LockWaitTickerTest {
    private static final int TICK_MILLIS = 10;

    private long nowMillis;
    private final LockWaitTicker ticker = new LockWaitTicker(
            new Ticker() {
                @Override
                public long read() {
                    return MILLISECONDS.toNanos(nowMillis);
                }
            },
            Duration.ofSeconds(10));

    @Test
    void clockStopsInEachBlip() {
        for (int blipIndex = 0; blipIndex < 3; blipIndex++) {
            assertThat(measureMillis(8000, 1)).isZero();
            assertThat(measureMillis(1100)).isEqualTo(1100);
        }
    }

    @Test
    void longImpairmentCountsAfterTheEvictionTimeoutAndHidesNoOtherBlip() {
        assertThat(measureMillis(15_000, 1)).isEqualTo(5000);

        assertThat(measureMillis(8000, 1, 2)).isZero();
    }

    @Test
    void briefRecoveriesDoNotRestartAnImpairment() {
        for (int lagIndex = 0; lagIndex < 10; lagIndex++) {
            assertThat(measureMillis(900, 1)).isZero();
            assertThat(measureMillis(100)).isEqualTo(100);
        }

        assertThat(measureMillis(900, 1)).isEqualTo(900);
    }

    @Test
    void pauseOfTheProcessCountsAsOneStepEvenBeforeTheNextTick() {
        nowMillis += 8000;
        assertThat(ticker.read()).isEqualTo(MILLISECONDS.toNanos(100));

        ticker.onTick(Set.of());
        assertThat(ticker.read()).isEqualTo(MILLISECONDS.toNanos(100));
    }

    /** Returns how far the clock advances in {@code durationMillis}. */
    private long measureMillis(int durationMillis, Integer... impairedNodeIds) {
        long startNanos = ticker.read();
        for (int tickIndex = 0; tickIndex < durationMillis / TICK_MILLIS; tickIndex++) {
            ticker.onTick(Set.of(impairedNodeIds));
            nowMillis += TICK_MILLIS;
        }
        return NANOSECONDS.toMillis(ticker.read() - startNanos);
    }
}
