package io.blipdb.mysql;

import io.blipdb.router.protocol.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.InetSocketAddress;

/** What a node has chosen for a greeting. It is signed, since a router must not choose the nonce. */
record LoginTicket(long connectionId, InetSocketAddress address, byte[] nonce) {
    static LoginTicket decode(byte[] bytes) {
        ByteBuf source = Unpooled.wrappedBuffer(bytes);
        return new LoginTicket(source.readLong(), Fields.readAddress(source), Fields.readArray(source));
    }

    byte[] encode() {
        ByteBuf target = Unpooled.buffer().writeLong(connectionId);
        Fields.writeAddress(target, address);
        Fields.writeArray(target, nonce);
        return ByteBufUtil.getBytes(target);
    }
}
