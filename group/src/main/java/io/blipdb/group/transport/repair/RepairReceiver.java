package io.blipdb.group.transport.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.transport.repair.Datagram.TcpState;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** The receiving side of a connection's repair. It reports silence and gaps, and sends nothing on a healthy link. */
final class RepairReceiver {
    private static final long MIN_REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
    private static final int STALL_TICK_COUNT = 2;
    private static final long STALL_LAG_BYTES = 128 << 10;

    /** 150 ms. Congestion does not stall TCP for so long while datagrams pass. */
    private static final int LONG_STALL_TICK_COUNT = 30;

    private static final int FAILURE_TICK_COUNT = 100;
    private static final long FAILURE_LAG_BYTES = 4 << 20;

    /** Two seconds. Datagrams bridge TCP's stalls, but do not keep a link up on which TCP is blocked. */
    private static final int MAX_TCP_SILENCE_TICK_COUNT = 400;

    private final LossDetector lossDetector = new LossDetector();
    private final StreamMerger merger;
    private final Consumer<Datagram> output;

    /** The first tick after a receipt raises these counts to 0, since it ends no whole interval of silence. */
    private long silentTickCount;

    private long tcpSilentTickCount;
    private long bridgedTickCount;
    private long lastReportNanos;
    private boolean hasUnreportedSegments;

    RepairReceiver(long initialOffset, Consumer<ByteBuf> streamConsumer, Consumer<Datagram> output) {
        this.output = output;
        this.merger = new StreamMerger(initialOffset, bytes -> {
            silentTickCount = -1;
            streamConsumer.accept(bytes);
        });
    }

    TcpState getTcpState() {
        if (!merger.isTcpBehind()) {
            return TcpState.CURRENT;
        }
        if (tcpSilentTickCount >= FAILURE_TICK_COUNT || merger.getTcpLagBytes() > FAILURE_LAG_BYTES) {
            return TcpState.FAILED;
        }
        boolean isStalled =
                tcpSilentTickCount >= STALL_TICK_COUNT || (isLossy() && merger.getTcpLagBytes() > STALL_LAG_BYTES);
        return isStalled ? TcpState.STALLED : TcpState.CURRENT;
    }

    boolean isLossy() {
        return lossDetector.isLossy();
    }

    void onTcpBytes(ByteBuf bytes) {
        tcpSilentTickCount = -1;
        merger.addTcpBytes(bytes);
    }

    void onSegment(Datagram.Segment segment) {
        hasUnreportedSegments = true;
        lossDetector.onSegment(segment, merger.getDeliveredOffset());
        merger.addSegment(segment);
    }

    /** Asks for whatever may have been sent, once the stream has been silent for {@code idleTickCount} ticks. */
    void onTick(int idleTickCount) {
        tcpSilentTickCount++;
        lossDetector.onTick();
        bridgedTickCount = getTcpState() == TcpState.CURRENT ? 0 : bridgedTickCount + 1;
        if (bridgedTickCount >= (isLossy() ? 1 : LONG_STALL_TICK_COUNT)) {
            lossDetector.recordLoss();
        }
        if (++silentTickCount >= idleTickCount) {
            sendReport(true);
        }
    }

    void reportSegments(long nowNanos) {
        if (hasUnreportedSegments && Math.abs(nowNanos - lastReportNanos) >= MIN_REPORT_INTERVAL_NANOS) {
            lastReportNanos = nowNanos;
            sendReport(false);
        }
    }

    private void sendReport(boolean includesTail) {
        hasUnreportedSegments = false;
        if (tcpSilentTickCount < MAX_TCP_SILENCE_TICK_COUNT) {
            output.accept(new Datagram.Report(
                    getTcpState(), merger.getDeliveredOffset(), merger.listMissingRanges(includesTail)));
        }
    }
}
