package io.blipdb.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileWriter;

class RocksSettingsTest {
    private static final int KEY_COUNT = 4000;
    private static final int PREFIX_BYTES = 3000;

    /** A compaction keeps the index of its output in memory, and only the compressed size ends that file. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void indexDoesNotRepeatALongPrefixForEachBlock(boolean isFlush, @TempDir Path directory) throws RocksDBException {
        RocksLibrary.loadLibrary();
        var settings = new RocksSettings(16 << 20, 1);
        String file = directory.resolve("table.sst").toString();
        try (Options options = isFlush ? settings.createFlushOptions() : settings.createOptions(1L << 30);
                var fileOptions = new EnvOptions();
                var writer = new SstFileWriter(fileOptions, options);
                var reader = new SstFileReader(options)) {
            writer.open(file);
            for (int id = 0; id < KEY_COUNT; id++) {
                writer.put(Bytes.concat(new byte[PREFIX_BYTES], Ints.toByteArray(id)), new byte[PREFIX_BYTES]);
            }
            writer.finish();
            reader.open(file);

            assertThat(reader.getTableProperties().getIndexSize())
                    .isLessThan(reader.getTableProperties().getNumDataBlocks() * PREFIX_BYTES / 4);
        }
    }
}
