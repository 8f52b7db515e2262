package io.blipdb.storage.buffer;

import static com.google.common.primitives.Ints.toByteArray;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.memory.MemoryStore;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Readers are inside a buffer at the moment at which its drain closes it, and the next buffer reuses its memory. */
class DrainRaceTest {
    private static final int KEY_COUNT = 300;
    private static final int ROUND_COUNT = Integer.getInteger("blipdb.drainRaceRounds", 500);
    private static final int READER_COUNT = 3;

    private final Store store = new BufferedStore(new MemoryStore(), 1 << 20);
    private final AtomicBoolean isRunning = new AtomicBoolean(true);
    private int round;

    @Test
    void everyReadReturnsTheRowsOfItsSnapshot() {
        writeRound();
        try (store;
                ExecutorService executor = Executors.newFixedThreadPool(READER_COUNT)) {
            List<CompletableFuture<Void>> readers = IntStream.range(0, READER_COUNT)
                    .mapToObj(index -> CompletableFuture.runAsync(() -> runReader(index), executor))
                    .toList();
            try {
                while (round < ROUND_COUNT) {
                    store.flush(new RecoveryPoint(round, new byte[0]));
                    store.expediteFlushes();
                    writeRound();
                }
            } finally {
                isRunning.set(false);
            }
            readers.forEach(CompletableFuture::join);
        }
    }

    private synchronized void writeRound() {
        round++;
        store.write(IntStream.range(0, KEY_COUNT)
                .<Mutation>mapToObj(id -> new Mutation.Put(toByteArray(id), createValue(id, round)))
                .toList());
    }

    private void runReader(int maxSkipCount) {
        while (isRunning.get()) {
            StoreSnapshot snapshot;
            int snapshotRound;
            synchronized (this) {
                snapshot = store.createSnapshot();
                snapshotRound = round;
            }
            try (snapshot) {
                for (int pass = 0; pass < 20; pass++) {
                    checkRows(snapshot, snapshotRound, maxSkipCount);
                }
            }
        }
    }

    private static void checkRows(StoreSnapshot snapshot, int snapshotRound, int maxSkipCount) {
        int id = 0;
        try (StoreCursor cursor = snapshot.scan(toByteArray(0), toByteArray(KEY_COUNT), false, false)) {
            for (; cursor.next(); id += 1 + cursor.skipEntries(null, maxSkipCount)) {
                byte[] expected = createValue(id, snapshotRound);
                // An assertion for each row would leave the reader little time in the store.
                if (Ints.fromByteArray(cursor.getKey()) != id
                        || !Arrays.equals(cursor.getValue(), expected)
                        || !Arrays.equals(snapshot.get(toByteArray(id), false), expected)) {
                    throw new AssertionError("Row " + id + " differs from that of round " + snapshotRound);
                }
            }
        }
        assertThat(id).isEqualTo(KEY_COUNT);
    }

    private static byte[] createValue(int id, int valueRound) {
        return toByteArray(valueRound * KEY_COUNT + id);
    }
}
