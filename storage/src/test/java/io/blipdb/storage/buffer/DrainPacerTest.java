package io.blipdb.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs drains on a simulated clock, on which each step and each pause takes a millisecond. */
class DrainPacerTest {
    private static final long BUFFER_BYTES = 100_000_000;
    private static final int FILL_MILLIS = 5000;

    private long nowMillis;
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

    private DrainPacer createPacer() {
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return TimeUnit.MILLISECONDS.toNanos(nowMillis);
            }
        };
        return new DrainPacer(BUFFER_BYTES, ticker, this::advanceClock);
    }

    /** Returns the elapsed milliseconds. */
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
    }
}
