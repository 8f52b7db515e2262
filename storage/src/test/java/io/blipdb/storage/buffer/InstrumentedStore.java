package io.blipdb.storage.buffer;

import io.blipdb.storage.CheckpointFormat;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.SizeEstimate;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.memory.MemoryStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A memory store that counts its reads and open snapshots, and shows each write to a listener first. */
final class InstrumentedStore implements Store {
    final AtomicInteger readCount = new AtomicInteger();
    final AtomicInteger openSnapshotCount = new AtomicInteger();
    volatile Consumer<List<Mutation>> writeListener = _ -> {};

    private final Store contents = new MemoryStore();

    @Override
    public RecoveryPoint readRecoveryPoint() {
        return contents.readRecoveryPoint();
    }

    @Override
    public void write(List<Mutation> mutations) {
        writeListener.accept(mutations);
        contents.write(mutations);
    }

    @Override
    public StoreSnapshot createSnapshot() {
        StoreSnapshot snapshot = contents.createSnapshot();
        openSnapshotCount.incrementAndGet();
        return new StoreSnapshot() {
            @Override
            public byte @Nullable [] get(byte[] key, boolean cacheOnly) {
                readCount.incrementAndGet();
                return snapshot.get(key, cacheOnly);
            }

            @Override
            public StoreCursor scan(byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
                readCount.incrementAndGet();
                return snapshot.scan(from, to, reverse, cacheOnly);
            }

            @Override
            public void close() {
                openSnapshotCount.decrementAndGet();
            }
        };
    }

    @Override
    public boolean isFlushNeeded() {
        return contents.isFlushNeeded();
    }

    @Override
    public void flush(RecoveryPoint recoveryPoint) {
        contents.flush(recoveryPoint);
    }

    @Override
    public long getDurableSeqno() {
        return contents.getDurableSeqno();
    }

    @Override
    public SizeEstimate estimateSize(byte[] from, byte[] to) {
        return contents.estimateSize(from, to);
    }

    @Override
    public RecoveryPoint createCheckpoint(Path directory) {
        return contents.createCheckpoint(directory);
    }

    @Override
    public CheckpointFormat getCheckpointFormat() {
        return contents.getCheckpointFormat();
    }

    @Override
    public void installCheckpoint(Path directory) {
        contents.installCheckpoint(directory);
    }

    @Override
    public void close() {
        contents.close();
    }
}
