package io.blipdb.storage.rocks;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Stores a {@link RecoveryPoint} under reserved keys: a header, and the state in block-sized parts, so that no data
 * block shares its space with megabytes of state. The first write to a memtable deletes the header, so a flush that
 * RocksDB starts by itself, at an inconsistent position, is recognized at the next start.
 *
 * <p>Each part has a numbered slot. The sequential format fills the slots in order. The incremental format lists them
 * in the header, so a part that the previous record holds stays in its slot and is not written again.
 */
final class RecoveryRecord {
    private static final int SEQUENTIAL_FORMAT_VERSION = 1;
    private static final int INCREMENTAL_FORMAT_VERSION = 2;
    private static final int HEADER_BYTES = 16;
    private static final int PART_BYTES = 16_384;
    private static final byte[] HEADER_KEY = Ints.toByteArray(-1);

    private record Part(int offset, int length, HashCode digest) {}

    /** The parts of the latest record. */
    private final Map<HashCode, Integer> slotByDigest = new HashMap<>();

    /** Reads the record of a database that has just been opened, and indexes its parts for {@link #encode}. */
    RecoveryPoint load(RocksDB rocks) throws RocksDBException {
        return read(rocks, (part, slot) -> slotByDigest.put(Hashing.sha256().hashBytes(part), slot));
    }

    /** Returns mutations in key order, which the caller must write before those of the next call. */
    List<Mutation> encode(RecoveryPoint point) {
        if (!point.isIncremental()) {
            slotByDigest.clear();
            return encodeAllParts(point);
        }
        return encodeChangedParts(point);
    }

    private static List<Mutation> encodeAllParts(RecoveryPoint point) {
        byte[] state = point.state();
        List<Mutation> mutations = new ArrayList<>();
        mutations.add(new Mutation.Put(HEADER_KEY, createHeader(SEQUENTIAL_FORMAT_VERSION, point)));
        for (int offset = 0; offset < state.length; offset += PART_BYTES) {
            int length = Math.min(PART_BYTES, state.length - offset);
            mutations.add(new Mutation.Put(createPartKey(offset / PART_BYTES), state, offset, length));
        }
        return mutations;
    }

    private List<Mutation> encodeChangedParts(RecoveryPoint point) {
        List<Part> parts = splitState(point.state());
        slotByDigest.keySet().retainAll(parts.stream().map(Part::digest).collect(Collectors.toSet()));
        var usedSlots = new BitSet();
        slotByDigest.values().forEach(usedSlots::set);
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES + parts.size() * Integer.BYTES);
        header.put(createHeader(INCREMENTAL_FORMAT_VERSION, point));
        List<Mutation> mutations = new ArrayList<>();
        int freeSlot = -1;
        for (Part part : parts) {
            Integer slot = slotByDigest.get(part.digest());
            if (slot == null) {
                freeSlot = usedSlots.nextClearBit(freeSlot + 1);
                slot = freeSlot;
                slotByDigest.put(part.digest(), slot);
                mutations.add(new Mutation.Put(createPartKey(slot), point.state(), part.offset(), part.length()));
            }
            header.putInt(slot);
        }
        mutations.addFirst(new Mutation.Put(HEADER_KEY, header.array()));
        return mutations;
    }

    private static List<Part> splitState(byte[] state) {
        List<Part> parts = new ArrayList<>();
        for (int offset = 0; offset < state.length; offset += parts.getLast().length()) {
            int length = ContentChunker.findChunkLength(state, offset);
            parts.add(new Part(offset, length, Hashing.sha256().hashBytes(state, offset, length)));
        }
        return parts;
    }

    private static byte[] createHeader(int version, RecoveryPoint point) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putInt(version)
                .putLong(point.seqno())
                .putInt(point.state().length)
                .array();
    }

    static Mutation createInvalidation() {
        return new Mutation.Delete(HEADER_KEY);
    }

    static RecoveryPoint read(RocksDB rocks) throws RocksDBException {
        return read(rocks, (_, _) -> {});
    }

    /** {@code partConsumer} receives each part of the state with its slot. */
    private static RecoveryPoint read(RocksDB rocks, ObjIntConsumer<byte[]> partConsumer) throws RocksDBException {
        if (rocks.getLiveFilesMetaData().isEmpty()) {
            return RecoveryPoint.EMPTY;
        }
        ByteBuffer header = ByteBuffer.wrap(readRequired(rocks, HEADER_KEY));
        int version = header.getInt();
        boolean isIncremental = version == INCREMENTAL_FORMAT_VERSION;
        if (!isIncremental && version != SEQUENTIAL_FORMAT_VERSION) {
            throw new StorageException(
                    "The store in %s has format version %d, but this release reads versions %d and %d"
                            .formatted(rocks.getName(), version, SEQUENTIAL_FORMAT_VERSION, INCREMENTAL_FORMAT_VERSION),
                    false,
                    null);
        }
        long seqno = header.getLong();
        ByteBuffer state = ByteBuffer.allocate(header.getInt());
        for (int index = 0; state.hasRemaining(); index++) {
            int slot = isIncremental ? header.getInt() : index;
            byte[] part = readRequired(rocks, createPartKey(slot));
            partConsumer.accept(part, slot);
            state.put(part);
        }
        return new RecoveryPoint(seqno, state.array(), isIncremental);
    }

    private static byte[] readRequired(RocksDB rocks, byte[] key) throws RocksDBException {
        byte[] value = rocks.get(key);
        if (value == null) {
            throw new StorageException("The store in " + rocks.getName() + " has no recovery record", true, null);
        }
        return value;
    }

    private static byte[] createPartKey(int slot) {
        return Bytes.concat(HEADER_KEY, Ints.toByteArray(slot * PART_BYTES));
    }
}
