package io.blipdb.group.order;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.state.Replica;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Holds entries that arrived ahead of the log's end, and appends them once the gap before them is filled. */
final class ReorderBuffer {
    /** The live stream is kept during a catch-up, up to this size, so that it need not be fetched again. */
    private final long streamLimitBytes;
    /** Leaves room above the stream for fetched ranges that arrive out of order. */
    private final long totalLimitBytes;

    private final Replica replica;
    private final NavigableMap<Long, Message.Entries> chunksByFirstSeqno = new TreeMap<>();
    private long sizeBytes;
    private long purgedEpoch;

    ReorderBuffer(Replica replica, long totalLimitBytes) {
        this.totalLimitBytes = totalLimitBytes;
        this.streamLimitBytes = totalLimitBytes / 4 * 3;
        this.replica = replica;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    boolean isAcceptingStream() {
        return sizeBytes < streamLimitBytes && replica.getDurability().hasCapacity();
    }

    boolean isFull() {
        return sizeBytes >= totalLimitBytes;
    }

    void addEntries(Message.Entries chunk) {
        if (isAppendable(chunk)) {
            LogMatcher.mergeEntries(replica, chunk);
            drainToLog();
        } else if (chunk.sourceLast().isAfter(replica.getLast())
                && (chunk.streamed() ? sizeBytes < streamLimitBytes : !isFull())) {
            Message.Entries replaced = chunksByFirstSeqno.put(chunk.getFirstSeqno(), chunk);
            sizeBytes += chunk.computeSizeBytes() - (replaced == null ? 0 : replaced.computeSizeBytes());
        }
    }

    void drainToLog() {
        while (!chunksByFirstSeqno.isEmpty()
                && isAppendable(chunksByFirstSeqno.firstEntry().getValue())) {
            Message.Entries chunk = chunksByFirstSeqno.pollFirstEntry().getValue();
            sizeBytes -= chunk.computeSizeBytes();
            LogMatcher.mergeEntries(replica, chunk);
        }
        LogPosition last = replica.getLast();
        if (last.epoch() != purgedEpoch) {
            // The gap before a chunk of an earlier epoch may never be filled.
            purgedEpoch = last.epoch();
            chunksByFirstSeqno.values().removeIf(chunk -> !chunk.sourceLast().isAfter(last));
            sizeBytes = chunksByFirstSeqno.values().stream()
                    .mapToLong(Message.Entries::computeSizeBytes)
                    .sum();
        }
    }

    /** Returns the lowest seqno, at least {@code seqno}, that is not buffered. */
    long skipBuffered(long seqno) {
        long next = seqno;
        Map.Entry<Long, Message.Entries> floor = chunksByFirstSeqno.floorEntry(next);
        while (floor != null && floor.getValue().getLastSeqno() >= next) {
            next = floor.getValue().getLastSeqno() + 1;
            floor = chunksByFirstSeqno.floorEntry(next);
        }
        return next;
    }

    /** Returns the start of the first chunk after {@code seqno}, or {@link Long#MAX_VALUE}. */
    long findNextBuffered(long seqno) {
        return Objects.requireNonNullElse(chunksByFirstSeqno.higherKey(seqno), Long.MAX_VALUE);
    }

    private boolean isAppendable(Message.Entries chunk) {
        return chunk.previous().seqno() <= replica.getLog().getLastSeqno()
                && replica.getDurability().hasCapacity();
    }
}
