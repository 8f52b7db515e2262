package io.blipdb.storage.buffer;

import static com.google.common.primitives.Ints.fromByteArray;
import static com.google.common.primitives.Ints.toByteArray;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.PreparedWrite;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.rocks.RocksSettings;
import io.blipdb.storage.rocks.RocksStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cache-only scan fails at a long run of deleted keys, so its success shows that it has not stepped over them. */
class KeyGapsTest {
    private static final int END_ID = 100_000;

    private Store store;
    private long seqno;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        store = new BufferedStore(RocksStore.open(directory, new RocksSettings(16 << 20, 2)), 64 << 20);
        putRows(0, 10_000);
        flushStore();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @ParameterizedTest(name = "reverse: {0}")
    @ValueSource(booleans = {false, true})
    void onlyTheFirstScanStepsOverAPurgeInTheMiddleOfItsRange(boolean reverse) {
        deleteRows(2, 9998);
        List<Integer> expectedIds = reverse ? List.of(9999, 9998, 1, 0) : List.of(0, 1, 9998, 9999);
        assertThatThrownBy(() -> listIds(reverse, true, 9)).isInstanceOf(CacheMissException.class);

        assertThat(listIds(reverse, false, 9)).isEqualTo(expectedIds);

        assertThat(listIds(reverse, true, 9)).isEqualTo(expectedIds);
        assertThat(listIds(!reverse, true, 9)).isEqualTo(expectedIds.reversed());
    }

    @ParameterizedTest(name = "new rows start at {0}")
    @ValueSource(ints = {2, 10_000})
    void purgeOfTheHighestKeysIsStillSkippedWhileRowsAreAppended(int firstId) {
        deleteRows(2, 10_000);
        assertThat(listIds(true, false, 9)).containsExactly(1, 0);

        for (int id = firstId; id < firstId + 50; id++) {
            putRows(id, id + 1);
            assertThat(listIds(true, true, 99))
                    .hasSize(id - firstId + 3)
                    .startsWith(id)
                    .endsWith(1, 0);
        }
    }

    @Test
    void scanThatEndsBeforeAPurgeInAnOlderLayerStillFindsIt() {
        deleteRows(2, 10_000);
        try (StoreSnapshot _ = store.createSnapshot()) {
            store.flush(new RecoveryPoint(++seqno, new byte[1]));
            putRows(20_000, 20_003);
            assertThat(listIds(true, false, 1)).containsExactly(20_002);

            assertThat(listIds(true, true, 1)).containsExactly(20_002);
            assertThat(listIds(true, false, 9)).containsExactly(20_002, 20_001, 20_000, 1, 0);
        }
    }

    @ParameterizedTest(name = "reverse: {0}")
    @ValueSource(booleans = {false, true})
    void scanContinuesBehindTombstonesInTableFiles(boolean reverse) {
        deleteRows(1000, 5000);
        deleteRows(5001, 9000);
        flushStore();

        List<Integer> ids = listIds(reverse, false, END_ID);

        assertThat(reverse ? ids.reversed() : ids)
                .isEqualTo(IntStream.range(0, 10_000)
                        .filter(id -> id < 1000 || id == 5000 || id >= 9000)
                        .boxed()
                        .toList());
    }

    @Test
    void gapOfAnEarlierSnapshotHidesNoLaterRowAndThatOfALaterOneNoEarlierRow() {
        try (StoreSnapshot beforePurge = store.createSnapshot()) {
            deleteRows(0, 10_000);
            try (StoreSnapshot afterPurge = store.createSnapshot()) {
                putRows(7000, 7001);
                assertThat(listIds(afterPurge, false, false, 9)).isEmpty();
            }
            assertThat(listIds(false, true, 9)).containsExactly(7000);
            assertThat(listIds(beforePurge, false, false, END_ID)).hasSize(10_000);
        }
    }

    @Test
    void gapOfASnapshotWhoseLaterWritesAreDrainedHidesNoneOfThem() {
        deleteRows(0, 10_000);
        try (StoreSnapshot afterPurge = store.createSnapshot()) {
            putRows(7000, 7001);
            flushStore();
            assertThat(listIds(afterPurge, false, false, 9)).isEmpty();
        }
        assertThat(listIds(false, false, 9)).containsExactly(7000);
    }

    @Test
    void preparedWriteFillsAGap() {
        deleteRows(0, 10_000);
        assertThat(listIds(false, false, 9)).isEmpty();
        PreparedWrite write = ((BufferedStore) store).prepareWrite();
        write.addMutations(List.of(new Mutation.Put(toByteArray(5), new byte[1])));
        flushStore();

        write.apply();

        assertThat(listIds(false, false, 9)).containsExactly(5);
    }

    @Test
    void headOfAQueueStaysCheapWhileRowsAreTakenAndReturned() {
        assertThat(listIds(false, false, END_ID)).hasSize(10_000);
        for (int id = 0; id < 9000; id++) {
            if (id % 50 == 49) {
                putRows(id / 2, id / 2 + 1);
                assertThat(listIds(false, true, 2)).containsExactly(id / 2, id);
                deleteRows(id / 2, id / 2 + 1);
            }
            assertThat(listIds(false, true, 1)).containsExactly(id);
            deleteRows(id, id + 1);
        }
    }

    private void putRows(int fromId, int toId) {
        store.write(IntStream.range(fromId, toId)
                .<Mutation>mapToObj(id -> new Mutation.Put(toByteArray(id), new byte[8]))
                .toList());
    }

    private void deleteRows(int fromId, int toId) {
        store.write(IntStream.range(fromId, toId)
                .<Mutation>mapToObj(id -> new Mutation.Delete(toByteArray(id)))
                .toList());
    }

    private void flushStore() {
        store.flush(new RecoveryPoint(++seqno, new byte[1]));
        store.expediteFlushes();
        while (store.getDurableSeqno() < seqno) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
    }

    private List<Integer> listIds(boolean reverse, boolean cacheOnly, int maxCount) {
        try (StoreSnapshot snapshot = store.createSnapshot()) {
            return listIds(snapshot, reverse, cacheOnly, maxCount);
        }
    }

    private static List<Integer> listIds(StoreSnapshot snapshot, boolean reverse, boolean cacheOnly, int maxCount) {
        List<Integer> ids = new ArrayList<>();
        try (StoreCursor cursor = snapshot.scan(toByteArray(0), toByteArray(END_ID), reverse, cacheOnly)) {
            while (ids.size() < maxCount && cursor.next()) {
                ids.add(fromByteArray(cursor.getKey()));
            }
        }
        return ids;
    }
}
