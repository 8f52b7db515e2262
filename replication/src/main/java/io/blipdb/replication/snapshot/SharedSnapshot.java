package io.blipdb.replication.snapshot;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.storage.StoreSnapshot;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** The store at one seqno. All transactions that start between two applied batches share it, by reference count. */
public final class SharedSnapshot implements AutoCloseable {
    private static final int COUNT_INDEX = 16;

    private final StoreSnapshot contents;
    private final long seqno;
    private final long catalogVersion;
    private final int clusterVersion;

    /** Every event loop writes the count, so it has a cache line of its own: the middle of this array. */
    private final AtomicIntegerArray paddedReferenceCount = new AtomicIntegerArray(2 * COUNT_INDEX);

    public SharedSnapshot(StoreSnapshot contents, long seqno, long catalogVersion, int clusterVersion) {
        this.contents = contents;
        this.seqno = seqno;
        this.catalogVersion = catalogVersion;
        this.clusterVersion = clusterVersion;
        paddedReferenceCount.set(COUNT_INDEX, 1);
    }

    public StoreSnapshot getContents() {
        return contents;
    }

    public long getSeqno() {
        return seqno;
    }

    public long getCatalogVersion() {
        return catalogVersion;
    }

    public int getClusterVersion() {
        return clusterVersion;
    }

    /** Adds a reference. The caller must already hold one. */
    public SharedSnapshot retain() {
        checkState(tryRetain(), "The snapshot at seqno %s is closed", seqno);
        return this;
    }

    boolean tryRetain() {
        return paddedReferenceCount.getAndUpdate(COUNT_INDEX, count -> count == 0 ? 0 : count + 1) > 0;
    }

    /** Removes one reference. */
    @Override
    public void close() {
        if (paddedReferenceCount.decrementAndGet(COUNT_INDEX) == 0) {
            contents.close();
        }
    }
}
