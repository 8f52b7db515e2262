package io.blipdb.group.order;

import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.Role;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Pushes the sequencer's new entries, encoded once, to every member that keeps up. It never retransmits and tracks no
 * follower's position: a member that misses a frame pulls it through {@link CatchUp}, so it slows nobody.
 */
public final class EntryStreamer {

    private final NodeContext context;
    private final List<LogEntry> newEntries = new ArrayList<>();
    private final Map<Integer, FrameQueue> queuesByMemberId = new HashMap<>();

    public EntryStreamer(NodeContext context) {
        this.context = context;
    }

    void enqueueEntry(LogEntry entry, boolean multicast) {
        newEntries.add(
                multicast
                        ? new LogEntry(entry.seqno(), entry.epoch(), Payloads.createReference(entry.payload()))
                        : entry);
    }

    public void flushOutput() {
        if (context.replica().getRole() != Role.SEQUENCER) {
            newEntries.clear();
            queuesByMemberId.clear();
            return;
        }
        List<byte[]> frames = encodeNewEntries();
        for (Peer peer : context.peers().getRemotes()) {
            FrameQueue queue = getQueue(peer);
            if (queue.sizeBytes > context.config().bufferLimits().getUnsentBytes() || !peer.isHeard()) {
                queue.clear();
            }
            if (peer.getStatus().acceptingStream()) {
                frames.forEach(queue::addFrame);
            }
        }
        for (byte[] frame = findOldestSendableFrame(); frame != null; frame = findOldestSendableFrame()) {
            multicastFrame(frame);
        }
    }

    /** Serving the longest queue first lets it merge with the others that share its link. */
    private byte @Nullable [] findOldestSendableFrame() {
        byte[] oldestFrame = null;
        long longestQueueBytes = 0;
        for (Peer peer : context.peers().getRemotes()) {
            FrameQueue queue = getQueue(peer);
            if (queue.sizeBytes > longestQueueBytes && context.messenger().isWritable(peer.getId())) {
                longestQueueBytes = queue.sizeBytes;
                oldestFrame = queue.frames.getFirst();
            }
        }
        return oldestFrame;
    }

    /**
     * A multicast crosses a link once even if several members are relayed over it. Separate copies would multiply the
     * traffic on a link that is already full, and keep it so.
     */
    private void multicastFrame(byte[] frame) {
        long memberMask = 0;
        for (Peer peer : context.peers().getRemotes()) {
            if (context.messenger().isWritable(peer.getId()) && getQueue(peer).removeIfFirst(frame)) {
                memberMask |= 1L << peer.getId();
            }
        }
        context.messenger().sendBulkFrame(memberMask, frame);
    }

    private FrameQueue getQueue(Peer peer) {
        return queuesByMemberId.computeIfAbsent(peer.getId(), _ -> new FrameQueue());
    }

    private List<byte[]> encodeNewEntries() {
        List<byte[]> frames = new ArrayList<>();
        int startIndex = 0;
        int sizeBytes = 0;
        for (int endIndex = 1; endIndex <= newEntries.size(); endIndex++) {
            sizeBytes += newEntries.get(endIndex - 1).payload().length;
            if (sizeBytes >= Message.Entries.TARGET_SIZE_BYTES || endIndex == newEntries.size()) {
                List<LogEntry> entries = newEntries.subList(startIndex, endIndex);
                frames.add(context.messenger()
                        .encodeMessage(LogMatcher.describeEntries(context.replica(), entries, true)));
                startIndex = endIndex;
                sizeBytes = 0;
            }
        }
        newEntries.clear();
        return frames;
    }

    /** Absorbs a burst that exceeds what the transport buffers for one member. */
    private static final class FrameQueue {
        private final Deque<byte[]> frames = new ArrayDeque<>();
        private long sizeBytes;

        void addFrame(byte[] frame) {
            frames.add(frame);
            sizeBytes += frame.length;
        }

        @SuppressWarnings("ReferenceEquality") // All queues share the array of a frame.
        boolean removeIfFirst(byte[] frame) {
            if (frames.peekFirst() != frame) {
                return false;
            }
            sizeBytes -= frames.removeFirst().length;
            return true;
        }

        void clear() {
            frames.clear();
            sizeBytes = 0;
        }
    }
}
