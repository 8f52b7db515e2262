package io.blipdb.replication.snapshot;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.storage.StoreSnapshot;
import java.util.concurrent.atomic.AtomicInteger;

/** The store at one seqno. All transactions that start between two applied batches share it, by reference count. */
public final class SharedSnapshot implements AutoCloseable {
    private final StoreSnapshot contents;
    private final long seqno;
    private final long catalogVersion;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    public SharedSnapshot(StoreSnapshot contents, long seqno, long catalogVersion) {
        this.contents = contents;
        this.seqno = seqno;
        this.catalogVersion = catalogVersion;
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

    /** Adds a reference. The caller must already hold one. */
    public SharedSnapshot retain() {
        checkState(tryRetain(), "The snapshot at seqno %s is closed", seqno);
        return this;
    }

    boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    /** Removes one reference. */
    @Override
    public void close() {
        if (referenceCount.decrementAndGet() == 0) {
            contents.close();
        }
    }
}
