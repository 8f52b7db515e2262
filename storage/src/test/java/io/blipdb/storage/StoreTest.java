package io.blipdb.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.storage.buffer.BufferedStore;
import io.blipdb.storage.memory.MemoryStore;
import io.blipdb.storage.rocks.RocksSettings;
import io.blipdb.storage.rocks.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;

/** The production store, a buffer over RocksDB, with the memory store as its reference. */
class StoreTest {
    private static final RocksSettings SETTINGS = new RocksSettings(32 << 20, 8);
    private static final int KEY_COUNT = 3000;

    @TempDir
    Path directory;

    @Test
    void bothStoresAgreeAfterRandomBatches() {
        var random = new Random(1);
        try (Store rocks = openStore("store");
                Store memory = new MemoryStore()) {
            for (int seqno = 1; seqno <= 20; seqno++) {
                List<Mutation> batch = Stream.generate(() -> createRandomMutation(random))
                        .limit(random.nextInt(3000))
                        .toList();
                rocks.write(batch);
                memory.write(batch);
                if (seqno % 5 == 0) {
                    flushAndWait(rocks, seqno);
                }
                int fromId = random.nextInt(KEY_COUNT / 2);
                int toId = random.nextInt(KEY_COUNT);
                boolean reverse = random.nextBoolean();
                assertThat(listEntries(rocks, fromId, toId, reverse))
                        .isEqualTo(listEntries(memory, fromId, toId, reverse));
            }
        }
    }

    @Test
    void scanOfAQueueFindsItsFirstKeyInEverySnapshot() {
        var random = new Random(1);
        var liveIds = new TreeSet<>(List.of(Integer.MAX_VALUE - 1));
        List<Map.Entry<Integer, StoreSnapshot>> history = new ArrayList<>();
        try (Store store = openStore("store")) {
            store.write(IntStream.range(0, 20_000)
                    .<Mutation>mapToObj(id -> new Mutation.Delete(Ints.toByteArray(id)))
                    .toList());
            writeValue(store, liveIds.first());
            for (int step = 0; step < 3000; step++) {
                if (liveIds.size() > 1 && random.nextBoolean()) {
                    store.write(List.of(new Mutation.Delete(Ints.toByteArray(liveIds.removeFirst()))));
                } else {
                    int id = 20_000 + step - (random.nextInt(100) == 0 ? random.nextInt(1000) : 0);
                    liveIds.add(id);
                    writeValue(store, id);
                }
                history.add(Map.entry(liveIds.first(), store.createSnapshot()));
                Map.Entry<Integer, StoreSnapshot> expected = history.get(Math.max(0, step - random.nextInt(3)));
                if (step % 500 < 250) {
                    try (StoreCursor cursor =
                            expected.getValue().scan(new byte[4], Ints.toByteArray(Integer.MAX_VALUE), false, false)) {
                        assertThat(cursor.next()).isTrue();
                        assertThat(Ints.fromByteArray(cursor.getKey())).isEqualTo(expected.getKey());
                    }
                }
            }
            history.forEach(entry -> entry.getValue().close());
        }
    }

    @Test
    void reopenedStoreHoldsExactlyTheLastFlush() {
        try (Store store = openStore("store")) {
            writeValue(store, 1);
            flushAndWait(store, 7);
            writeValue(store, 2);
        }
        try (Store store = openStore("store")) {
            assertThat(store.readRecoveryPoint().seqno()).isEqualTo(7);
            assertThat(store.readRecoveryPoint().state()).isEqualTo(createState(7));
            assertThat(listEntries(store, 0, 9, false)).containsExactly("00000001=00000001");
        }
    }

