package io.blipdb.router.core;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollIntervalTest {
    private final PollInterval interval = new PollInterval();
    private long nowNanos;
    private long requestCount;

    @ParameterizedTest
    @CsvSource({"60000, 1, 0", "60000, 12, 0", "14000, 20, 1000", "14000, 100, 2000"})
    void intervalFollowsTheLatencyAboveThatOfAnIdleCluster(
            int requestsPerSecond, int latencyMillis, int expectedMicros) {
        runOneSecond(requestsPerSecond, latencyMillis);

        assertThat(interval.getIntervalNanos()).isEqualTo(MICROSECONDS.toNanos(expectedMicros));
    }

    @Test
    void poolOfAHundredConnectionsIsNotPacedAtAnyLatency() {
        for (int latencyMillis = 1; latencyMillis <= 100; latencyMillis++) {
            runOneSecond(100 * 1000 / latencyMillis, latencyMillis);

            assertThat(interval.getIntervalNanos())
                    .as("at %s ms", latencyMillis)
                    .isZero();
        }
    }

    @Test
    void pacingEndsWithTheLoad() {
        runOneSecond(14_000, 40);
        assertThat(interval.getIntervalNanos()).isPositive();

        runOneSecond(200, 40);
        assertThat(interval.getIntervalNanos()).isZero();
    }

    private void runOneSecond(int requestsPerSecond, int latencyMillis) {
        for (int tick = 0; tick < 200; tick++) {
            nowNanos += MILLISECONDS.toNanos(5);
            requestCount += requestsPerSecond / 200;
            interval.updateInterval(nowNanos, requestCount, MILLISECONDS.toNanos(latencyMillis));
        }
    }
}
