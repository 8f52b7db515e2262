package io.blipdb.group.testing;

import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.log.LogRecovery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** An initially empty log that keeps every entry in memory. {@code syncExecutor} completes its syncs, in order. */
public final class MemoryLog implements Log {
    private final List<LogEntry> entries = new ArrayList<>();
    private final Executor syncExecutor;

    public MemoryLog(Executor syncExecutor) {
        this.syncExecutor = syncExecutor;
    }

    @Override
    public LogRecovery getRecovery() {
        return new LogRecovery(LogRecovery.Verdict.EMPTY, new byte[0], "");
    }

    @Override
    public long getFirstSeqno() {
        return 1;
    }

    @Override
    public long getLastSeqno() {
        return entries.size();
    }

    @Override
    public long getEpoch(long seqno) {
        return seqno == 0 ? 0 : getCached(seqno).epoch();
    }

    @Override
    public long getEpochStartSeqno(long seqno) {
        long epoch = getEpoch(seqno);
        long lowSeqno = 0;
        for (long highSeqno = seqno; lowSeqno < highSeqno; ) {
            long middleSeqno = (lowSeqno + highSeqno) / 2;
            if (getEpoch(middleSeqno) < epoch) {
                lowSeqno = middleSeqno + 1;
            } else {
                highSeqno = middleSeqno;
            }
        }
        return lowSeqno;
    }

    @Override
    public void append(LogEntry entry) {
        entries.add(entry);
    }

    @Override
    public void truncateAfter(long seqno) {
        entries.subList((int) seqno, entries.size()).clear();
    }

    @Override
    public void saveEntries(long fromSeqno, long toSeqno, String fileName) {
        throw new UnsupportedOperationException("a MemoryLog has no entries at start");
    }

    @Override
    public void reset(long seqno, long epoch) {
        throw new AssertionError("a log that retains everything needs no full copy");
    }

    @Override
    public void writeMetadata(byte[] metadata) {}

    @Override
    public void writeHint(byte[] hint) {}

    @Override
    public byte[] getRecoveredHint() {
        return new byte[0];
    }

    @Override
    public void sync(Runnable onDurable) {
        syncExecutor.execute(onDurable);
    }

    @Override
    public long getUnsyncedBytes() {
        return 0;
    }

    @Override
    public LogEntry getCached(long seqno) {
        return entries.get((int) seqno - 1);
    }

    @Override
    public void releaseCached(long seqno) {}

    @Override
    public void read(long fromSeqno, int maxBytes, Consumer<List<LogEntry>> onRead) {
        throw new AssertionError("every entry is cached");
    }

    @Override
    public List<LogEntry> readBlocking(long fromSeqno, int maxBytes) {
        throw new AssertionError("the log is empty at start");
    }

    @Override
    public void retainFrom(long seqno) {}

    @Override
    public void retainForMembers(long seqno) {}
}
