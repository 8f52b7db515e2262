package io.blipdb.group.transport.repair;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's UDP socket, which the repairs of all its connections share. It is confined to their event loop. */
public final class RepairSocket {
    /** A remote port to which nothing is sent. */
    public static final int UNKNOWN_PORT = 0;

    private static final Logger LOGGER = LoggerFactory.getLogger(RepairSocket.class);
    private static final int SOCKET_BUFFER_BYTES = 4 << 20;
    private static final int MAX_DATAGRAM_BYTES = 1280;
    private static final int MAX_DATAGRAMS_PER_READ = 256;

    private final DatagramChannel channel;
    private final Map<Long, ConnectionRepair> repairsByToken = new HashMap<>();
    private boolean hasUnflushedDatagrams;

    public RepairSocket(DatagramChannel channel) {
        this.channel = channel;
    }

    /** Starts listening. A failure is only logged, since connections work without repair. */
    public void bind(EventLoop eventLoop, SocketAddress address) {
        channel.config().setOption(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES);
        channel.config()
                .setRecvByteBufAllocator(
                        new FixedRecvByteBufAllocator(MAX_DATAGRAM_BYTES).maxMessagesPerRead(MAX_DATAGRAMS_PER_READ));
        channel.pipeline().addLast(new DatagramDispatcher());
        eventLoop.register(channel);
        channel.bind(address).addListener(result -> {
            if (!result.isSuccess()) {
                LOGGER.warn(
                        "Cannot listen for UDP on {}, so packet loss will delay this node: {}",
                        address,
                        result.cause().getMessage());
            }
        });
    }

    /**
     * Starts the repair of an authenticated {@code connection} that has a {@link RepairHandler}. Datagrams go to
     * {@code remotePort} at the connection's other end, never to the source address of a datagram.
     */
    public ConnectionRepair startRepair(Channel connection, IntSupplier remotePort, long remoteToken) {
        InetAddress host = ((InetSocketAddress) connection.remoteAddress()).getAddress();
        RepairHandler handler = connection.pipeline().get(RepairHandler.class);
        ConnectionRepair repair = handler.startRepair(
                connection.pipeline().context(handler),
                datagram -> sendDatagram(new InetSocketAddress(host, remotePort.getAsInt()), remoteToken, datagram));
        repairsByToken.put(handler.getToken(), repair);
        connection.closeFuture().addListener(_ -> repairsByToken.remove(handler.getToken()));
        return repair;
    }

    public void flush() {
        if (hasUnflushedDatagrams) {
            hasUnflushedDatagrams = false;
            channel.flush();
        }
    }

    private void sendDatagram(InetSocketAddress destination, long token, Datagram datagram) {
        if (!channel.isWritable()) {
            flush();
        }
        if (channel.isActive() && channel.isWritable() && destination.getPort() != UNKNOWN_PORT) {
            ByteBuf content = channel.alloc().directBuffer(MAX_DATAGRAM_BYTES).writeLong(token);
            datagram.writeTo(content);
            channel.write(new DatagramPacket(content, destination), channel.voidPromise());
            hasUnflushedDatagrams = true;
        }
    }

    private final class DatagramDispatcher extends SimpleChannelInboundHandler<DatagramPacket> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            ByteBuf content = packet.content();
            ConnectionRepair repair = content.isReadable(Long.BYTES) ? repairsByToken.get(content.readLong()) : null;
            Datagram datagram = Datagram.readFrom(content);
            if (repair != null && datagram != null) {
                repair.onDatagram(datagram);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // A send that a local firewall refuses is one more lost packet.
            LOGGER.debug("A repair datagram failed", cause);
        }
    }
}
