package io.blipdb.storage.rocks;

import static io.blipdb.storage.rocks.BackgroundRateLimit.MIN_BYTES_PER_SECOND;
import static io.blipdb.storage.rocks.BackgroundRateLimit.computeBytesPerSecond;
import static io.blipdb.storage.rocks.RocksSettings.LEVEL0_COMPACTION_FILE_COUNT;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackgroundRateLimitTest {
    @Test
    void limitFollowsTheWriteRateAndGrowsWithTheBacklog() {
        assertThat(computeBytesPerSecond(80_000_000, SECONDS.toNanos(2), LEVEL0_COMPACTION_FILE_COUNT))
                .isEqualTo(60_000_000);
        assertThat(computeBytesPerSecond(80_000_000, SECONDS.toNanos(2), LEVEL0_COMPACTION_FILE_COUNT + 12))
                .isEqualTo(480_000_000);
    }

    @Test
    void backlogIsCompactedOnAnAlmostIdleStore() {
        assertThat(computeBytesPerSecond(100, DAYS.toNanos(1), 0)).isEqualTo(MIN_BYTES_PER_SECOND);
        assertThat(computeBytesPerSecond(100, DAYS.toNanos(1), LEVEL0_COMPACTION_FILE_COUNT + 16))
                .isEqualTo(16 * MIN_BYTES_PER_SECOND);
    }
}
