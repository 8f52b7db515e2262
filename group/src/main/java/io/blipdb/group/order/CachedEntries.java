package io.blipdb.group.order;

import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** Reads from the log's memory tail, which avoids a round trip through the log's reader thread. */
public final class CachedEntries {
    private CachedEntries() {}

    /** Returns a prefix of the inclusive range, ending once {@code maxBytes} is reached; empty if it starts on disk. */
    public static List<LogEntry> readRange(Log log, long fromSeqno, long toSeqno, int maxBytes) {
        List<LogEntry> entries = new ArrayList<>();
        long sizeBytes = 0;
        for (long seqno = fromSeqno; seqno <= toSeqno && sizeBytes < maxBytes; seqno++) {
            LogEntry entry = log.getCached(seqno);
            if (entry == null) {
                break;
            }
            entries.add(entry);
            sizeBytes += entry.payload().length;
        }
        return entries;
    }

    /** Returns the prefix of the consecutive {@code entries} that ends at {@code toSeqno}. */
    public static List<LogEntry> trimAfter(List<LogEntry> entries, long toSeqno) {
        return entries.subList(0, Math.clamp(toSeqno - entries.getFirst().seqno() + 1, 0, entries.size()));
    }
}
