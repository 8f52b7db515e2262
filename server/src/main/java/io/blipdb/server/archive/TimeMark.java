package io.blipdb.server.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Relates the log to a node's clock. Every commit that was acknowledged before {@code startMillis} is at or before
 * {@code seqno}, and everything through {@code seqno} was committed before {@code endMillis}.
 */
record TimeMark(long startMillis, long seqno, long endMillis) {
    static TimeMark decode(ByteBuffer record) {
        return new TimeMark(record.getLong(), record.getLong(), record.getLong());
    }

    static List<TimeMark> readAll(ArchiveFile file) throws IOException {
        List<TimeMark> marks = new ArrayList<>();
        try (var reader = file.openReader()) {
            for (ByteBuffer record = reader.readRecord(); record != null; record = reader.readRecord()) {
                marks.add(decode(record));
            }
        }
        return marks;
    }

    byte[] encode() {
        return ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(startMillis)
                .putLong(seqno)
                .putLong(endMillis)
                .array();
    }
}
