package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotLimitTest {
    private long nowNanos;
    private long eventLoopCpuNanos;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };

    @ParameterizedTest
    @CsvSource({"0, 0, 1", "1, 0, 1", "2, 0.05, 2", "2, 0.4, 1", "8, 0, 6", "8, 1, 5", "8, 2, 2", "8, 6, 1"})
    void slotCountFollowsTheLatestSample(int coreCount, double eventLoopCoreCount, int expectedSlotCount) {
        var limit = new SlotLimit(coreCount, ticker, () -> eventLoopCpuNanos);
        runEventLoops(coreCount);
        assertThat(limit.getSlotCount()).isEqualTo(1);

        runEventLoops(eventLoopCoreCount);

        assertThat(limit.getSlotCount()).isEqualTo(expectedSlotCount);
    }

    private void runEventLoops(double busyCoreCount) {
        nowNanos += SlotLimit.SAMPLE_NANOS;
        eventLoopCpuNanos += (long) (busyCoreCount * SlotLimit.SAMPLE_NANOS);
    }
}
