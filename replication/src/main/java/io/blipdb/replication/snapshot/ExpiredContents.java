package io.blipdb.replication.snapshot;

import io.blipdb.replication.TransactionException;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;

/** Replaces the contents of a snapshot that was released early. Every read is a conflict, so its transaction is replayed or fails. */
final class ExpiredContents implements StoreSnapshot {
    @Override
    public byte[] get(byte[] key, boolean cacheOnly) {
        throw TransactionException.createSnapshotExpiry();
    }

    @Override
    public StoreCursor scan(byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
        throw TransactionException.createSnapshotExpiry();
    }

    @Override
    public void close() {}
}
