package io.blipdb.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.storage.index.SearchKey;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdmissionPolicyTest {
    private static final int INDEX_ID = 66;
    private static final int PAGE_COUNT = 4;
    private static final int MAX_MISS_COUNT = 10_000;

    private final AdmissionPolicy policy = new AdmissionPolicy();
    private long lastId;

    @BeforeEach
    void loadPagesWithoutHitsUntilRefused() {
        for (int missCount = 0; isAdmitted(INDEX_ID, createDistantId()); missCount++) {
            assertThat(missCount).isLessThan(MAX_MISS_COUNT);
        }
    }

    @Test
    void uselessLoadsOfOneIndexDoNotStopAnother() {
        assertThat(isAdmitted(INDEX_ID + 1, createDistantId())).isTrue();
    }

    @Test
    void hitsLetIsolatedMissesLoadAgain() {
        for (int hit = 0; hit < AdmissionPolicy.MAX_COUNTED_HITS_PER_PAGE; hit++) {
            policy.recordHit(createKey(INDEX_ID, 0));
        }

        assertThat(isAdmitted(INDEX_ID, createDistantId())).isTrue();
    }

    @Test
    void missOfANeighborLoadsButARetryDoesNot() {
        long id = createDistantId();

        assertThat(isAdmitted(INDEX_ID, id)).isFalse();
        assertThat(isAdmitted(INDEX_ID, id)).isFalse();
        assertThat(isAdmitted(INDEX_ID, id + 1)).isTrue();
    }

    @Test
    void missesOfNeighborsAlsoStopLoadingWithoutHits() {
        boolean isAdmitted = true;
        for (int missCount = 0; isAdmitted; missCount++) {
            assertThat(missCount).isLessThan(MAX_MISS_COUNT);
            long id = createDistantId();
            isAdmitted = isAdmitted(INDEX_ID, id) || isAdmitted(INDEX_ID, id + 1);
        }
    }

    private long createDistantId() {
        lastId += 1024;
        return lastId;
    }

    /** A refused miss may still load one page, as a sample. */
    private boolean isAdmitted(int indexId, long id) {
        return policy.admitPages(createKey(indexId, id), PAGE_COUNT) == PAGE_COUNT;
    }

    private static SearchKey createKey(int indexId, long id) {
        return SearchKey.of(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(indexId)
                .putLong(id)
                .array());
    }
}