    @Test
    void flushesWithAndWithoutOlderReadersBecomeDurableInOrder() {
        byte[] key = Ints.toByteArray(0);
        try (Store store = openStore("store")) {
            List<StoreSnapshot> readers = new ArrayList<>();
            for (int seqno = 1; seqno <= 8; seqno++) {
                if (seqno % 3 == 1) {
                    readers.add(store.createSnapshot());
                }
                store.write(List.of(new Mutation.Put(key, new byte[100_000 * seqno])));
                store.flush(new RecoveryPoint(seqno, createState(seqno)));
            }
            flushAndWait(store, 9);
            assertThat(readers.getFirst().get(key, false)).isNull();
            assertThat(readers.getLast().get(key, false)).hasSize(600_000);
            readers.forEach(StoreSnapshot::close);
        }
        try (Store store = openStore("store");
                StoreSnapshot snapshot = store.createSnapshot()) {
            assertThat(store.readRecoveryPoint().state()).isEqualTo(createState(9));
            assertThat(snapshot.get(key, false)).hasSize(800_000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scanThatExceedsTheBlockCacheReturnsEveryRowOnce(boolean reverse) {
        try (Store store = openStore("store")) {
            IntStream.range(0, KEY_COUNT)
                    .forEach(id -> store.write(List.of(new Mutation.Put(Ints.toByteArray(id), new byte[3 * id]))));
            flushAndWait(store, 1);
            List<Integer> ids = new ArrayList<>();
            try (StoreSnapshot snapshot = store.createSnapshot();
                    StoreCursor cursor = snapshot.scan(new byte[4], Ints.toByteArray(KEY_COUNT), reverse, false)) {
                while (cursor.next()) {
                    ids.add(cursor.getValue().length / 3);
                }
            }
            assertThat(reverse ? ids.reversed() : ids)
                    .isEqualTo(IntStream.range(0, KEY_COUNT).boxed().toList());
        }
    }

    @Test
    void cacheOnlyReadReportsAMissInsteadOfAnAbsentKey() {
        openFilledStore("store").close();
        try (Store store = RocksStore.open(directory.resolve("store"), SETTINGS);
                StoreSnapshot snapshot = store.createSnapshot()) {
            byte[] key = Ints.toByteArray(5);
            assertThatThrownBy(() -> snapshot.get(key, true)).isInstanceOf(CacheMissException.class);
            assertThat(snapshot.get(key, false)).isEqualTo(key);
            assertThat(snapshot.get(key, true)).isEqualTo(key);
            try (StoreCursor cursor = snapshot.scan(key, Ints.toByteArray(KEY_COUNT), false, true)) {
                assertThatThrownBy(() -> IntStream.range(5, KEY_COUNT)
                                .forEach(_ -> assertThat(cursor.next()).isTrue()))
                        .isInstanceOf(CacheMissException.class);
            }
        }
    }

    @Test
    void installedCheckpointIsDurableAndLeavesOpenSnapshotsReadable() {
        Path checkpoint = createCheckpoint();
        try (Store joiner = openStore("joiner")) {
            writeValue(joiner, KEY_COUNT);
            try (StoreSnapshot earlier = joiner.createSnapshot()) {
                joiner.installCheckpoint(checkpoint);
                assertThat(earlier.get(Ints.toByteArray(KEY_COUNT), false)).isNotNull();
            }
            assertThat(Directories.listEntries(directory.resolve("joiner"))).hasSize(1);
        }
        try (Store joiner = openStore("joiner")) {
            assertThat(joiner.getDurableSeqno()).isEqualTo(1);
            assertThat(listEntries(joiner, 0, KEY_COUNT + 9, false)).hasSize(KEY_COUNT);
        }
    }

    @Test
    void tableFileKeepsItsFingerprintAcrossCheckpointsButNotAcrossStores() throws IOException {
        try (Store store = openFilledStore("store");
                Store other = openFilledStore("other")) {
            CheckpointFormat format = store.getCheckpointFormat();
            store.createCheckpoint(directory.resolve("checkpoint"));

            assertThat(format.computeFingerprint(findFile(directory.resolve("checkpoint"), ".sst")))
                    .isEqualTo(format.computeFingerprint(findFile(directory.resolve("store"), ".sst")))
                    .isNotEqualTo(format.computeFingerprint(findFile(directory.resolve("other"), ".sst")));
        }
    }

    @Test
    void damagedOrMissingFileOfACheckpointFailsVerification() throws IOException {
        Path checkpoint = createCheckpoint();
        Path file = findFile(checkpoint, ".sst");
        try (Store joiner = openStore("joiner")) {
            CheckpointFormat format = joiner.getCheckpointFormat();
            format.verifyFile(file);
            damageFile(file);
            assertThatThrownBy(() -> format.verifyFile(file)).hasMessageContaining("is corrupt");
            Files.delete(file);
            assertThatThrownBy(() -> format.verifyDirectory(checkpoint)).isInstanceOf(StorageException.class);
        }
    }

    @Test
    void damagedBackupIsNotRestored() throws IOException {
        Path checkpoint = createCheckpoint();
        damageFile(findFile(checkpoint, ".sst"));

        assertThatThrownBy(() -> RocksStore.restoreCheckpoint(checkpoint, directory.resolve("restored")))
                .hasMessageContaining("is corrupt");
    }

    @Test
    void restoreNeverOverwritesAStore() {
        Path checkpoint = createCheckpoint();

        assertThatThrownBy(() -> RocksStore.restoreCheckpoint(checkpoint, directory.resolve("donor")))
                .hasMessageContaining("already holds a store");
    }

    @Test
    void storeWithABadBlockIsQuarantinedAtTheNextStart() throws IOException {
        openFilledStore("store").close();
        damageFile(findFile(directory, ".sst"));
        try (Store store = openStore("store")) {
            assertThatThrownBy(() -> listEntries(store, 0, KEY_COUNT, false)).hasMessageContaining("is corrupt");
        }
        assertStartsEmptyWithQuarantine();
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "CURRENT", "MANIFEST"})
    void storeWithAMissingFileIsQuarantined(String name) throws IOException {
        openFilledStore("store").close();
        Files.delete(findFile(directory, name));

        assertStartsEmptyWithQuarantine();
    }

    @Test
    void storeThatIsInUseIsRefusedAndNotQuarantined() {
        try (Store _ = openStore("store")) {
            assertThatThrownBy(() -> openStore("store"))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("LOCK");
        }
        assertThat(directory.resolve("store/corrupt")).doesNotExist();
    }

    @Test
    void storeOfALaterFormatVersionIsRefusedAndNotQuarantined() throws Exception {
        openFilledStore("store").close();
        try (RocksDB rocks = RocksDB.open(
                        findFile(directory, "CURRENT").resolveSibling("").toString());
                var flushOptions = new FlushOptions()) {
            byte[] headerKey = Ints.toByteArray(-1);
            rocks.put(headerKey, Ints.toByteArray(99));
            rocks.flush(flushOptions);
        }

        assertThatThrownBy(() -> openStore("store")).hasMessageContaining("has format version 99");
        assertThat(directory.resolve("store/corrupt")).doesNotExist();
    }

    private void assertStartsEmptyWithQuarantine() {
        try (Store store = openStore("store")) {
            assertThat(store.readRecoveryPoint().seqno()).isZero();
            assertThat(directory.resolve("store/corrupt")).isNotEmptyDirectory();
        }
    }

    private Path createCheckpoint() {
        try (Store donor = openFilledStore("donor")) {
            writeValue(donor, KEY_COUNT + 1);
            Path checkpoint = directory.resolve("checkpoint");
            assertThat(donor.createCheckpoint(checkpoint).seqno()).isEqualTo(1);
            return checkpoint;
        }
    }

    private Store openStore(String name) {
        return new BufferedStore(RocksStore.open(directory.resolve(name), SETTINGS), 32 << 20);
    }

    private Store openFilledStore(String name) {
        Store store = openStore(name);
        IntStream.range(0, KEY_COUNT).forEach(id -> writeValue(store, id));
        flushAndWait(store, 1);
        return store;
    }

    private static void writeValue(Store store, int id) {
        store.write(List.of(new Mutation.Put(Ints.toByteArray(id), Ints.toByteArray(id))));
    }

    private static void flushAndWait(Store store, long seqno) {
        store.flush(new RecoveryPoint(seqno, createState(seqno)));
        while (store.getDurableSeqno() < seqno) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
    }

    private static byte[] createState(long seqno) {
        byte[] state = new byte[50_000];
        new Random(seqno).nextBytes(state);
        return state;
    }

    private static Mutation createRandomMutation(Random random) {
        int id = random.nextInt(KEY_COUNT);
        byte[] key = Ints.toByteArray(id);
        if (random.nextInt(1000) == 0) {
            return new Mutation.DeleteRange(key, Ints.toByteArray(id + 200));
        }
        byte[] buffer = new byte[200];
        random.nextBytes(buffer);
        return random.nextInt(4) == 0
                ? new Mutation.Delete(key)
                : new Mutation.Put(key, buffer, 10, random.nextInt(190));
    }

    private static List<String> listEntries(Store store, int fromId, int toId, boolean reverse) {
        List<String> entries = new ArrayList<>();
        try (StoreSnapshot snapshot = store.createSnapshot();
                StoreCursor cursor = snapshot.scan(Ints.toByteArray(fromId), Ints.toByteArray(toId), reverse, false)) {
            while (cursor.next()) {
                entries.add(HexFormat.of().formatHex(cursor.getKey()) + "="
                        + HexFormat.of().formatHex(cursor.getValue()));
            }
        }
        return entries;
    }

    private static Path findFile(Path root, String namePart) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.filter(file -> file.getFileName().toString().contains(namePart))
                    .max(Path::compareTo)
                    .orElseThrow();
        }
    }

    private static void damageFile(Path file) throws IOException {
        byte[] contents = Files.readAllBytes(file);
        contents[100] ^= 1;
        Files.write(file, contents);
    }
}
