package io.blipdb.storage.memory;

import io.blipdb.storage.CheckpointFormat;
import io.blipdb.storage.Directories;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.SizeEstimate;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import java.nio.file.Path;
import java.util.List;

/** A thread-free store for tests and the simulator. It keeps every version of every key. */
public final class MemoryStore implements Store {
    private MemoryVersions versions = new MemoryVersions();
    private RecoveryPoint recoveryPoint = RecoveryPoint.EMPTY;
    private long version;
    private long flushedVersion;

    /** Returns a new store with what would survive a crash of this one: its last flush. */
    public synchronized MemoryStore copyDurableState() {
        MemoryStore copy = new MemoryStore();
        copy.restoreImage(createImage());
        return copy;
    }

    @Override
    public synchronized RecoveryPoint readRecoveryPoint() {
        return recoveryPoint;
    }

    @Override
    public synchronized void write(List<Mutation> mutations) {
        version++;
        mutations.forEach(mutation -> versions.applyMutation(mutation, version));
    }

    @Override
    public synchronized StoreSnapshot createSnapshot() {
        return versions.createSnapshot(version);
    }

    @Override
    public boolean isFlushNeeded() {
        return false;
    }

    @Override
    public synchronized void flush(RecoveryPoint recoveryPoint) {
        this.recoveryPoint = recoveryPoint;
        flushedVersion = version;
    }

    @Override
    public synchronized long getDurableSeqno() {
        return recoveryPoint.seqno();
    }

    @Override
    public SizeEstimate estimateSize(byte[] from, byte[] to) {
        long keyCount = 0;
        long sizeBytes = 0;
        try (StoreCursor cursor = createSnapshot().scan(from, to, false, false)) {
            while (cursor.next()) {
                keyCount++;
                sizeBytes += cursor.getKey().length + cursor.getValue().length;
            }
        }
        return new SizeEstimate(keyCount, sizeBytes);
    }

    @Override
    public synchronized RecoveryPoint createCheckpoint(Path directory) {
        createImage().writeTo(directory);
        return recoveryPoint;
    }

    @Override
    public synchronized void installCheckpoint(Path directory) {
        restoreImage(MemoryImage.readFrom(directory));
        Directories.deleteRecursively(directory);
    }

    @Override
    public CheckpointFormat getCheckpointFormat() {
        return new MemoryCheckpointFormat();
    }

    @Override
    public void close() {}

    private MemoryImage createImage() {
        return new MemoryImage(recoveryPoint, versions.listEntries(flushedVersion));
    }

    private void restoreImage(MemoryImage image) {
        versions = new MemoryVersions();
        write(List.copyOf(image.entries()));
        flush(image.recoveryPoint());
    }
}
