package io.blipdb.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpScheduleTest {
    private final List<LongSupplier> runningWarmUps = new ArrayList<>();
    private final AtomicBoolean isReady = new AtomicBoolean();
    private final AtomicLong activityCount = new AtomicLong();

    @Test
    void nodeWithSpareCoresWarmsUpUntilItIsFirstReady() {
        WarmUpSchedule schedule = createSchedule(4);
        assertThat(isPaused()).isFalse();

        schedule.onNodeStarted(isReady::get, activityCount::incrementAndGet);
        assertThat(isPaused()).isFalse();

        isReady.set(true);
        assertThat(isPaused()).isTrue();

        isReady.set(false);
        assertThat(isPaused()).isTrue();
    }

    @Test
    void smallNodeDoesNotWarmUpDuringItsRecovery() {
        WarmUpSchedule schedule = createSchedule(3);
        assertThat(runningWarmUps).isEmpty();

        schedule.onNodeStarted(isReady::get, activityCount::incrementAndGet);
        assertThat(isPaused()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void closingStopsTheWarmUp(int coreCount) throws IOException {
        try (WarmUpSchedule schedule = createSchedule(coreCount)) {
            schedule.onNodeStarted(isReady::get, activityCount::get);
            assertThat(runningWarmUps).hasSize(1);
        }
        assertThat(runningWarmUps).isEmpty();
    }

    private WarmUpSchedule createSchedule(int coreCount) {
        return new WarmUpSchedule(coreCount, count -> {
            runningWarmUps.add(count);
            return () -> runningWarmUps.remove(count);
        });
    }

    private boolean isPaused() {
        assertThat(runningWarmUps).hasSize(1);
        LongSupplier count = runningWarmUps.getFirst();
        long previousCount = count.getAsLong();
        return count.getAsLong() != previousCount;
    }
}
