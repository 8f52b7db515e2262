package io.blipdb.group.transport.tcp;

import io.blipdb.group.VersionRange;
import io.blipdb.group.transport.Transport;
import io.blipdb.group.transport.repair.ConnectionRepair;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import org.jspecify.annotations.Nullable;

/** The sending side of an authenticated connection. It joins length-prefixed packets into one buffer per flush. */
final class Connection {
    /** Senders that respect {@link #isWritable} stay near it. */
    static final int WRITABLE_LIMIT_BYTES = 1 << 20;

    /** Control and relayed packets are sent regardless of writability, and are dropped above this backlog. */
    private static final int QUEUE_LIMIT_BYTES = 2 * Transport.MAX_FRAME_BYTES;

    /** The plaintext of one TLS record. */
    private static final int MIN_BUFFER_BYTES = 16 << 10;

    /** More than a timeout or a probe causes in one tick. */
    private static final int LOSS_RETRANSMISSION_COUNT = 3;

    private final Channel channel;
    private final String peerSubject;
    private final Handshake handshake;
    private final ConnectionRepair repair;
    private @Nullable ByteBuf buffer;
    private long unflushedBytes;
    private long retransmissionCount;
    private int silentTickCount;

    Connection(Channel channel, String peerSubject, Handshake handshake, ConnectionRepair repair) {
        this.peerSubject = peerSubject;
        this.channel = channel;
        this.handshake = handshake;
        this.repair = repair;
        channel.config().setAllocator(ResidentBufferPool.getAllocator());
        // Above the water mark TLS stops encrypting, which would leave the repair nothing to send.
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(QUEUE_LIMIT_BYTES, QUEUE_LIMIT_BYTES));
    }

    ConnectionRepair getRepair() {
        return repair;
    }

    long getRemoteProcessId() {
        return handshake.processId();
    }

    VersionRange getRemoteVersions() {
        return handshake.versions();
    }

    String getPeerSubject() {
        return peerSubject;
    }

    boolean wasDialedLocally() {
        return channel.parent() == null;
    }

    boolean isActive() {
        return channel.isActive();
    }

    boolean isWritable() {
        return channel.isActive() && getBacklogBytes() < WRITABLE_LIMIT_BYTES;
    }

    /** Returns the size of the queued packets that neither the kernel has accepted nor datagrams have delivered. */
    long getBacklogBytes() {
        long pendingBytes =
                QUEUE_LIMIT_BYTES - channel.bytesBeforeUnwritable() + (buffer == null ? 0 : buffer.readableBytes());
        return Math.min(pendingBytes, repair.getUnacknowledgedBytes() + unflushedBytes);
    }

    int getSilentTickCount() {
        return silentTickCount;
    }

    void onTick(int idleTickCount) {
        repair.onTick(idleTickCount);
        silentTickCount++;
    }

    void checkRetransmissions() {
        long previousCount = retransmissionCount;
        retransmissionCount = SocketBackend.countRetransmissions(channel);
        if (retransmissionCount - previousCount >= LOSS_RETRANSMISSION_COUNT) {
            repair.onRetransmissions();
        }
    }

    void recordReceipt() {
        silentTickCount = 0;
    }

    /** Returns whether packets are dropped although the connection is open. */
    boolean isQueueFull() {
        return !channel.isWritable() && channel.isActive();
    }

    void send(byte[] header, byte[] body) {
        if (channel.isWritable()) {
            int packetBytes = header.length + body.length;
            reserveBuffer(packetBytes).writeInt(packetBytes).writeBytes(header).writeBytes(body);
        }
    }

    /** Sends the {@code block} that {@link PacketCompression} has made of a body of {@code bodyBytes}. */
    void sendCompressed(byte[] header, byte[] block, int bodyBytes) {
        if (channel.isWritable()) {
            int packetBytes = PacketCompression.OVERHEAD_BYTES + header.length + block.length;
            reserveBuffer(packetBytes)
                    .writeInt(packetBytes | PacketCompression.LENGTH_FLAG)
                    .writeInt(bodyBytes)
                    .writeByte(header.length)
                    .writeBytes(header)
                    .writeBytes(block);
        }
    }

    private ByteBuf reserveBuffer(int packetBytes) {
        if (buffer == null || buffer.writableBytes() < Integer.BYTES + packetBytes) {
            if (buffer != null) {
                channel.write(buffer, channel.voidPromise());
            }
            buffer = channel.alloc().directBuffer(Math.max(MIN_BUFFER_BYTES, Integer.BYTES + packetBytes));
        }
        unflushedBytes += packetBytes;
        return buffer;
    }

    void flush(long nowNanos) {
        ByteBuf filled = buffer;
        if (filled != null) {
            buffer = null;
            unflushedBytes = 0;
            channel.writeAndFlush(filled, channel.voidPromise());
        }
        repair.flushOutput(nowNanos);
    }

    void close() {
        if (buffer != null) {
            buffer.release();
            buffer = null;
        }
        Channels.abortChannel(channel);
    }
}
