package io.blipdb.group.format;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;

/** An entry's epoch and seqno. Two logs that share a position are identical up to it; the greater one is better. */
public record LogPosition(long epoch, long seqno) {
    public static final LogPosition ZERO = new LogPosition(0, 0);
    static final int SIZE_BYTES = 2 * Long.BYTES;

    public boolean isAfter(LogPosition other) {
        return epoch != other.epoch ? epoch > other.epoch : seqno > other.seqno;
    }

    /** Returns whether this position has a later epoch but no higher seqno, so that no log contains both. */
    public boolean contradicts(LogPosition other) {
        return epoch > other.epoch && seqno <= other.seqno;
    }

    public static LogPosition max(LogPosition first, LogPosition second) {
        return second.isAfter(first) ? second : first;
    }

    void writeTo(ByteBuffer target) {
        target.putLong(epoch).putLong(seqno);
    }

    static LogPosition readFrom(ByteBuffer source) {
        long epoch = source.getLong();
        long seqno = source.getLong();
        checkArgument(epoch >= 0 && seqno >= 0, "negative log position: epoch %s, seqno %s", epoch, seqno);
        return new LogPosition(epoch, seqno);
    }
}
