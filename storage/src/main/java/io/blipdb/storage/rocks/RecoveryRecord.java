package io.blipdb.storage.rocks;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Stores a {@link RecoveryPoint} under reserved keys: a header, and the state in block-sized parts, so that no data
 * block shares its space with megabytes of state. The first write to a memtable deletes the header, so a flush that
 * RocksDB starts by itself, at an inconsistent position, is recognized at the next start.
 */
final class RecoveryRecord {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 16;
    private static final int PART_BYTES = 16_384;
    private static final byte[] HEADER_KEY = Ints.toByteArray(-1);

    private RecoveryRecord() {}

    static List<Mutation> encode(RecoveryPoint point) {
        byte[] state = point.state();
        List<Mutation> mutations = new ArrayList<>();
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        header.putInt(FORMAT_VERSION).putLong(point.seqno()).putInt(state.length);
        mutations.add(new Mutation.Put(HEADER_KEY, header.array()));
        for (int offset = 0; offset < state.length; offset += PART_BYTES) {
            int length = Math.min(PART_BYTES, state.length - offset);
            mutations.add(new Mutation.Put(createPartKey(offset), state, offset, length));
        }
        return mutations;
    }

    static Mutation createInvalidation() {
        return new Mutation.Delete(HEADER_KEY);
    }

    static RecoveryPoint read(RocksDB rocks) throws RocksDBException {
        if (rocks.getLiveFilesMetaData().isEmpty()) {
            return RecoveryPoint.EMPTY;
        }
        ByteBuffer header = ByteBuffer.wrap(readRequired(rocks, HEADER_KEY));
        int version = header.getInt();
        if (version != FORMAT_VERSION) {
            throw new StorageException(
                    "The store in %s has format version %d, but this release reads version %d"
                            .formatted(rocks.getName(), version, FORMAT_VERSION),
                    false,
                    null);
        }
        long seqno = header.getLong();
        ByteBuffer state = ByteBuffer.allocate(header.getInt());
        while (state.hasRemaining()) {
            state.put(readRequired(rocks, createPartKey(state.position())));
        }
        return new RecoveryPoint(seqno, state.array());
    }

    private static byte[] readRequired(RocksDB rocks, byte[] key) throws RocksDBException {
        byte[] value = rocks.get(key);
        if (value == null) {
            throw new StorageException("The store in " + rocks.getName() + " has no recovery record", true, null);
        }
        return value;
    }

    private static byte[] createPartKey(int offset) {
        return Bytes.concat(HEADER_KEY, Ints.toByteArray(offset));
    }
}
