package io.blipdb.testkit.simulation.cluster;

import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.log.LogRecovery;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A base for decorators of a {@link Log}. */
public class ForwardingLog implements Log {
    private final Log delegate;

    protected ForwardingLog(Log delegate) {
        this.delegate = delegate;
    }

    @Override
    public LogRecovery getRecovery() {
        return delegate.getRecovery();
    }

    @Override
    public long getFirstSeqno() {
        return delegate.getFirstSeqno();
    }

    @Override
    public long getLastSeqno() {
        return delegate.getLastSeqno();
    }

    @Override
    public long getEpoch(long seqno) {
        return delegate.getEpoch(seqno);
    }

    @Override
    public long getEpochStartSeqno(long seqno) {
        return delegate.getEpochStartSeqno(seqno);
    }

    @Override
    public void append(LogEntry entry) {
        delegate.append(entry);
    }

    @Override
    public void truncateAfter(long seqno) {
        delegate.truncateAfter(seqno);
    }

    @Override
    public void saveEntries(long fromSeqno, long toSeqno, String fileName) {
        delegate.saveEntries(fromSeqno, toSeqno, fileName);
    }

    @Override
    public void reset(long seqno, long epoch) {
        delegate.reset(seqno, epoch);
    }

    @Override
    public void writeMetadata(byte[] metadata) {
        delegate.writeMetadata(metadata);
    }

    @Override
    public void writeHint(byte[] hint) {
        delegate.writeHint(hint);
    }

    @Override
    public byte[] getRecoveredHint() {
        return delegate.getRecoveredHint();
    }

    @Override
    public void sync(Runnable onDurable) {
        delegate.sync(onDurable);
    }

    @Override
    public long getUnsyncedBytes() {
        return delegate.getUnsyncedBytes();
    }

    @Override
    public @Nullable LogEntry getCached(long seqno) {
        return delegate.getCached(seqno);
    }

    @Override
    public void read(long fromSeqno, int maxBytes, Consumer<List<LogEntry>> onRead) {
        delegate.read(fromSeqno, maxBytes, onRead);
    }

    @Override
    public List<LogEntry> readBlocking(long fromSeqno, int maxBytes) {
        return delegate.readBlocking(fromSeqno, maxBytes);
    }

    @Override
    public void releaseCached(long seqno) {
        delegate.releaseCached(seqno);
    }

    @Override
    public void retainFrom(long seqno) {
        delegate.retainFrom(seqno);
    }

    @Override
    public void retainForMembers(long seqno) {
        delegate.retainForMembers(seqno);
    }
}
