package io.blipdb.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.StoreSnapshot;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which flushes make an earlier snapshot of a store with 4 MiB of rows retain data. */
class ReplacementTrackerTest {
    private static final int ROW_COUNT = 1024;
    private static final byte[] VALUE = new byte[4096];

    @TempDir
    private Path directory;

    @Test
    void insertsAndAFewDeletionsRetainNothing() {
        List<Mutation> inserts = createMutations(id -> new Mutation.Put(Ints.toByteArray(ROW_COUNT + id), VALUE));
        assertThat(isRetainedAfter(inserts, "inserts")).isFalse();
        assertThat(isRetainedAfter(List.of(new Mutation.Delete(Ints.toByteArray(1))), "deletion"))
                .isFalse();
    }

    @Test
    void overwritesAndDeletionsAreRetained() {
        assertThat(isRetainedAfter(createMutations(ReplacementTrackerTest::createPut), "overwrites"))
                .isTrue();
        assertThat(isRetainedAfter(createMutations(id -> new Mutation.Delete(Ints.toByteArray(id))), "deletions"))
                .isTrue();
        Mutation range = new Mutation.DeleteRange(Ints.toByteArray(0), Ints.toByteArray(ROW_COUNT));
        assertThat(isRetainedAfter(List.of(range), "range")).isTrue();
    }

    private boolean isRetainedAfter(List<Mutation> mutations, String storeName) {
        try (RocksStore store = RocksStore.open(directory.resolve(storeName), new RocksSettings(64 << 20, 1))) {
            store.write(createMutations(ReplacementTrackerTest::createPut));
            store.flush(new RecoveryPoint(1, new byte[1]));
            try (StoreSnapshot earlier = store.createSnapshot()) {
                store.write(mutations);
                store.flush(new RecoveryPoint(2, new byte[1]));
                try (StoreSnapshot later = store.createSnapshot()) {
                    assertThat(later.retainsReplacedData()).isFalse();
                }
                store.checkDiskSpace();
                assertThat(store.getDiskSpace().isRetainedBySnapshot()).isEqualTo(earlier.retainsReplacedData());
                return earlier.retainsReplacedData();
            }
        }
    }

    private static Mutation createPut(int id) {
        return new Mutation.Put(Ints.toByteArray(id), VALUE);
    }

    private static List<Mutation> createMutations(IntFunction<Mutation> factory) {
        return IntStream.range(0, ROW_COUNT).mapToObj(factory).toList();
    }
}
