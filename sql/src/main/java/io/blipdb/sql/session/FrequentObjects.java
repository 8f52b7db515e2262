package io.blipdb.sql.session;

import io.blipdb.replication.Prefetcher;
import io.blipdb.sql.session.record.TransactionRecord;
import io.blipdb.sql.session.variable.SessionMemory;
import org.jspecify.annotations.Nullable;

/** What the next visit of a session reads: the objects of its connection, of its open transaction and of that one's record. */
public record FrequentObjects(
        Object[] ofConnection,
        @Nullable Object[] ofTransaction,
        @Nullable TransactionRecord record,
        @Nullable SessionMemory recordMemory) {
    public static final FrequentObjects NONE = new FrequentObjects(new Object[0], new Object[0], null, null);

    /** Precedes {@link #loadObjects}. Called for several sessions in a row, it overlaps their cache misses. */
    public void loadArrays() {
        Prefetcher.loadArray(ofConnection);
        Prefetcher.loadArray(ofTransaction);
    }

    public void loadObjects() {
        Prefetcher.loadObjects(record, recordMemory);
        Prefetcher.loadObjects(ofTransaction);
        Prefetcher.loadObjects(ofConnection);
    }
}
