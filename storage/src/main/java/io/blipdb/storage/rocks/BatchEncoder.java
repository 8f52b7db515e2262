package io.blipdb.storage.rocks;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.Varints;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Serializes mutations in RocksDB's write batch format, which replaces a JNI call per key by one per batch. Keys are
 * sorted, so that consecutive insertions share their search, and only the last mutation of each key is kept.
 */
final class BatchEncoder {
    private static final Comparator<Mutation> KEY_ORDER =
            (left, right) -> Arrays.compareUnsigned(left.key(), right.key());

    /** An 8-byte sequence number, which RocksDB assigns, and a 4-byte record count. */
    private static final int HEADER_BYTES = 12;

    private static final int TARGET_BATCH_BYTES = 1 << 20;
    private static final int MEMTABLE_ENTRY_OVERHEAD_BYTES = 24;
    private static final byte TYPE_DELETION = 0x0;
    private static final byte TYPE_VALUE = 0x1;
    private static final byte TYPE_RANGE_DELETION = 0xF;

    private final Mutation[] mutations;
    private int mutationCount;
    private int nextIndex;
    private long memtableBytes;

    /** Takes point mutations, or a single range deletion. */
    BatchEncoder(List<Mutation> source) {
        mutations = source.toArray(new Mutation[0]);
        Arrays.sort(mutations, KEY_ORDER);
        for (int index = 0; index < mutations.length; index++) {
            if (index + 1 == mutations.length || !Arrays.equals(mutations[index].key(), mutations[index + 1].key())) {
                mutations[mutationCount++] = mutations[index];
            }
        }
    }

    boolean hasNextBatch() {
        return nextIndex < mutationCount;
    }

    byte[] encodeNextBatch() {
        int startIndex = nextIndex;
        int sizeBytes = HEADER_BYTES;
        while (nextIndex < mutationCount && sizeBytes < TARGET_BATCH_BYTES) {
            sizeBytes += getRecordBytes(mutations[nextIndex++]);
        }
        byte[] batch = new byte[sizeBytes];
        ByteBuffer output = ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN);
        output.putLong(0).putInt(nextIndex - startIndex);
        for (int index = startIndex; index < nextIndex; index++) {
            writeRecord(output, mutations[index]);
        }
        memtableBytes += sizeBytes + (long) MEMTABLE_ENTRY_OVERHEAD_BYTES * (nextIndex - startIndex);
        return batch;
    }

    long getMemtableBytes() {
        return memtableBytes;
    }

    private static int getRecordBytes(Mutation mutation) {
        int operandBytes = switch (mutation) {
            case Mutation.Put put -> getSliceBytes(put.length());
            case Mutation.Delete _ -> 0;
            case Mutation.DeleteRange deletion -> getSliceBytes(deletion.end().length);
        };
        return 1 + getSliceBytes(mutation.key().length) + operandBytes;
    }

    private static int getSliceBytes(int length) {
        return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length | 1), 7) + length;
    }

    private static void writeRecord(ByteBuffer output, Mutation mutation) {
        byte[] key = mutation.key();
        switch (mutation) {
            case Mutation.Put put -> {
                writeSlice(output.put(TYPE_VALUE), key, 0, key.length);
                writeSlice(output, put.buffer(), put.offset(), put.length());
            }
            case Mutation.Delete _ -> writeSlice(output.put(TYPE_DELETION), key, 0, key.length);
            case Mutation.DeleteRange deletion -> {
                writeSlice(output.put(TYPE_RANGE_DELETION), key, 0, key.length);
                writeSlice(output, deletion.end(), 0, deletion.end().length);
            }
        }
    }

    private static void writeSlice(ByteBuffer output, byte[] source, int offset, int length) {
        Varints.writeVarint(output, length);
        output.put(source, offset, length);
    }
}
