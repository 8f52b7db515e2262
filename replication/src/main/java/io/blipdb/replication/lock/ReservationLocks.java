package io.blipdb.replication.lock;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The locks that publish the reservations of uncommitted guarded deltas; see {@link io.blipdb.replication.DeltaEvaluator}.
 * Each has a key of its own, so only a wait-only lock waits for one. That key consists of the length of the counter's key,
 * the counter's key, a transaction id, a write index and the reservation.
 */
public final class ReservationLocks {
    private static final int COUNTER_KEY_OFFSET = Keys.KEYSPACE_ID_BYTES + Integer.BYTES;

    private ReservationLocks() {}

    /** {@code writeIndex} distinguishes the deltas of one transaction. */
    public static Access createLock(byte[] counterKey, long transactionId, int writeIndex, byte[] reservation) {
        byte[] key = Bytes.concat(
                encodePrefix(counterKey), Longs.toByteArray(transactionId), Ints.toByteArray(writeIndex), reservation);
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

    /** Markers, which are in the same keyspace, end before a reservation would begin. */
    static boolean isReservation(Access lock) {
        return lock.kind() == AccessKind.DELTA
                && lock.end() == null
                && Keys.getKeyspaceId(lock.key()) == Keys.RESERVATION_KEYSPACE_ID
                && lock.key().length > getReservationOffset(lock);
    }

    static RowKey extractCounterKey(Access lock) {
        return new RowKey(Arrays.copyOfRange(lock.key(), COUNTER_KEY_OFFSET, getCounterKeyEnd(lock)));
    }

    public static RowKey extractReservation(Access lock) {
        return new RowKey(Arrays.copyOfRange(lock.key(), getReservationOffset(lock), lock.key().length));
    }

    static boolean isReservationOf(Access lock, byte[] counterKey) {
        return isReservation(lock)
                && Arrays.equals(
                        lock.key(), COUNTER_KEY_OFFSET, getCounterKeyEnd(lock), counterKey, 0, counterKey.length);
    }

    /** Ignores the transaction id, which changes when a session moves. */
    static boolean isSameReservation(Access lock, Access reservation) {
        byte[] key = reservation.key();
        int idOffset = getCounterKeyEnd(reservation);
        int idEnd = idOffset + Long.BYTES;
        return lock.key().length == key.length
                && Arrays.equals(lock.key(), 0, idOffset, key, 0, idOffset)
                && Arrays.equals(lock.key(), idEnd, key.length, key, idEnd, key.length);
    }

    private static int getCounterKeyEnd(Access lock) {
        return COUNTER_KEY_OFFSET + ByteBuffer.wrap(lock.key()).getInt(Keys.KEYSPACE_ID_BYTES);
    }

    private static int getReservationOffset(Access lock) {
        return getCounterKeyEnd(lock) + Long.BYTES + Integer.BYTES;
    }

    private static byte[] encodePrefix(byte[] counterKey) {
        return Bytes.concat(
                Keys.getKeyspaceStart(Keys.RESERVATION_KEYSPACE_ID), Ints.toByteArray(counterKey.length), counterKey);
    }
}
