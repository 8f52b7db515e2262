package io.blipdb.router.core;

import io.netty.buffer.ByteBuf;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** A client that discards all output at once. */
class DiscardingClient implements ClientLink {
    @Override
    public InetSocketAddress getAddress() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    }

    @Override
    public void writeOutput(ByteBuf bytes) {}

    @Override
    public long getPendingBytes() {
        return 0;
    }

    @Override
    public void setReading(boolean isReading) {}

    @Override
    public void startTls(ByteBuf pendingInput) {
        pendingInput.release();
    }

    @Override
    public void close() {}
}
