package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;

/** A member of the cluster with the address at which it accepts clients. {@code port} is 0 while that is unknown. */
public record NodeAddress(String name, String zone, String host, int port) {
    public static NodeAddress readFrom(ByteBuf source) {
        return new NodeAddress(
                Fields.readString(source),
                Fields.readString(source),
                Fields.readString(source),
                source.readUnsignedShort());
    }

    public void writeTo(ByteBuf target) {
        Fields.writeString(target, name);
        Fields.writeString(target, zone);
        Fields.writeString(target, host);
        target.writeShort(port);
    }
}
