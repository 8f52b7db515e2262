package io.blipdb.storage.rocks;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.Varints;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** Serializes mutations in RocksDB's write batch format, which replaces a JNI call per key by one per batch. */
final class BatchEncoder {
    /** An 8-byte sequence number, which RocksDB assigns, and a 4-byte record count. */
    private static final int HEADER_BYTES = 12;

    /** Small enough that the copies of a batch stay in the CPU cache and malloc does not map memory for them. */
    private static final int TARGET_BATCH_BYTES = 64 << 10;

    private static final int MEMTABLE_ENTRY_OVERHEAD_BYTES = 24;
    private static final byte TYPE_DELETION = 0x0;
    private static final byte TYPE_VALUE = 0x1;
    private static final byte TYPE_RANGE_DELETION = 0xF;

    private final List<Mutation> mutations;
    private int nextIndex;
    private long memtableBytes;

    BatchEncoder(List<Mutation> mutations) {
        this.mutations = mutations;
    }

    boolean hasNextBatch() {
        return nextIndex < mutations.size();
    }

    byte[] encodeNextBatch() {
        int startIndex = nextIndex;
        int sizeBytes = HEADER_BYTES;
        while (nextIndex < mutations.size() && sizeBytes < TARGET_BATCH_BYTES) {
            sizeBytes += getRecordBytes(mutations.get(nextIndex++));
        }
        byte[] batch = new byte[sizeBytes];
        ByteBuffer output = ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN);
        output.putLong(0).putInt(nextIndex - startIndex);
        for (int index = startIndex; index < nextIndex; index++) {
            writeRecord(output, mutations.get(index));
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
