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

    /** The open snapshots with these {@link #contents}. */
    private final ReferenceCount contentsReferenceCount;

    public SharedSnapshot(StoreSnapshot contents, long seqno, long catalogVersion, int clusterVersion) {
        this(contents, new ReferenceCount(), seqno, catalogVersion, clusterVersion);
    }

    private SharedSnapshot(
            StoreSnapshot contents,
            ReferenceCount contentsReferenceCount,
            long seqno,
            long catalogVersion,
            int clusterVersion) {
        this.contents = contents;
        this.contentsReferenceCount = contentsReferenceCount;
        this.seqno = seqno;
        this.catalogVersion = catalogVersion;
        this.clusterVersion = clusterVersion;
    }

    /** Returns the snapshot at {@code nextSeqno}, up to which nothing was written. This one must be open. */
    public SharedSnapshot createUnchangedSuccessor(long nextSeqno, int nextClusterVersion) {
        contentsReferenceCount.retain();
        return new SharedSnapshot(contents, contentsReferenceCount, nextSeqno, catalogVersion, nextClusterVersion);
    }

    /** Returns a snapshot at the same seqno that retains no data. The conflict window can still validate accesses against it. */
    public SharedSnapshot createExpiredCopy() {
        return new SharedSnapshot(new ExpiredContents(), seqno, catalogVersion, clusterVersion);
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
        if (referenceCount.release() && contentsReferenceCount.release()) {
            contents.close();
        }
    }
}
