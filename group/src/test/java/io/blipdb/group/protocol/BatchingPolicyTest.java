package io.blipdb.group.protocol;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.protocol.BatchingPolicy.Totals;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingPolicyTest {
    private Totals totals = new Totals(0, 0, 0, 0);
    private final BatchingPolicy policy = new BatchingPolicy(totals);

    @ParameterizedTest
    @CsvSource({
        "4000, 50000, 4, 0",
        "17000, 50000, 4, 500",
        "60000, 50000, 4, 1000",
        "60000, 50000, 8, 2000",
        "60000, 3000, 4, 0",
        "60000, 4000, 4, 250"
    })
    void intervalIsBoundedByTheRateAndByTheLatency(
            int entriesPerSecond, long latencyMicros, int peerCount, long expectedMicros) {
        runSecond(entriesPerSecond, MICROSECONDS.toNanos(latencyMicros), peerCount);

        assertThat(policy.getIntervalNanos()).isEqualTo(MICROSECONDS.toNanos(expectedMicros));
    }

    @Test
    void latencyThatPacingAddsDoesNotSustainIt() {
        runSecond(60_000, SECONDS.toNanos(1), 4);
        for (int second = 0; second < 4; second++) {
            runSecond(60_000, MICROSECONDS.toNanos(2500) + 5 * policy.getIntervalNanos() / 2, 4);
        }

        assertThat(policy.getIntervalNanos()).isZero();
    }

    private void runSecond(int entryCount, long latencyNanos, int peerCount) {
        totals = new Totals(
                totals.nanos() + SECONDS.toNanos(1),
                totals.committedSeqno() + entryCount,
                totals.deliveredCount() + entryCount,
                totals.latencySumNanos() + entryCount * latencyNanos);
        policy.updateInterval(totals, peerCount);
    }
}
