package io.blipdb.storage.rocks;

import io.blipdb.storage.CacheMissException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.KeyMayExist;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * One thread's buffers for point reads that must not wait for the disk. {@code RocksDB.get} reports a cache miss with a
 * C++ exception and a Java stack trace, which cost more than the read; {@code keyMayExist} returns it as a value.
 * It cannot report an error, but it does no I/O and reads only blocks whose checksums were already verified.
 */
final class CacheOnlyReader {
    private static final int BUFFER_BYTES = 8192;
    private static final ThreadLocal<CacheOnlyReader> READERS = ThreadLocal.withInitial(CacheOnlyReader::new);

    private final ByteBuffer keyBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final ByteBuffer valueBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

    private CacheOnlyReader() {}

    static CacheOnlyReader getThreadReader() {
        return READERS.get();
    }

    byte @Nullable [] readValue(RocksDB rocks, ReadOptions cacheOnlyOptions, byte[] key) throws RocksDBException {
        if (key.length > BUFFER_BYTES) {
            return rocks.get(cacheOnlyOptions, key);
        }
        KeyMayExist result =
                rocks.keyMayExist(cacheOnlyOptions, keyBuffer.clear().put(key).flip(), valueBuffer.clear());
        return switch (result.exists) {
            case kNotExist -> null;
            case kExistsWithoutValue -> throw new CacheMissException();
            // A missing index block is reported as an empty value.
            case kExistsWithValue ->
                result.valueLength == 0 || result.valueLength > BUFFER_BYTES
                        ? rocks.get(cacheOnlyOptions, key)
                        : copyValue(result.valueLength);
        };
    }

    private byte[] copyValue(int length) {
        byte[] value = new byte[length];
        valueBuffer.get(0, value);
        return value;
    }
}
