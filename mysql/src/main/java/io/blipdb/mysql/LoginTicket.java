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
        return source.readBoolean()
                ? new Login.KeyRequest(Fields.readArray(source))
                : new Login.PluginMismatch(Fields.readString(source));
    }

    private static void writeStep(Login.Step step, ByteBuf target) {
        switch (step) {
            case Login.KeyRequest(byte[] keyNonce) -> Fields.writeArray(target.writeBoolean(true), keyNonce);
            case Login.PluginMismatch(String pluginName) -> Fields.writeString(target.writeBoolean(false), pluginName);
        }
    }
}
