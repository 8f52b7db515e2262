package io.blipdb.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.blipdb.storage.StoreCursor;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;

class RocksCursorTest {
    private static final int FLUSH_COUNT = 12;
    private static final int MEMTABLE_BYTES = 4 << 20;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleCursorsRetainNoMemtablesAndContinueOnTheirSnapshots(boolean reverse) {
        RocksLibrary.loadLibrary();
        Database.createEmpty(directory);
        try (var options = new Options();
                var flushOptions = new FlushOptions()) {
            Database database = Database.open(directory, options);
            var snapshots = new RocksSnapshot[FLUSH_COUNT];
            var cursors = new StoreCursor[FLUSH_COUNT];
            for (int round = 0; round < FLUSH_COUNT; round++) {
                writeRows(database, round);
                snapshots[round] = new RocksSnapshot(database, Long.MAX_VALUE);
                cursors[round] = snapshots[round].scan(Ints.toByteArray(0), Ints.toByteArray(2), reverse, false);
                assertThat(cursors[round].next()).isTrue();
                database.startFlush(round + 1);
                database.execute(rocks -> {
                    rocks.flush(flushOptions.setWaitForFlush(true));
                    return true;
                });
            }

            long memtableBytes = database.execute(rocks -> rocks.getLongProperty("rocksdb.size-all-mem-tables"));
            for (int round = 0; round < FLUSH_COUNT; round++) {
                try (var _ = snapshots[round];
                        StoreCursor cursor = cursors[round]) {
                    if (round % 2 == 0) {
                        assertThat(cursor.getValue()).isEqualTo(Ints.toByteArray(round));
                    }
                    assertThat(cursor.next()).isTrue();
                    assertThat(cursor.getKey()).isEqualTo(Ints.toByteArray(reverse ? 0 : 1));
                    assertThat(cursor.getValue()).isEqualTo(Ints.toByteArray(round));
                    assertThat(cursor.next()).isFalse();
                }
            }
            database.release();
            assertThat(memtableBytes).isLessThan(3L * MEMTABLE_BYTES);
        }
    }

    private static void writeRows(Database database, int round) {
        database.execute(rocks -> {
            rocks.put(Ints.toByteArray(0), Ints.toByteArray(round));
            rocks.put(Ints.toByteArray(1), Ints.toByteArray(round));
            rocks.put(Ints.toByteArray(2), new byte[MEMTABLE_BYTES]);
            return true;
        });
    }
}
