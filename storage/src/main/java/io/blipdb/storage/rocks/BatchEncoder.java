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
        ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, nextIndex - startIndex);
        int offset = HEADER_BYTES;
        for (int index = startIndex; index < nextIndex; index++) {
            offset = writeRecord(batch, offset, mutations.get(index));
        }
        memtableBytes += sizeBytes + (long) MEMTABLE_ENTRY_OVERHEAD_BYTES * (nextIndex - startIndex);
        return batch;
    }

    long getMemtableBytes() {
        return memtableBytes;
    }

    static int estimateMemtableBytes(Mutation mutation) {
        return MEMTABLE_ENTRY_OVERHEAD_BYTES + getRecordBytes(mutation);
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

    /** Returns the offset that follows the record. */
    private static int writeRecord(byte[] batch, int offset, Mutation mutation) {
        byte[] key = mutation.key();
        int operandOffset = writeSlice(batch, offset + 1, key, 0, key.length);
        return switch (mutation) {
            case Mutation.Put put -> {
                batch[offset] = TYPE_VALUE;
                yield writeSlice(batch, operandOffset, put.buffer(), put.offset(), put.length());
            }
            case Mutation.Delete _ -> {
                batch[offset] = TYPE_DELETION;
                yield operandOffset;
            }
            case Mutation.DeleteRange deletion -> {
                batch[offset] = TYPE_RANGE_DELETION;
                yield writeSlice(batch, operandOffset, deletion.end(), 0, deletion.end().length);
            }
        };
    }

    private static int writeSlice(byte[] batch, int offset, byte[] source, int sourceOffset, int length) {
        int contentOffset = Varints.writeVarint(batch, offset, length);
        System.arraycopy(source, sourceOffset, batch, contentOffset, length);
        return contentOffset + length;
    }
}
