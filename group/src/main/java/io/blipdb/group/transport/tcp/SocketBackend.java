package io.blipdb.group.transport.tcp;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses Netty's epoll implementation where its native library loads, and NIO elsewhere. */
public final class SocketBackend {
    private static final Logger LOGGER = LoggerFactory.getLogger(SocketBackend.class);
    private static final int IPPROTO_TCP = 6;
    private static final ChannelOption<Integer> TCP_THIN_LINEAR_TIMEOUTS =
            new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", IPPROTO_TCP, 16);
    private static final ChannelOption<Integer> TCP_RTO_MIN_US =
            new IntegerUnixChannelOption("TCP_RTO_MIN_US", IPPROTO_TCP, 45);
    private static final int MIN_RETRANSMISSION_TIMEOUT_MICROS = 8000;

    /** Enough to keep a fast link busy while the event loop waits for a CPU. */
    private static final long MAX_UNSENT_BYTES = 1 << 20;

    private SocketBackend() {}

    public static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    public static ServerSocketChannel createServerChannel() {
        return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    /** Returns whether a backlog stays in the process, where it can be measured, instead of in the socket's buffer. */
    static boolean canLimitUnsentBytes() {
        return Epoll.isAvailable();
    }

    static void limitUnsentBytes(ChannelConfig config, long limitBytes) {
        config.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, limitBytes);
    }

    /** Limits the unsent bytes and makes TCP retransmit early. An NIO channel ignores these options. */
    static void setLinuxOptions(ChannelConfig config) {
        try {
            limitUnsentBytes(config, MAX_UNSENT_BYTES);
            config.setOption(TCP_THIN_LINEAR_TIMEOUTS, 1);
            config.setOption(TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT_MICROS);
        } catch (ChannelException e) {
            LOGGER.debug("TCP keeps its minimum retransmission timeout, as before Linux 6.15", e);
        }
    }

    /** Returns how many segments TCP has retransmitted on {@code channel}, or 0 if that is unknown. */
    static long countRetransmissions(Channel channel) {
        try {
            return channel instanceof EpollSocketChannel socket && socket.isActive()
                    ? socket.tcpInfo().totalRetrans()
                    : 0;
        } catch (ChannelException e) {
            LOGGER.debug("TCP_INFO is unavailable", e);
            return 0;
        }
    }

    static DatagramChannel createDatagramChannel() {
        return Epoll.isAvailable() ? new EpollDatagramChannel() : new NioDatagramChannel();
    }

    static SocketChannel createChannel() {
        return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    }
}
