package io.blipdb.storage.rocks;

import io.blipdb.storage.Mutation;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Finds the last flush that has deleted or overwritten a relevant amount of stored data, which every earlier snapshot keeps on the
 * disk. Only a read tells that amount, so it is estimated from samples.
 */
final class ReplacementTracker {
    private static final long PUT_SAMPLE_INTERVAL_BYTES = 1 << 20;

    /** Less than this is left to accumulate, so that bookkeeping alone ends no snapshot. */
    private static final long MIN_REPLACED_BYTES = 256 << 10;

    private final ToIntFunction<byte[]> valueLengthReader;
    private volatile long lastReplacementSequence;

    // Only the store's writer uses these.
    private long unsampledPutBytes;
    private long deletionCount;
    private long replacedBytes;

    /** {@code valueLengthReader} returns the length of a key's stored value, or a negative number if it has none. */
    ReplacementTracker(ToIntFunction<byte[]> valueLengthReader) {
        this.valueLengthReader = valueLengthReader;
    }

    /** Must precede the write of {@code mutations}. */
    void inspectMutations(List<Mutation> mutations) {
        for (int index = 0; index < mutations.size() && replacedBytes < MIN_REPLACED_BYTES; index++) {
            replacedBytes += estimateReplacedBytes(mutations.get(index));
        }
    }

    private long estimateReplacedBytes(Mutation mutation) {
        if (mutation instanceof Mutation.DeleteRange) {
            return MIN_REPLACED_BYTES;
        }
        if (mutation instanceof Mutation.Put put) {
            unsampledPutBytes += put.key().length + put.length();
            if (unsampledPutBytes < PUT_SAMPLE_INTERVAL_BYTES) {
                return 0;
            }
            unsampledPutBytes = 0;
            return valueLengthReader.applyAsInt(put.key()) < 0 ? 0 : PUT_SAMPLE_INTERVAL_BYTES;
        }
        // Each deletion whose number in the flush is a power of two stands for those since the previous one.
        int valueLength = Long.bitCount(++deletionCount) == 1 ? valueLengthReader.applyAsInt(mutation.key()) : -1;
        return valueLength < 0 ? 0 : (deletionCount + 1) / 2 * (mutation.key().length + valueLength);
    }

    /** {@code sequence} is RocksDB's sequence number after the last inspected mutation. */
    void recordFlush(long sequence) {
        deletionCount = 0;
        if (replacedBytes >= MIN_REPLACED_BYTES) {
            replacedBytes = 0;
            lastReplacementSequence = sequence;
        }
    }

    boolean hasReplacementAfter(long sequence) {
        return sequence < lastReplacementSequence;
    }
}
