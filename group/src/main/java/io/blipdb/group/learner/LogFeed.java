package io.blipdb.group.learner;

import io.blipdb.group.format.LearnerMessage.Subscription;
import io.blipdb.group.format.Message;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.order.CachedEntries;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.transport.LearnerLinks.Downlink;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Pushes the committed entries to one learner, within a window that follows the delay of its reports. */
final class LogFeed {
    private static final long MIN_WINDOW_BYTES = 512 << 10;
    /** Enough for 100 MB/s at a round trip of 150 ms. */
    private static final long MAX_WINDOW_BYTES = 16 << 20;
    /** Charged for each frame, so that the window also bounds the number of tiny ones. */
    private static final int FRAME_OVERHEAD_BYTES = 256;

    private record SentFrame(long lastSeqno, int sizeBytes, long sentNanos) {}

    private final NodeContext context;
    private final EntryFrames frames;
    private final Downlink link;
    private final Subscription subscription;
    private final Deque<SentFrame> sentFrames = new ArrayDeque<>();
    private long sentSeqno;
    private long sentBytes;
    private long windowBytes = 4 * MIN_WINDOW_BYTES;
    private long lowestRoundTripNanos = Long.MAX_VALUE;
    private boolean isReading;

    LogFeed(NodeContext context, EntryFrames frames, Downlink link, Subscription subscription) {
        this.context = context;
        this.frames = frames;
        this.link = link;
        this.subscription = subscription;
        this.sentSeqno = subscription.lastSeqno();
    }

    /** Returns whether {@code next}, which arrived on {@code nextLink}, needs no new feed. */
    boolean isContinuedBy(Downlink nextLink, Subscription next) {
        return link.equals(nextLink) && next.attempt() == subscription.attempt();
    }

    Subscription getProgress() {
        return new Subscription(subscription.sourceId(), subscription.attempt(), sentSeqno);
    }

    /**
     * Advances and resizes the window for a report that echoes a digest from {@code roundTripNanos} ago. The frames' own
     * latencies cannot show the link's: the learner may have had their entries from an earlier source.
     */
    void recordReceipt(long seqno, long roundTripNanos) {
        // A delay that the smallest window does not remove belongs to the link, whose route may have changed.
        lowestRoundTripNanos =
                windowBytes == MIN_WINDOW_BYTES ? roundTripNanos : Math.min(lowestRoundTripNanos, roundTripNanos);
        // An earlier source may have delivered entries that the local log discards before they are sent.
        sentSeqno = Math.max(sentSeqno, seqno);
        while (!sentFrames.isEmpty() && sentFrames.getFirst().lastSeqno() <= seqno) {
            SentFrame frame = sentFrames.removeFirst();
            sentBytes -= frame.sizeBytes();
            long latencyNanos = context.clock().getNowNanos() - frame.sentNanos();
            boolean isQueueing =
                    latencyNanos - lowestRoundTripNanos > context.timeouts().handoverNanos() / 2;
            windowBytes = Math.clamp(
                    windowBytes + (isQueueing ? -frame.sizeBytes() : frame.sizeBytes()) / 2,
                    MIN_WINDOW_BYTES,
                    MAX_WINDOW_BYTES);
        }
    }

    void sendEntries() {
        Log log = context.replica().getLog();
        long committedSeqno = context.replica().getCommitted().seqno();
        while (sentSeqno < committedSeqno
                && sentSeqno + 1 >= log.getFirstSeqno()
                && sentBytes < windowBytes
                && !isReading
                && link.isWritable()) {
            EntryFrames.EncodedEntries cached = frames.encodeCachedEntries(sentSeqno + 1);
            if (cached != null) {
                sendFrame(cached);
            } else {
                isReading = true;
                log.read(sentSeqno + 1, Message.Entries.TARGET_SIZE_BYTES, this::onRead);
            }
        }
    }

    private void onRead(List<LogEntry> entries) {
        isReading = false;
        if (!entries.isEmpty()) {
            sendFrame(frames.encodeEntries(CachedEntries.trimAfter(
                    entries, context.replica().getCommitted().seqno())));
            sendEntries();
        }
    }

    private void sendFrame(EntryFrames.EncodedEntries encoded) {
        sentSeqno = encoded.lastSeqno();
        sentFrames.add(new SentFrame(
                sentSeqno,
                encoded.frame().length + FRAME_OVERHEAD_BYTES,
                context.clock().getNowNanos()));
        sentBytes += sentFrames.getLast().sizeBytes();
        link.sendFrame(encoded.frame());
    }
}
