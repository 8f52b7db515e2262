package io.blipdb.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WriteThrottleTest {
    private static final long LIMIT_BYTES_PER_SECOND = 1_000_000;

    private long nowNanos;
    private final WriteThrottle throttle = new WriteThrottle(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void backpressureSpreadsABufferOverSeveralDrainsWithoutALongDelay() {
        long capacityBytes = 256 << 20;
        long writeBytes = 64 << 10;
        LongSummaryStatistics delayNanos = LongStream.range(0, capacityBytes / writeBytes)
                .map(index -> WriteThrottle.computeBackpressureNanos(
                        writeBytes, capacityBytes - index * writeBytes, capacityBytes))
                .summaryStatistics();

        assertThat(delayNanos.getSum()).isBetween(4_000_000_000L, 5_000_000_000L);
        assertThat(delayNanos.getMin()).isLessThan(300_000);
        assertThat(delayNanos.getMax()).isLessThan(10_000_000);
    }

    @Test
    void writerBelowTheLimitIsNotDelayed() {
        for (int writeCount = 0; writeCount < 1000; writeCount++) {
            nowNanos += Duration.ofMillis(1).toNanos();
            assertThat(throttle.computeDelayNanos(900, LIMIT_BYTES_PER_SECOND)).isZero();
        }
    }

    @Test
    void writerAboveTheLimitIsHeldToItAlsoAfterAnIdlePeriod() {
        nowNanos += Duration.ofHours(1).toNanos();
        long startNanos = nowNanos;
        for (int writeCount = 0; writeCount < 1000; writeCount++) {
            nowNanos += throttle.computeDelayNanos(10_000, LIMIT_BYTES_PER_SECOND);
        }

        assertThat(Duration.ofNanos(nowNanos - startNanos)).isEqualTo(Duration.ofMillis(9900));
    }

    @Test
    void hugeWriteIsDelayedOnceForAtMostTwoSeconds() {
        long delayNanos = throttle.computeDelayNanos(256 << 20, LIMIT_BYTES_PER_SECOND);
        nowNanos += delayNanos;

        assertThat(Duration.ofNanos(delayNanos)).isEqualTo(Duration.ofSeconds(2));
        assertThat(throttle.computeDelayNanos(0, LIMIT_BYTES_PER_SECOND)).isZero();
    }
}
