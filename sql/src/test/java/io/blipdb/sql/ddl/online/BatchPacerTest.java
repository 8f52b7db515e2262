package io.blipdb.sql.ddl.online;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BatchPacerTest {
    private static final Duration EXECUTION_TIME = Duration.ofMillis(2);
    private static final int FRAGMENTS_PER_BATCH = 3;

    private long nowNanos;
    private final FakeLoadProbe probe = new FakeLoadProbe();
    private final BatchPacer pacer = new BatchPacer(probe, new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });
    private Duration waitTime = Duration.ofMillis(5);
    private int statementsPerBatch;
    private int remoteWritesPerBatch;

    @Test
    void withoutClientsBatchesAreLargeAndNeverPauseEvenOnABusyMachine() {
        probe.cpuLoad = 1;
        assertThat(executeBatches(500)).isZero();
        assertThat(pacer.getMaxRowCount()).isEqualTo(BatchPacer.IDLE_ROW_COUNT);
    }

    @Test
    void clientsOfAnotherNodeMakeBatchesSmall() {
        remoteWritesPerBatch = 1;
        assertThat(executeBatches(500)).isZero();
        assertThat(pacer.getMaxRowCount()).isEqualTo(BatchPacer.BUSY_ROW_COUNT);
    }

    @Test
    void changeYieldsWhileClientsLackCpuAndRecoversAfterwards() {
        statementsPerBatch = 10;
        probe.cpuLoad = 0.95;
        assertThat(executeBatches(100)).isGreaterThan(Duration.ofMillis(100));
        probe.cpuLoad = 0.5;
        assertThat(executeBatches(1000)).isZero();
    }

    @Test
    void changeYieldsWhenCommitLatencyRisesButStaysAheadOfATakeover() {
        statementsPerBatch = 10;
        executeBatches(10);
        waitTime = Duration.ofMillis(300);
        assertThat(executeBatches(10)).isEqualTo(Duration.ofMillis(500));
    }

    @Test
    void constantlyLongRoundTripIsNoOverload() {
        statementsPerBatch = 10;
        waitTime = Duration.ofMillis(80);
        assertThat(executeBatches(100)).isZero();
    }

    @Test
    void changeYieldsToALaggingMemberEvenWithoutClients() {
        probe.applyLagSeqnoCount = 300;
        assertThat(executeBatches(100)).isGreaterThan(Duration.ofMillis(100));
        assertThat(pacer.getMaxRowCount()).isEqualTo(BatchPacer.BUSY_ROW_COUNT);
    }

    /** Returns the pause after the last batch. */
    @CanIgnoreReturnValue
    private Duration executeBatches(int batchCount) {
        long elapsedNanos = EXECUTION_TIME.plus(waitTime).toNanos();
        long pauseNanos = 0;
        for (int index = 0; index < batchCount; index++) {
            nowNanos += pauseNanos + elapsedNanos;
            probe.statementCount += statementsPerBatch;
            probe.writesetCount += 1 + remoteWritesPerBatch;
            probe.appliedSeqno += FRAGMENTS_PER_BATCH + remoteWritesPerBatch;
            pauseNanos = pacer.recordBatch(elapsedNanos, waitTime.toNanos());
        }
        return Duration.ofNanos(pauseNanos);
    }
}
