package io.blipdb.group.learner;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.order.CachedEntries;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Replica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes committed entries for learners. Those that are at the same position share one frame. */
final class EntryFrames {
    record EncodedEntries(long firstSeqno, long lastSeqno, byte[] frame) {}

    private final NodeContext context;
    private @Nullable EncodedEntries latest;

    EntryFrames(NodeContext context) {
        this.context = context;
    }

    /** Returns null if the committed entry {@code fromSeqno} is only on the disk. */
    @Nullable
    EncodedEntries encodeCachedEntries(long fromSeqno) {
        if (latest != null && latest.firstSeqno() == fromSeqno) {
            return latest;
        }
        Replica replica = context.replica();
        List<LogEntry> entries = CachedEntries.readRange(
                replica.getLog(), fromSeqno, replica.getCommitted().seqno(), Message.Entries.TARGET_SIZE_BYTES);
        return entries.isEmpty() ? null : encodeEntries(entries);
    }

    /** To its receiver, the log of the sender ends at the commit position. */
    EncodedEntries encodeEntries(List<LogEntry> entries) {
        Log log = context.replica().getLog();
        LogPosition committed = context.replica().getCommitted();
        long previousSeqno = entries.getFirst().seqno() - 1;
        var message = new Message.Entries(
                true,
                new LogPosition(log.getEpoch(previousSeqno), previousSeqno),
                log.getEpochStartSeqno(previousSeqno),
                committed,
                committed.seqno(),
                entries);
        latest = new EncodedEntries(
                previousSeqno + 1, message.getLastSeqno(), context.messenger().encodeMessage(message));
        return latest;
    }
}
