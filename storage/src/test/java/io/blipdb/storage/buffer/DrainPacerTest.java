package io.blipdb.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs drains on a simulated clock, on which each step and each pause takes a millisecond. */
class DrainPacerTest {
    private static final long BUFFER_BYTES = 100_000_000;
    private static final int FILL_MILLIS = 5000;

    private long nowMillis;
    private long deferralEndMillis;
    private long nextFlushMillis = -1;
    private long writeBytesPerMillisecond;
    private long nextBufferBytes;
    private DrainPacer pacer = createPacer();

    @Test
    void drainWithoutWritesEndsOnASmallShareOfACore() {
        assertThat(runSteps(800)).isBetween(9_900L, 10_000L);
    }

    @Test
    void drainOfAKnownCostTakesMostOfTheTimeInWhichTheNextBufferFills() {
        assertThat(runSteps(2000)).isGreaterThan(FILL_MILLIS);
        DrainPacer previous = pacer;
        pacer = createPacer();
        pacer.inheritCost(previous);
        writeBytesPerMillisecond = BUFFER_BYTES / FILL_MILLIS;

        assertThat(runSteps(2000)).isBetween(3_000L, 4_000L);
    }

    @Test
    void earlierWritesAllowNoBurst() {
        nextBufferBytes = BUFFER_BYTES;

        assertThat(runSteps(100)).isGreaterThan(1000);
    }

    @Test
    void drainNeverPausesWhileABacklogIsApplied() {
        writeBytesPerMillisecond = 150_000;

        assertThat(runSteps(500)).isEqualTo(500);
    }

    @Test
    void disabledPacerNeverPauses() {
        pacer.disablePacing();
        pacer.delayStartUntil(() -> false);

        assertThat(nowMillis).isZero();
        assertThat(runSteps(500)).isEqualTo(500);
    }

    @ParameterizedTest(name = "{0} bytes a millisecond")
    @CsvSource({"0, 1000", "50000, 500", "500000, 300"})
    void startWaitsForOldReadersUntilTheNextBufferIsAQuarterFull(long writeRate, long expectedMillis) {
        writeBytesPerMillisecond = writeRate;

        pacer.delayStartUntil(() -> false);

        assertThat(nowMillis).isEqualTo(expectedMillis);
    }

    @Test
    void deferredDrainWaitsAndThenRepaysItsDebtWithoutABurst() {
        writeBytesPerMillisecond = BUFFER_BYTES / FILL_MILLIS;
        deferralEndMillis = 3000;

        pacer.delayStartUntil(() -> true);

        assertThat(nowMillis).isEqualTo(deferralEndMillis);
        // Its usual share is 0.27 of a core.
        assertThat(runSteps(800)).isBetween(1100L, 1300L);
    }

    @Test
    void deferralEndsWithTheNextFlushAndTheDrainStaysPaced() {
        deferralEndMillis = Long.MAX_VALUE;
        nextFlushMillis = FILL_MILLIS;

        assertThat(runSteps(1000)).isBetween(FILL_MILLIS + 2000L, FILL_MILLIS + 2200L);
        assertThat(pacer.isPaced()).isTrue();
    }

    @Test
    void drainWithoutADebtRunsAtFullSpeedFromTheNextFlush() {
        nextFlushMillis = 1;

        assertThat(runSteps(500)).isEqualTo(500);
    }

    @Test
    void drainThatHoldsALockIsNotDeferred() {
        deferralEndMillis = 20_000;
        pacer.forbidDeferral();

        assertThat(runSteps(800)).isBetween(9_900L, 10_000L);
    }

    @Test
    void drainAfterAnUnpacedOneIsNotDeferred() {
        pacer.disablePacing();
        runSteps(800);
        DrainPacer previous = pacer;
        deferralEndMillis = 20_000;
        pacer = createPacer();

        pacer.inheritCost(previous);

        assertThat(runSteps(800)).isBetween(9_900L, 10_000L);
    }

    @Test
    void drainBehindAnOverdueOneRepaysItsLateStart() {
        deferralEndMillis = Long.MAX_VALUE;
        nextFlushMillis = FILL_MILLIS;
        runSteps(800);
        DrainPacer previous = pacer;
        deferralEndMillis = 0;
        nextBufferBytes = BUFFER_BYTES;
        pacer = createPacer();
        advanceClock();

        pacer.inheritCost(previous);

        assertThat(runSteps(800)).isBetween(1600L, 1700L);
    }

    private DrainPacer createPacer() {
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return TimeUnit.MILLISECONDS.toNanos(nowMillis);
            }
        };
        return new DrainPacer(BUFFER_BYTES, () -> nowMillis < deferralEndMillis, ticker, this::advanceClock);
    }

    /** Returns the elapsed milliseconds. */
    @CanIgnoreReturnValue
    private long runSteps(int stepCount) {
        long startMillis = nowMillis;
        for (int step = 0; step < stepCount; step++) {
            advanceClock();
            pacer.finishStep();
        }
        return nowMillis - startMillis;
    }

    private void advanceClock() {
        nowMillis++;
        nextBufferBytes += writeBytesPerMillisecond;
        pacer.setNextBufferBytes(nextBufferBytes);
        if (nowMillis == nextFlushMillis) {
            pacer.recordNextFlush();
        }
    }
}
