package io.blipdb.group.transport.repair;

import io.blipdb.group.transport.repair.Datagram.TcpState;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** The repair of both directions of one connection. It has no I/O or clock of its own. */
public final class ConnectionRepair {

    private final RepairSender sender;
    private final RepairReceiver receiver;

    private boolean hasTcpFailed;

    ConnectionRepair(long writtenOffset, long readOffset, Consumer<ByteBuf> streamConsumer, Consumer<Datagram> output) {
        sender = new RepairSender(writtenOffset, output);
        receiver = new RepairReceiver(readOffset, streamConsumer, output);
    }

    /** Returns an upper bound on the written bytes that have not arrived. It is tight only during a repair. */
    public long getUnacknowledgedBytes() {
        return sender.getUnacknowledgedBytes();
    }

    /** Returns whether the incoming direction has recently lost packets. */
    public boolean isLossy() {
        return receiver.isLossy();
    }

    /** Returns whether TCP has fallen so far behind, in either direction, that the connection should be replaced. */
    public boolean hasTcpFailed() {
        return hasTcpFailed;
    }

    /** Call it every 5 ms. The other end is expected to write at least once per {@code idleTickCount} ticks. */
    public void onTick(int idleTickCount) {
        sender.onTick();
        receiver.onTick(idleTickCount);
        hasTcpFailed |= receiver.getTcpState() == TcpState.FAILED;
    }

    /** Reports that TCP is retransmitting. It may then fall behind without ever being silent at the receiver. */
    public void onRetransmissions() {
        sender.requestReport();
    }

    /** Sends the datagrams that are due. Call it after the connection's own flush. */
    public void flushOutput(long nowNanos) {
        sender.mirrorNewBytes();
        receiver.reportSegments(nowNanos);
    }

    void recordWrite(ByteBuf bytes) {
        sender.recordWrite(bytes);
    }

    void onTcpBytes(ByteBuf bytes) {
        receiver.onTcpBytes(bytes);
    }

    void onDatagram(Datagram datagram) {
        switch (datagram) {
            case Datagram.Segment segment -> receiver.onSegment(segment);
            case Datagram.Report report -> {
                hasTcpFailed |= report.tcpState() == TcpState.FAILED;
                sender.onReport(report);
            }
        }
    }
}
