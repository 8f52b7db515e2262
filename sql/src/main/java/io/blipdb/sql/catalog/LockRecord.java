package io.blipdb.sql.catalog;

import java.nio.ByteBuffer;

/** The replicated value of a named lock or a table lock: the member and the connection that hold it. */
public record LockRecord(int memberId, long connectionId) {
    public static LockRecord decode(byte[] value) {
        ByteBuffer buffer = ByteBuffer.wrap(value);
        return new LockRecord(buffer.getInt(), buffer.getLong());
    }

    public byte[] encode() {
        return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(memberId)
                .putLong(connectionId)
                .array();
    }
}
