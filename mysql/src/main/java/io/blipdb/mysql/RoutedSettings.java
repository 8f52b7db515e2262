package io.blipdb.mysql;

import io.blipdb.router.protocol.Fields;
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
        return new RoutedSettings(
                source.readLong(),
                Fields.readAddress(source),
                new Authenticator.Handshake(
                        source.readInt(), source.readBoolean(), source.readBoolean(), Fields.readArray(source)),
                Fields.readArray(source));
    }

    byte[] encode() {
        ByteBuf target = Unpooled.buffer().writeLong(connectionId);
        Fields.writeAddress(target, address);
        target.writeInt(handshake.capabilityFlags())
                .writeBoolean(handshake.isEncrypted())
                .writeBoolean(handshake.hasSentKeyRequest());
        Fields.writeArray(target, handshake.nonce());
        Fields.writeArray(target, session);
        return ByteBufUtil.getBytes(target);
    }
}
