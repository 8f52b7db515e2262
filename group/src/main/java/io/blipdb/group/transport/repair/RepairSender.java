package io.blipdb.group.transport.repair;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/**
 * The sending side of a connection's repair. It resends what the receiver reports as missing, and mirrors new bytes in
 * datagrams for as long as the receiver reports that TCP stalls.
 */
final class RepairSender {
    /** 50 ms after a reported stall, which is enough for the receiver to notice loss. */
    private static final int STALL_MIRRORING_TICK_COUNT = 10;

    /** Half a second after a reported gap. */
    private static final int LOSS_MIRRORING_TICK_COUNT = 100;

    /** Covers the several round trips that the most often lost of a few hundred segments needs at peak load. */
    static final int WINDOW_BYTES = 512 << 10;

    /** Until a gap shows loss, the stall may be congestion, which a copy of the whole stream would worsen. */
    private static final int STALL_WINDOW_BYTES = 16 << 10;

    /** Fits the smallest default receive buffer of a UDP socket. */
    private static final int MAX_BURST_BYTES = 64 << 10;

    /** Each delivered byte pays for this many resent ones, which bounds the extra load on a congested link. */
    private static final int RESEND_CREDIT_PER_BYTE = 2;

    private final SendHistory history;
    private final Consumer<Datagram> output;
    private long acknowledgedOffset;
    private long mirroredOffset;
    private long resendCreditBytes = WINDOW_BYTES;
    private int mirroringTickCount;
    private boolean isReportRequested;

    RepairSender(long initialOffset, Consumer<Datagram> output) {
        this.history = new SendHistory(initialOffset);
        this.output = output;
    }

    long getUnacknowledgedBytes() {
        return history.getEndOffset() - acknowledgedOffset;
    }

    void recordWrite(ByteBuf bytes) {
        history.appendBytes(bytes);
    }

    void onTick() {
        mirroringTickCount = Math.max(0, mirroringTickCount - 1);
        addResendCredit(Datagram.MAX_SEGMENT_BYTES);
    }

    /** Sends an empty segment, so that the receiver reports the offset from which mirroring then starts. */
    void requestReport() {
        isReportRequested = true;
        output.accept(new Datagram.Segment(acknowledgedOffset, new byte[0]));
    }

    void onReport(Datagram.Report report) {
        // Nothing helps a receiver whose next byte has left the history.
        if (report.receivedOffset() < Math.max(acknowledgedOffset, history.getStartOffset())
                || report.receivedOffset() > history.getEndOffset()) {
            return;
        }
        addResendCredit(RESEND_CREDIT_PER_BYTE * (report.receivedOffset() - acknowledgedOffset));
        acknowledgedOffset = report.receivedOffset();
        mirroredOffset = Math.max(mirroredOffset, acknowledgedOffset);
        if (report.missingRanges().stream().anyMatch(range -> range.endOffset() < history.getEndOffset())) {
            mirroringTickCount = LOSS_MIRRORING_TICK_COUNT;
        } else if (report.tcpState() != Datagram.TcpState.CURRENT || isReportRequested) {
            mirroringTickCount = Math.max(mirroringTickCount, STALL_MIRRORING_TICK_COUNT);
        }
        isReportRequested = false;
        // Silence alone is mostly a scheduling delay. A few segments suffice for the receiver to tell it from a stall.
        long limitOffset = Math.min(history.getEndOffset(), mirroredOffset + 3L * Datagram.MAX_SEGMENT_BYTES);
        for (ByteRange range : report.missingRanges()) {
            long startOffset = Math.clamp(range.startOffset(), acknowledgedOffset, limitOffset);
            long endOffset =
                    Math.clamp(range.endOffset(), startOffset, Math.min(limitOffset, startOffset + resendCreditBytes));
            resendCreditBytes -= endOffset - startOffset;
            sendSegments(startOffset, endOffset);
        }
    }

    void mirrorNewBytes() {
        int windowBytes = mirroringTickCount > STALL_MIRRORING_TICK_COUNT ? WINDOW_BYTES : STALL_WINDOW_BYTES;
        long endOffset =
                Longs.min(history.getEndOffset(), acknowledgedOffset + windowBytes, mirroredOffset + MAX_BURST_BYTES);
        if (mirroringTickCount > 0 && mirroredOffset >= history.getStartOffset() && mirroredOffset < endOffset) {
            sendSegments(mirroredOffset, endOffset);
            mirroredOffset = endOffset;
        }
    }

    private void addResendCredit(long creditBytes) {
        resendCreditBytes = Math.min(WINDOW_BYTES, resendCreditBytes + creditBytes);
    }

    private void sendSegments(long startOffset, long endOffset) {
        for (long offset = startOffset; offset < endOffset; offset += Datagram.MAX_SEGMENT_BYTES) {
            int length = (int) Math.min(endOffset - offset, Datagram.MAX_SEGMENT_BYTES);
            output.accept(new Datagram.Segment(offset, history.copyBytes(offset, length)));
        }
    }
}
