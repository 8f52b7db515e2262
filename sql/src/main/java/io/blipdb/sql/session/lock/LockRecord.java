package io.blipdb.sql.session.lock;

import java.nio.ByteBuffer;

/** The replicated value of a named lock: the member and the connection that hold it. */
record LockRecord(int memberId, long connectionId) {
    static LockRecord decode(byte[] value) {
        ByteBuffer buffer = ByteBuffer.wrap(value);
        return new LockRecord(buffer.getInt(), buffer.getLong());
    }

    byte[] encode() {
        return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(memberId)
                .putLong(connectionId)
                .array();
    }
}
