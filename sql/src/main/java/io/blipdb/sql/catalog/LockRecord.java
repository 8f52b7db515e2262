package io.blipdb.sql.catalog;

import java.nio.ByteBuffer;

/**
 * The replicated value of a named lock or a table lock: the member and the connection that hold it.
 *
 * @param moveCount how often the connection had moved to another node. Release 0.1.0 neither writes nor reads it.
 * @param isMovable whether a router may take the lock to another node. Releases up to 0.2.0 neither write nor read it.
 */
public record LockRecord(int memberId, long connectionId, int moveCount, boolean isMovable) {
    public static LockRecord decode(byte[] value) {
        ByteBuffer buffer = ByteBuffer.wrap(value);
        return new LockRecord(
                buffer.getInt(),
                buffer.getLong(),
                buffer.hasRemaining() ? buffer.getInt() : 0,
                buffer.hasRemaining() && buffer.get() != 0);
    }

    public byte[] encode() {
        return ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES + 1)
                .putInt(memberId)
                .putLong(connectionId)
                .putInt(moveCount)
                .put((byte) (isMovable ? 1 : 0))
                .array();
    }
}
