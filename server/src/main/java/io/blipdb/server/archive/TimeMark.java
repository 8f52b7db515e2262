package io.blipdb.server.archive;

import java.nio.ByteBuffer;

/**
 * Relates the log to a node's clock. Every commit that was acknowledged before {@code startMillis} is at or before
 * {@code seqno}, and everything through {@code seqno} was committed before {@code endMillis}.
 */
record TimeMark(long startMillis, long seqno, long endMillis) {
    static TimeMark decode(ByteBuffer record) {
        return new TimeMark(record.getLong(), record.getLong(), record.getLong());
    }

    byte[] encode() {
        return ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(startMillis)
                .putLong(seqno)
                .putLong(endMillis)
                .array();
    }
}
