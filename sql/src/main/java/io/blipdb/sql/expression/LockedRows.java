package io.blipdb.sql.expression;

import com.google.common.hash.Hashing;
import io.blipdb.sql.type.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one execution of a statement has locked with SKIP LOCKED, as 64-bit hashes of their keys. A replay
 * chooses only among these: it holds the locks of all its statements from the start, and earlier rows may have become free.
 */
public final class LockedRows {
    private final ByteWriter hashes = new ByteWriter(Long.BYTES);
    private final long @Nullable [] sortedOriginalHashes;
    private final boolean allowsFurtherRows;
    private final long maxSizeBytes;

    /**
     * {@code original} is a result of {@link #encode}, or null if every row is eligible. With {@code allowsFurtherRows}, every row
     * is eligible once those of the original have been locked again.
     */
    LockedRows(byte @Nullable [] original, boolean allowsFurtherRows, long maxSizeBytes) {
        this.allowsFurtherRows = allowsFurtherRows;
        this.maxSizeBytes = maxSizeBytes;
        sortedOriginalHashes = original == null ? null : decodeHashes(original);
    }

    public boolean isEligible(byte[] key) {
        return sortedOriginalHashes == null
                || (allowsFurtherRows && hashes.getSize() / Long.BYTES >= sortedOriginalHashes.length)
                || Arrays.binarySearch(sortedOriginalHashes, hashKey(key)) >= 0;
    }

    /** Has no effect above {@code maxSizeBytes}, where the transaction's record is discarded. */
    public void addRow(byte[] key) {
        if (hashes.getSize() <= maxSizeBytes) {
            hashes.writeLong(hashKey(key), Long.BYTES);
        }
    }

    /** Returns whether a row of the original is missing. The statement then looks for others, of which none is eligible. */
    boolean missesOriginalRow() {
        if (sortedOriginalHashes == null) {
            return false;
        }
        long[] sortedHashes = decodeHashes(encode());
        return Arrays.stream(sortedOriginalHashes).anyMatch(hash -> Arrays.binarySearch(sortedHashes, hash) < 0);
    }

    int getSizeBytes() {
        return hashes.getSize();
    }

    byte[] encode() {
        return hashes.toByteArray();
    }

    private static long[] decodeHashes(byte[] encoded) {
        long[] decoded = new long[encoded.length / Long.BYTES];
        ByteBuffer.wrap(encoded).asLongBuffer().get(decoded);
        Arrays.sort(decoded);
        return decoded;
    }

    private static long hashKey(byte[] key) {
        return Hashing.farmHashFingerprint64().hashBytes(key).asLong();
    }
}
