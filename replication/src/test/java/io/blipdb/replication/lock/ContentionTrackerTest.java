package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ContentionTrackerTest {
    private static final byte[] KEY = {1};

    private long nowNanos;
    private final ContentionTracker tracker = new ContentionTracker(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void counterStaysHotUntilItIsUnusedForThreeSeconds() {
        for (int conflictCount = 0; conflictCount < 4; conflictCount++) {
            assertThat(isHotAfter(0)).isFalse();
            tracker.recordConflict(KEY);
        }
        assertThat(isHotAfter(2_900)).isTrue();

        assertThat(isHotAfter(900)).isTrue();
        assertThat(tracker.isContended(KEY)).isFalse();
        assertThat(isHotAfter(2_999)).isTrue();
        assertThat(isHotAfter(3_000)).isFalse();
        assertThat(isHotAfter(0)).isFalse();
    }

    @Test
    void longKeyIsTrackedByItsPrefix() {
        byte[] longKey = new byte[3 << 20];
        for (int conflictCount = 0; conflictCount < 4; conflictCount++) {
            tracker.recordConflict(longKey);
        }

        assertThat(tracker.isContended(longKey)).isTrue();
        assertThat(tracker.getHotKeys())
                .extracting(hotKey -> hotKey.key().length)
                .containsExactly(256);
    }

    private boolean isHotAfter(long pauseMillis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(pauseMillis);
        tracker.onTick(nowNanos);
        return tracker.isHotCounter(KEY);
    }
}
