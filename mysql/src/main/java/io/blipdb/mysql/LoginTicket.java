package io.blipdb.mysql;

import io.blipdb.router.protocol.Fields;
import io.blipdb.sql.session.Login;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * What a node has chosen for a login. It is signed, since a router must not choose the nonce.
 *
 * @param steps the challenges after the greeting, which depend on the passwords that the node has cached
 */
record LoginTicket(long connectionId, InetSocketAddress address, byte[] nonce, List<Login.Step> steps) {
    private static final int PLUGIN_MISMATCH = 0;
    private static final int KEY_REQUEST = 1;
    private static final int PASSWORD_REQUEST = 2;

    static LoginTicket decode(byte[] bytes) {
        ByteBuf source = Unpooled.wrappedBuffer(bytes);
        return new LoginTicket(
                source.readLong(),
                Fields.readAddress(source),
                Fields.readArray(source),
                Fields.readList(source, LoginTicket::readStep));
    }

    byte[] encode() {
        ByteBuf target = Unpooled.buffer().writeLong(connectionId);
        Fields.writeAddress(target, address);
        Fields.writeArray(target, nonce);
        Fields.writeList(target, steps, LoginTicket::writeStep);
        return ByteBufUtil.getBytes(target);
    }

    private static Login.Step readStep(ByteBuf source) {
        int kind = source.readByte();
        return switch (kind) {
            case PLUGIN_MISMATCH -> new Login.PluginMismatch(Fields.readString(source));
            case KEY_REQUEST -> new Login.KeyRequest(Fields.readArray(source));
            case PASSWORD_REQUEST -> new Login.PasswordRequest();
            default -> throw new IllegalArgumentException("a login ticket has a step of kind " + kind);
        };
    }

    private static void writeStep(Login.Step step, ByteBuf target) {
        switch (step) {
            case Login.PluginMismatch(String pluginName) ->
                Fields.writeString(target.writeByte(PLUGIN_MISMATCH), pluginName);
            case Login.KeyRequest(byte[] keyNonce) -> Fields.writeArray(target.writeByte(KEY_REQUEST), keyNonce);
            case Login.PasswordRequest _ -> target.writeByte(PASSWORD_REQUEST);
        }
    }
}
