package io.blipdb.group.format;

import java.nio.ByteBuffer;

/** A commit position that one incarnation has reached, as the hint of its log. Unlike a witness, it survives a reboot. */
public record CommitHint(long incarnation, LogPosition committed) {
    public byte[] encode() {
        ByteBuffer target = ByteBuffer.allocate(Long.BYTES + LogPosition.SIZE_BYTES);
        committed.writeTo(target.putLong(incarnation));
        return target.array();
    }

    /** Decodes {@code encoded}; if it is empty, returns a hint that matches no incarnation. */
    public static CommitHint decode(byte[] encoded) {
        ByteBuffer source = ByteBuffer.wrap(encoded);
        return source.hasRemaining()
                ? new CommitHint(source.getLong(), LogPosition.readFrom(source))
                : new CommitHint(0, LogPosition.ZERO);
    }
}
