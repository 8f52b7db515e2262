package io.blipdb.replication.lock;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import java.util.Arrays;

/**
 * The locks that publish the reservations of uncommitted guarded deltas; see {@link io.blipdb.replication.DeltaEvaluator}.
 * Each has a key of its own, so only a wait-only lock waits for one.
 */
public final class ReservationLocks {
    private ReservationLocks() {}

    /** {@code deltaNumber} distinguishes the deltas of one transaction. */
    public static Access createLock(byte[] counterKey, long transactionId, int deltaNumber, byte[] reservation) {
        byte[] key = Bytes.concat(
                encodePrefix(counterKey), Longs.toByteArray(transactionId), Ints.toByteArray(deltaNumber), reservation);
        return RowLockMode.INCREMENT.createLock(key, null);
    }

    /**
     * Returns the lock that precedes a table lock on {@code keyspaceId}. Others can wait for it without waiting for the holders
     * of rows. It is not among the reservations of a counter, since no row has the key of its prefix.
     */
    public static Access createTableMarker(int keyspaceId) {
        return RowLockMode.INCREMENT.createLock(encodePrefix(Keys.getKeyspaceStart(keyspaceId)), null);
    }

    /** Returns a range that conflicts with every reservation of {@code counterKey}. */
    static Access createSearchRange(byte[] counterKey) {
        byte[] prefix = encodePrefix(counterKey);
        return RowLockMode.SHARED.createLock(prefix, Keys.getPrefixEnd(prefix));
    }

    static byte[] extractReservation(Access lock, Access searchRange) {
        return Arrays.copyOfRange(lock.key(), searchRange.key().length + Long.BYTES + Integer.BYTES, lock.key().length);
    }

    private static byte[] encodePrefix(byte[] counterKey) {
        return Bytes.concat(
                Keys.getKeyspaceStart(Keys.RESERVATION_KEYSPACE_ID), Ints.toByteArray(counterKey.length), counterKey);
    }
}
