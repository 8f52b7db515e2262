package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;

/** One part of a session's state, which only nodes interpret. As a change, an empty {@code value} deletes the key. */
public record StateEntry(long key, byte[] value) {
    public static StateEntry readFrom(ByteBuf source) {
        return new StateEntry(source.readLong(), Fields.readArray(source));
    }

    public void writeTo(ByteBuf target) {
        Fields.writeArray(target.writeLong(key), value);
    }
}
