package io.blipdb.server.archive;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.protocol.ProtocolGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads committed entries from the local log, or else from that of another member. */
final class MemberLogs implements HistoryVerifier.ClusterLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberLogs.class);

    private final ProtocolGroup group;
    private final BacklogGuard guard;
    private final Runnable pollDelay;
    private long awaitedSeqno;

    MemberLogs(ProtocolGroup group, BacklogGuard guard, Runnable pollDelay) {
        this.group = group;
        this.guard = guard;
        this.pollDelay = pollDelay;
    }

    /** The result starts after {@code seqno} only if an archive may skip the difference. It is empty while that must wait. */
    List<LogEntry> readEntries(long seqno, int maxBytes) {
        List<LogEntry> entries = group.readCommitted(seqno, maxBytes).join();
        return entries.isEmpty() ? entries : fetchMissingEntries(seqno, entries);
    }

    @Override
    public long findCommittedSeqno() {
        while (true) {
            var result = new CompletableFuture<Long>();
            group.requestBarrier(new BarrierCallback() {
                @Override
                public void onBarrier(long seqno) {
                    result.complete(seqno);
                }

                @Override
                public void onNonPrimary() {
                    result.complete(-1L);
                }
            });
            if (result.join() >= 0) {
                return result.join();
            }
            pollDelay.run();
        }
    }

    @Override
    public LogEntry findEntry(long seqno) {
        while (true) {
            // The local log is empty after a full copy.
            List<LogEntry> entries =
                    fetchMissingEntries(seqno, group.readCommitted(seqno, 1).join());
            if (!entries.isEmpty()) {
                return entries.getFirst();
            }
            pollDelay.run();
        }
    }

    private List<LogEntry> fetchMissingEntries(long seqno, List<LogEntry> localEntries) {
        if (!localEntries.isEmpty() && localEntries.getFirst().seqno() == seqno) {
            return localEntries;
        }
        List<LogEntry> entries = guard.readMissingEntries(seqno, localEntries);
        if (entries.isEmpty() && awaitedSeqno != seqno) {
            awaitedSeqno = seqno;
            LOGGER.warn("The archive waits for seqno {} from another member's log; start all members", seqno);
        }
        return entries;
    }
}
