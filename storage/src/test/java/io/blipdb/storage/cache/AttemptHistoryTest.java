package io.blipdb.storage.cache;

import static com.google.common.primitives.Ints.toByteArray;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.index.SearchKey;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttemptHistoryTest {
    private static final int SEEK_COUNT = 1000;
    private static final SearchKey COLD_KEY = SearchKey.of(toByteArray(64));
    private static final SearchKey OTHER_KEY = SearchKey.of(toByteArray(65));

    private final AttemptHistory history = new AttemptHistory();

    @Test
    void indexWhoseSeeksFailIsOnlySampledUntilTheySucceed() {
        assertThat(countAttempts(COLD_KEY, false)).isBetween(10L, SEEK_COUNT / 4L);
        assertThat(countAttempts(OTHER_KEY, true)).isEqualTo(SEEK_COUNT);

        assertThat(countAttempts(COLD_KEY, true)).isGreaterThan(SEEK_COUNT / 2L);
    }

    @Test
    void occasionalSuccessDoesNotResumeTheAttempts() {
        int attemptCount = 0;
        for (int index = 0; index < 10 * SEEK_COUNT; index++) {
            attemptCount += trySeek(COLD_KEY, attemptCount % 8 == 0) ? 1 : 0;
        }

        assertThat(attemptCount).isLessThan(2 * SEEK_COUNT);
    }

    private long countAttempts(SearchKey key, boolean succeeds) {
        return IntStream.range(0, SEEK_COUNT)
                .filter(_ -> trySeek(key, succeeds))
                .count();
    }

    private boolean trySeek(SearchKey key, boolean succeeds) {
        try {
            history.beginAttempt(key);
        } catch (CacheMissException _) {
            return false;
        }
        if (succeeds) {
            history.recordSuccess(key);
        }
        return true;
    }
}
