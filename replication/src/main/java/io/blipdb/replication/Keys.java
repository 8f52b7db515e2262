package io.blipdb.replication;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Keys are ordered as unsigned bytes and start with a 4-byte big-endian, non-negative keyspace id. */
public final class Keys {
    public static final int KEYSPACE_ID_BYTES = Integer.BYTES;

    /** A write to this keyspace changes {@link Transaction#getCatalogVersion()}. */
    public static final int CATALOG_KEYSPACE_ID = 0;

    /**
     * A write to this keyspace takes effect only if its value is greater, as unsigned bytes, than the stored one. It is
     * unused before cluster version 3.
     */
    public static final int MAXIMUM_KEYSPACE_ID = 15;

    /** It holds no data. The lock on its first key lets one very large writeset at a time into the log, and
     * those on other keys order the waiters of table locks. */
    public static final int TURN_KEYSPACE_ID = 14;

    /** It holds no data. From cluster version 4, a write to it in a writeset is an annotation, which is not applied. */
    public static final int ANNOTATION_KEYSPACE_ID = 13;

    /** It holds no data. In cluster version 4, its locks are the reservations of deltas and the markers of table locks. */
    public static final int RESERVATION_KEYSPACE_ID = 12;

    /** Keyspaces from this one on hold rows and index entries. The lower ones hold definitions and bookkeeping. */
    public static final int FIRST_USER_KEYSPACE_ID = 64;

    private Keys() {}

    public static int getKeyspaceId(byte[] key) {
        return Ints.fromByteArray(key);
    }

    /** Returns the smallest key of the keyspace, which is the prefix of all its keys. */
    public static byte[] getKeyspaceStart(int keyspaceId) {
        return Ints.toByteArray(keyspaceId);
    }

    /** Returns the exclusive upper bound of the keyspace. */
    public static byte[] getKeyspaceEnd(int keyspaceId) {
        return Ints.toByteArray(keyspaceId + 1);
    }

    /** Returns whether {@code key} lies from {@code from} (inclusive) to {@code to} (exclusive). */
    public static boolean isInRange(byte[] key, byte[] from, byte[] to) {
        return Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) < 0;
    }

    /** Hashes with CRC32C. {@link Arrays#hashCode(byte[])} maps keys made of small integers to few values. */
    public static int hashKey(byte[] key) {
        var checksum = new CRC32C();
        checksum.update(key);
        return (int) checksum.getValue();
    }

    /** Returns the smallest key greater than {@code key}. */
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Returns the exclusive upper bound of the keys that start with {@code prefix}. */
    public static byte[] getPrefixEnd(byte[] prefix) {
        for (int index = prefix.length - 1; index >= KEYSPACE_ID_BYTES; index--) {
            if (prefix[index] != (byte) 0xFF) {
                byte[] end = Arrays.copyOf(prefix, index + 1);
                end[index]++;
                return end;
            }
        }
        return getKeyspaceEnd(getKeyspaceId(prefix));
    }

    /** Returns {@code key}, or its prefix of {@code maxBytes} if it is longer. */
    public static byte[] truncateKey(byte[] key, int maxBytes) {
        return key.length <= maxBytes ? key : Arrays.copyOf(key, maxBytes);
    }
}
