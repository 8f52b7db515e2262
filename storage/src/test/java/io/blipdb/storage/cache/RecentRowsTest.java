package io.blipdb.storage.cache;

import static com.google.common.primitives.Ints.toByteArray;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.index.SearchKey;
import io.blipdb.storage.memory.MemoryStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecentRowsTest {
    private record CountingSnapshot(StoreSnapshot delegate, AtomicInteger readCount) implements StoreSnapshot {
        @Override
        public byte @Nullable [] get(byte[] key, boolean cacheOnly) {
            readCount.incrementAndGet();
            return delegate.get(key, cacheOnly);
        }

        @Override
        public StoreCursor scan(byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
            return delegate.scan(from, to, reverse, cacheOnly);
        }

        @Override
        public void close() {
            delegate.close();
        }
    }

    private final RecentRows rows = new RecentRows();

    @Test
    void displacedKeyNeverGetsTheValueOfAnother() {
        for (int id = 0; id < 10_000; id++) {
            rows.addRow(toByteArray(id), toByteArray(-id));
        }

        for (int id = 0; id < 10_000; id++) {
            assertThat(rows.findValue(toByteArray(id))).isIn(null, toByteArray(-id));
        }
    }

    @Test
    void onlyTheLatestSnapshotKeepsRows() {
        try (var store = new MemoryStore()) {
            store.write(List.of(new Mutation.Put(toByteArray(1), toByteArray(2))));
            SearchKey key = SearchKey.of(toByteArray(1));
            var source = new CountingSnapshot(store.createSnapshot(), new AtomicInteger());
            var snapshot = new CachedSnapshot(source, 1 << 20, _ -> {});

            assertThat(snapshot.findValue(key, false, false)).isEqualTo(toByteArray(2));
            assertThat(snapshot.findValue(key, false, false)).isEqualTo(toByteArray(2));

            assertThat(source.readCount()).hasValue(1);

            snapshot.releaseRecentRows();
            assertThat(snapshot.findValue(key, false, false)).isEqualTo(toByteArray(2));
            assertThat(source.readCount()).hasValue(2);
            snapshot.release();
        }
    }

    @Test
    void callerMayReuseItsArrays() {
        byte[] key = {1};
        byte[] value = {2};
        rows.addRow(key, value);
        key[0] = 0;
        value[0] = 0;

        assertThat(rows.findValue(new byte[] {1})).containsExactly(2);
    }
}
