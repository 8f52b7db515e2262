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

/**
 * Pushes the sequencer's new entries, encoded once, to every member that keeps up. It never retransmits and tracks no
 * follower's position: a member that misses a frame pulls it through {@link CatchUp}, so it slows nobody.
 */
public final class EntryStreamer {
    private static final int MAX_QUEUED_BYTES = 32 << 20;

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
        context.peers().getRemotes().forEach(peer -> getQueue(peer).sendFrames(peer));
        encodeNewEntries().forEach(this::streamFrame);
    }

    /** The members that have no backlog get one multicast, which crosses a link once even if they are relayed. */
    private void streamFrame(byte[] frame) {
        long memberMask = 0;
        for (Peer peer : context.peers().getRemotes()) {
            if (!peer.getStatus().acceptingStream()) {
                continue;
            }
            if (getQueue(peer).isEmpty() && context.messenger().isWritable(peer.getId())) {
                memberMask |= 1L << peer.getId();
            } else {
                getQueue(peer).addFrame(frame);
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
    private final class FrameQueue {
        private final Deque<byte[]> frames = new ArrayDeque<>();
        private long sizeBytes;

        boolean isEmpty() {
            return frames.isEmpty();
        }

        void addFrame(byte[] frame) {
            frames.add(frame);
            sizeBytes += frame.length;
        }

        void sendFrames(Peer peer) {
            while (!frames.isEmpty() && context.messenger().isWritable(peer.getId())) {
                sizeBytes -= frames.getFirst().length;
                context.messenger().sendBulkFrame(1L << peer.getId(), frames.removeFirst());
            }
            if (sizeBytes > MAX_QUEUED_BYTES || !peer.isHeard()) {
                frames.clear();
                sizeBytes = 0;
            }
        }
    }
}
