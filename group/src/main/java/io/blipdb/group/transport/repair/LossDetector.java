package io.blipdb.group.transport.repair;

/**
 * Finds loss from the gaps between segments. A stall of TCP is no sign of it, since datagrams also overtake TCP when a
 * queue has shrunk its congestion window, and routing around a link that is merely full overloads the others.
 */
final class LossDetector {
    /**
     * A gap weighs as much as this many segments without one, so a lower loss ratio and occasional reordering do not
     * count.
     */
    private static final int GAP_WEIGHT = 16;

    /** Three gaps in quick succession. */
    private static final int LOSS_SCORE = 2 * GAP_WEIGHT + 1;

    /** Half a second. */
    private static final int LOSSY_TICK_COUNT = 100;

    private long highestEndOffset;
    private int score;
    private int lossyTickCount;

    boolean isLossy() {
        return lossyTickCount > 0;
    }

    void onSegment(Datagram.Segment segment, long deliveredOffset) {
        if (segment.offset() < highestEndOffset) {
            return;
        }
        boolean followsGap = segment.offset() > Math.max(deliveredOffset, highestEndOffset);
        highestEndOffset = segment.offset() + segment.bytes().length;
        score = Math.clamp(score + (followsGap ? GAP_WEIGHT : -1L), 0, LOSS_SCORE);
        if (score == LOSS_SCORE) {
            recordLoss();
        }
    }

    void recordLoss() {
        lossyTickCount = LOSSY_TICK_COUNT;
    }

    void onTick() {
        score = Math.max(0, score - 1);
        lossyTickCount = Math.max(0, lossyTickCount - 1);
    }
}
