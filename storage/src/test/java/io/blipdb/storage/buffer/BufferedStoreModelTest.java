package io.blipdb.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.PreparedWrite;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.ValuePrefixes;
import io.blipdb.storage.memory.MemoryStore;
import io.blipdb.storage.rocks.RocksSettings;
import io.blipdb.storage.rocks.RocksStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares every read with the memory store, while other threads write, flush, drain and evict. */
class BufferedStoreModelTest {
    private static final int THREAD_COUNT = 4;
    private static final int STEP_COUNT = Integer.getInteger("blipdb.storeModelSteps", 1200);
    private static final int MAX_SNAPSHOT_COUNT = 6;

    private record SnapshotPair(StoreSnapshot actual, StoreSnapshot expected) {}

    @TempDir
    Path directory;

    private final Store model = new MemoryStore();
    private final LongAdder derivedCountTotal = new LongAdder();
    private long seqno;
    private int keyCount;
    private int flushInterval;
    private boolean hasPurges;
    private boolean hasPreparedWrites;

    @ParameterizedTest(name = "{0} keys, {1} bytes of heap, a flush every {2} writes, on disk: {3}")
    @CsvSource({
        "60, 10000000, 10, false",
        "3000, 10000000, 20, false",
        "3000, 200000, 100, false",
        "40000, 10000000, 1500, false",
        "3000, 10000000, 100, true"
    })
    void everySnapshotAgreesWithTheModel(int keyCount, long heapBytes, int flushInterval, boolean onDisk)
            throws Exception {
        this.keyCount = keyCount;
        this.flushInterval = flushInterval;
        Store backingStore = onDisk ? RocksStore.open(directory, new RocksSettings(16 << 20, 2)) : new MemoryStore();
        try (Store store = new BufferedStore(backingStore, heapBytes);
                ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<Callable<Object>> clients = IntStream.range(0, THREAD_COUNT)
                    .mapToObj(seed -> Executors.callable(() -> runClient(store, new Random(seed))))
                    .toList();
            for (Future<Object> result : executor.invokeAll(clients)) {
                result.get();
            }
            assertThat(derivedCountTotal.sum()).isPositive();
        }
    }

    /** Long runs of deleted keys become {@link KeyGaps}, which concurrent puts split. */
    @Test
    void scansAcrossPurgesAgreeWithTheModel() throws Exception {
        hasPurges = true;
        everySnapshotAgreesWithTheModel(3000, 10_000_000, 150, /* onDisk= */ false);
    }

    /** A prepared write replaces the newest buffer, while readers record gaps and drains replace or evict pages. */
    @ParameterizedTest(name = "{0} bytes of heap, on disk: {1}")
    @CsvSource({"100000, false", "10000000, true"})
    void scansAcrossPurgesAndPreparedWritesAgreeWithTheModel(long heapBytes, boolean onDisk) throws Exception {
        hasPurges = true;
        hasPreparedWrites = true;
        everySnapshotAgreesWithTheModel(3000, heapBytes, 150, onDisk);
    }

    private void runClient(Store store, Random random) {
        List<SnapshotPair> snapshots = new ArrayList<>();
        for (int step = 0; step < STEP_COUNT; step++) {
            snapshots.add(writeBatch(store, random));
            compareReads(snapshots.getLast(), random);
            compareReads(snapshots.get(random.nextInt(snapshots.size())), random);
            compareCounts(random.nextBoolean() ? snapshots.getLast() : snapshots.getFirst(), random.nextInt(2));
            if (snapshots.size() == MAX_SNAPSHOT_COUNT) {
                // The first two snapshots usually stay open across several flushes.
                int index = random.nextInt(random.nextInt(30) == 0 ? 0 : 2, MAX_SNAPSHOT_COUNT);
                snapshots.remove(index).actual().close();
            }
        }
        for (SnapshotPair pair : snapshots) {
            compareScans(pair, new byte[0], createKey(keyCount), random.nextBoolean(), false);
            pair.actual().close();
        }
    }

    private synchronized SnapshotPair writeBatch(Store store, Random random) {
        List<Mutation> batch = hasPurges && random.nextInt(4) == 0
                ? createPurge(random)
                : Stream.generate(() -> createMutation(random))
                        .limit(random.nextInt(30))
                        .toList();
        if (hasPreparedWrites && random.nextInt(flushInterval) == 0) {
            PreparedWrite write = ((BufferedStore) store).prepareWrite();
            write.addMutations(batch);
            store.flush(new RecoveryPoint(++seqno, new byte[1]));
            write.apply();
        } else {
            store.write(batch);
        }
        model.write(batch);
        var pair = new SnapshotPair(store.createSnapshot(), model.createSnapshot());
        if (random.nextInt(flushInterval) == 0) {
            store.flush(new RecoveryPoint(++seqno, new byte[1]));
        }
        return pair;
    }

