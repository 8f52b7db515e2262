package io.blipdb.mysql;

import io.blipdb.router.protocol.Fields;
import io.blipdb.sql.type.Collation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.InetSocketAddress;

/**
 * The part of a routed session's state that replaces a login, and is therefore signed.
 *
 * @param session a result of {@code SessionMigration.exportSettings}
 */
record RoutedSettings(long connectionId, InetSocketAddress address, Authenticator.Handshake handshake, byte[] session) {
    /** The key of the latest settings in a router's state. Positive keys are the ids of prepared statements. */
    static final long LATEST_KEY = -1;

    /** The key of the settings with which the open transaction started, if they differ from the latest. */
    static final long BASE_KEY = -2;

    static RoutedSettings decode(byte[] bytes) {
        ByteBuf source = Unpooled.wrappedBuffer(bytes);
        long connectionId = source.readLong();
        InetSocketAddress address = Fields.readAddress(source);
        int capabilityFlags = source.readInt();
        boolean isEncrypted = source.readBoolean();
        boolean hasSentKeyRequest = source.readBoolean();
        byte[] nonce = Fields.readArray(source);
        byte[] session = Fields.readArray(source);
        // Release 0.4.0 neither writes nor reads this field.
        Collation collation = source.isReadable()
                ? Collation.findById(source.readUnsignedShort()).orElseThrow()
                : Collation.DEFAULT;
        return new RoutedSettings(
                connectionId,
                address,
                new Authenticator.Handshake(capabilityFlags, isEncrypted, hasSentKeyRequest, nonce, collation),
                session);
    }

    byte[] encode() {
        ByteBuf target = Unpooled.buffer().writeLong(connectionId);
        Fields.writeAddress(target, address);
        target.writeInt(handshake.capabilityFlags())
                .writeBoolean(handshake.isEncrypted())
                .writeBoolean(handshake.hasSentKeyRequest());
        Fields.writeArray(target, handshake.nonce());
        Fields.writeArray(target, session);
        target.writeShort(handshake.collation().getId());
        return ByteBufUtil.getBytes(target);
    }
}
