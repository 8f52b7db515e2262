package io.blipdb.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.memory.MemoryStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
    private static final int VALUE_COUNT = 50;
    private static final int VALUE_BYTES = 100_000;

    @TempDir
    Path directory;

    @Test
    void bufferKeepsValuesBeyondItsLimitInTheFile() {
        var buffer = new WriteBuffer(new ChunkPool(2), new SpillFile(directory, 1 << 20));

        buffer.applyMutations(createMutations());

        long[] memoryBytes = {0};
        buffer.forEachLatestAddress(
                address -> memoryBytes[0] += buffer.getArena().getEntry(address).getSizeBytes());
        assertThat(memoryBytes[0]).isLessThan(5 << 18);
        assertThat(buffer.getSizeBytes()).isGreaterThan(VALUE_COUNT * VALUE_BYTES);
        assertThat(directory).isEmptyDirectory();
        buffer.close();
    }

    @Test
    void spilledValuesAreReadAndDrained() {
        var backingStore = new MemoryStore();
        try (Store store = new BufferedStore(backingStore, 1 << 19, 1 << 20, directory)) {
            store.write(createMutations());
            assertHasValues(store);
            store.flush(new RecoveryPoint(1, new byte[1]));
        }

        assertHasValues(backingStore.copyDurableState());
    }

    private static void assertHasValues(Store store) {
        try (StoreSnapshot snapshot = store.createSnapshot();
                StoreCursor cursor = snapshot.scan(Ints.toByteArray(0), Ints.toByteArray(VALUE_COUNT), false, false)) {
            for (int id = 0; id < VALUE_COUNT; id++) {
                assertThat(cursor.next()).isTrue();
                assertThat(createValue(id)).startsWith(cursor.getValuePrefix());
                assertThat(cursor.getValue()).isEqualTo(createValue(id));
                assertThat(snapshot.get(Ints.toByteArray(id), false)).isEqualTo(createValue(id));
            }
        }
    }

    private static List<Mutation> createMutations() {
        return IntStream.range(0, VALUE_COUNT)
                .<Mutation>mapToObj(id -> new Mutation.Put(Ints.toByteArray(id), createValue(id)))
                .toList();
    }

    private static byte[] createValue(int id) {
        byte[] value = new byte[VALUE_BYTES];
        new Random(id).nextBytes(value);
        return value;
    }
}