    private void compareReads(SnapshotPair pair, Random random) {
        for (int round = 0; round < 4; round++) {
            int id = random.nextInt(keyCount);
            byte[] key = createKey(id);
            byte[] end = createKey(Math.max(0, id + random.nextInt(-2, random.nextInt(10) == 0 ? 400 : 30)));
            boolean cacheOnly = random.nextBoolean();
            try {
                assertThat(pair.actual().get(key, cacheOnly))
                        .isEqualTo(pair.expected().get(key, false));
                compareScans(pair, key, end, random.nextInt(3) == 0, cacheOnly);
            } catch (CacheMissException miss) {
                assertThat(cacheOnly).isTrue();
            }
        }
    }

    private void compareCounts(SnapshotPair pair, int firstId) {
        byte[] from = createKey(firstId);
        byte[] to = createKey(60 + keyCount / 50);
        try (StoreCursor actual = pair.actual().scan(from, to, false, false);
                StoreCursor expected = pair.expected().scan(from, to, false, false)) {
            OptionalLong derivedCount = actual.findEntryCount();
            derivedCountTotal.add(derivedCount.isPresent() ? 1 : 0);
            long remainingCount = derivedCount.orElse(0);
            while (derivedCount.isEmpty() && actual.next()) {
                remainingCount += 1 + actual.skipEntries(null, 20);
            }
            while (expected.next()) {
                remainingCount--;
            }
            assertThat(remainingCount).isZero();
        }
    }

    private static void compareScans(SnapshotPair pair, byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
        compareScan(pair, from, to, reverse, cacheOnly, /* skipsEntries= */ false);
        compareScan(pair, from, to, reverse, cacheOnly, /* skipsEntries= */ true);
    }

    private static void compareScan(
            SnapshotPair pair, byte[] from, byte[] to, boolean reverse, boolean cacheOnly, boolean skipsEntries) {
        try (StoreCursor actual = pair.actual().scan(from, to, reverse, cacheOnly);
                StoreCursor expected = pair.expected().scan(from, to, reverse, false)) {
            while (expected.next()) {
                assertThat(actual.next()).isTrue();
                assertThat(actual.getKey()).isEqualTo(expected.getKey());
                assertThat(actual.getValuePrefix())
                        .isIn(
                                expected.getValue(),
                                Arrays.copyOf(
                                        expected.getValue(),
                                        ValuePrefixes.computePrefixLength(expected.getValue().length)));
                assertThat(actual.getValue()).isEqualTo(expected.getValue());
                if (skipsEntries) {
                    int maxCount = Math.floorMod(Arrays.hashCode(expected.getKey()), 40);
                    int skipCount = actual.skipEntries(null, maxCount);
                    assertThat(skipCount).isBetween(0, maxCount);
                    for (int index = 0; index < skipCount; index++) {
                        assertThat(expected.next()).isTrue();
                    }
                }
            }
            assertThat(actual.next()).isFalse();
        }
    }

    private List<Mutation> createPurge(Random random) {
        int firstId = random.nextInt(keyCount);
        return IntStream.range(firstId, firstId + random.nextInt(400))
                .<Mutation>mapToObj(id -> new Mutation.Delete(createKey(id)))
                .toList();
    }

    /** A few values exceed a cache page or an arena chunk. */
    private Mutation createMutation(Random random) {
        int id = random.nextInt(4) == 0 ? random.nextInt(8) : random.nextInt(keyCount);
        if (random.nextInt(1000) == 0) {
            return new Mutation.DeleteRange(createKey(id), createKey(id + random.nextInt(1, 100)));
        }
        if (random.nextInt(4) == 0) {
            return new Mutation.Delete(createKey(id));
        }
        byte[] buffer = new byte[1 + random.nextInt(random.nextInt(300) == 0 ? 90_000 : 60)];
        random.nextBytes(buffer);
        return new Mutation.Put(createKey(id), buffer, 1, buffer.length - 1);
    }

    /** Keys ascend with {@code id}. Neighbours differ only in trailing zeros, or only beyond the inline prefix. */
    private static byte[] createKey(int id) {
        byte[] group = Ints.toByteArray(id / 50 * 5_000_000);
        int member = id % 50;
        return member < 20
                ? Arrays.copyOf(group, group.length + member)
                : Bytes.concat(group, new byte[20], new byte[] {(byte) (5 * member)});
    }
}
