package io.blipdb.replication.snapshot;

import io.blipdb.storage.ReferenceCount;
import io.blipdb.storage.StoreSnapshot;

/** The store at one seqno. All transactions that start between two applied batches share it, by reference count. */
public final class SharedSnapshot implements AutoCloseable {
    private final StoreSnapshot contents;
    private final long seqno;
    private final long catalogVersion;
    private final int clusterVersion;
    private final ReferenceCount referenceCount = new ReferenceCount();

    public SharedSnapshot(StoreSnapshot contents, long seqno, long catalogVersion, int clusterVersion) {
        this.contents = contents;
        this.seqno = seqno;
        this.catalogVersion = catalogVersion;
        this.clusterVersion = clusterVersion;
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
        referenceCount.retain();
        return this;
    }

    boolean tryRetain() {
        return referenceCount.tryRetain();
    }

    /** Removes one reference. */
    @Override
    public void close() {
        if (referenceCount.release()) {
            contents.close();
        }
    }
}
