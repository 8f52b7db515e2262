package io.blipdb.mysql;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps client sockets from taking the file descriptors that the log, the store and the peers need. As a handler of the
 * listener, it leaves further sockets in the kernel's backlog.
 */
final class SocketLimit extends ChannelInboundHandlerAdapter {
    private static final int RESERVED_DESCRIPTOR_COUNT = 1024;

    /** Sockets that receive error 1040, after which a router can still start a channel. */
    private static final int REFUSED_SOCKET_COUNT = 64;

    private final AtomicInteger socketCount = new AtomicInteger();
    private final long maxSocketCount;

    SocketLimit() {
        long descriptorLimit = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : -1;
        maxSocketCount = descriptorLimit < 0
                ? Integer.MAX_VALUE
                : descriptorLimit - Math.clamp(RESERVED_DESCRIPTOR_COUNT, descriptorLimit / 4, descriptorLimit / 2);
    }

    /** Returns the number of open sockets above which a client must get error 1040. */
    long getMaxAdmittedCount() {
        return maxSocketCount - REFUSED_SOCKET_COUNT;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object socket) {
        if (socketCount.incrementAndGet() >= maxSocketCount) {
            updateAutoRead(context.channel());
        }
        // A socket notifies listeners on its event loop, which the next handler assigns.
        context.fireChannelRead(socket);
        ((Channel) socket).closeFuture().addListener(_ -> {
            if (socketCount.getAndDecrement() == maxSocketCount
                    && context.channel().isOpen()) {
                context.executor().execute(() -> updateAutoRead(context.channel()));
            }
        });
    }

    private void updateAutoRead(Channel listener) {
        listener.config().setAutoRead(socketCount.get() < maxSocketCount);
    }
}
