package io.blipdb.testkit.simulation.cluster;

import io.blipdb.storage.CheckpointFormat;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.PreparedWrite;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.SizeEstimate;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.buffer.BufferedStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * The production write buffer and cache. Each flush waits for its drain, so that nothing that the simulation can see
 * depends on the store's threads.
 */
final class DrainedStore implements Store {
    /** So small that pages are evicted. */
    private static final long HEAP_BYTES = 16 << 10;

    private static final long POLL_INTERVAL_NANOS = 20_000;

    private final BufferedStore store;

    DrainedStore(Store backingStore) {
        store = new BufferedStore(backingStore, HEAP_BYTES);
    }

    @Override
    public RecoveryPoint readRecoveryPoint() {
        return store.readRecoveryPoint();
    }

    @Override
    public void write(List<Mutation> mutations) {
        store.write(mutations);
    }

    /** The store's own answer would depend on its threads and on its threshold for flushes. */
    @Override
    public PreparedWrite tryPrepareWrite() {
        return store.prepareWrite();
    }

    @Override
    public StoreSnapshot createSnapshot() {
        return store.createSnapshot();
    }

    /** The store's threshold does not follow from the seed, so the simulation flushes at times of its own. */
    @Override
    public boolean isFlushNeeded() {
        return false;
    }

    @Override
    public void flush(RecoveryPoint recoveryPoint) {
        store.flush(recoveryPoint);
        store.expediteFlushes();
        while (store.getDurableSeqno() < recoveryPoint.seqno()) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }

    @Override
    public long getDurableSeqno() {
        return store.getDurableSeqno();
    }

    @Override
    public SizeEstimate estimateSize(byte[] from, byte[] to) {
        return store.estimateSize(from, to);
    }

    @Override
    public RecoveryPoint createCheckpoint(Path directory) {
        return store.createCheckpoint(directory);
    }

    @Override
    public CheckpointFormat getCheckpointFormat() {
        return store.getCheckpointFormat();
    }

    @Override
    public void installCheckpoint(Path directory) {
        store.installCheckpoint(directory);
    }

    @Override
    public void close() {
        store.close();
    }
}
