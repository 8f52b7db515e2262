package io.blipdb.sql.executor.write.sequence;

import com.google.common.primitives.UnsignedLongs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reserved values that sequences take in turns: from the start of {@code values}, each of {@code tokens} owns a chunk of
 * {@code chunkSize} consecutive values, and then the cycle repeats. A sole owner has the whole range.
 */
record SharedRange(ValueBlock values, long chunkSize, List<Long> tokens) {
    SharedRange {
        tokens = List.copyOf(tokens);
        chunkSize = tokens.size() == 1 ? 1 : chunkSize;
    }

    /** Returns the lowest {@code valueCount} consecutive values of {@code token} from {@code minimum} on, or null. */
    @Nullable
    ValueBlock findValues(long token, long minimum, long valueCount) {
        int ownerIndex = tokens.indexOf(token);
        ValueBlock remainder = values.skipTo(minimum);
        if (ownerIndex < 0 || (tokens.size() > 1 && valueCount > chunkSize)) {
            return null;
        }
        if (tokens.size() > 1) {
            long cycleSize = chunkSize * tokens.size();
            long offsetInChunk = Math.floorMod(remainder.start() - values.start() - ownerIndex * chunkSize, cycleSize);
            if (offsetInChunk + valueCount > chunkSize) {
                remainder = remainder.skipTo(ValueBlock.ofSize(remainder.start(), cycleSize - offsetInChunk)
                        .end());
            }
        }
        return UnsignedLongs.compare(remainder.getSize(), valueCount) < 0
                ? null
                : ValueBlock.ofSize(remainder.start(), valueCount);
    }

    /** Returns this range and {@code next} as one, or null if {@code next} does not continue its cycle. */
    @Nullable
    SharedRange mergeWith(SharedRange next) {
        return values.end() == next.values.start() && chunkSize == next.chunkSize && tokens.equals(next.tokens)
                ? new SharedRange(new ValueBlock(values.start(), next.values.end()), chunkSize, tokens)
                : null;
    }
}
