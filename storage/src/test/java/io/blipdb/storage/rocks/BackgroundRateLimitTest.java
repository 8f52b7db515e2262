package io.blipdb.storage.rocks;

import static io.blipdb.storage.rocks.RocksSettings.LEVEL0_COMPACTION_FILE_COUNT;
import static io.blipdb.storage.rocks.RocksSettings.LEVEL0_SLOWDOWN_FILE_COUNT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackgroundRateLimitTest {
    private static final BackgroundBudget BUDGET = createBudget(LEVEL0_COMPACTION_FILE_COUNT);

    private final AtomicBoolean deferralCondition = new AtomicBoolean(true);
    private BackgroundRateLimit rateLimit;

    @BeforeEach
    void startDeferral() {
        RocksLibrary.loadLibrary();
        rateLimit = new BackgroundRateLimit(deferralCondition::get);
        rateLimit.setBudget(BUDGET);
        rateLimit.setDeferred(true);
        assertThat(computeLimit()).isEqualTo(BackgroundBudget.MIN_BYTES_PER_SECOND);
    }

    @AfterEach
    void closeRateLimit() {
        rateLimit.close();
    }

    @Test
    void compactionResumesAtItsEarlierPace() {
        rateLimit.setBudget(BUDGET);
        assertThat(rateLimit.getBytesPerSecond()).isEqualTo(BackgroundBudget.MIN_BYTES_PER_SECOND);

        rateLimit.setDeferred(false);

        assertThat(computeLimit()).isEqualTo(BUDGET.bytesPerSecond());
    }

    @Test
    void backlogEndsTheDeferralBeforeWritesAreSlowed() {
        rateLimit.setBudget(createBudget(LEVEL0_SLOWDOWN_FILE_COUNT - 8));

        assertThat(computeLimit()).isGreaterThanOrEqualTo(BUDGET.bytesPerSecond());
    }

    @Test
    void failedConditionEndsTheDeferral() {
        deferralCondition.set(false);

        assertThat(computeLimit()).isEqualTo(BUDGET.bytesPerSecond());
    }

    @Test
    void expeditedFlushEndsTheDeferral() {
        rateLimit.removeLimit();

        assertThat(computeLimit()).isEqualTo(BackgroundBudget.UNLIMITED.bytesPerSecond());
    }

    private long computeLimit() {
        rateLimit.adjustLimit();
        return rateLimit.getBytesPerSecond();
    }

    private static BackgroundBudget createBudget(int backlogFileCount) {
        return BackgroundBudget.of(40_000_000, SECONDS.toNanos(2), backlogFileCount);
    }
}
