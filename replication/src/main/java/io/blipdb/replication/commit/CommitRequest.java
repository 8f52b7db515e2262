package io.blipdb.replication.commit;

import io.blipdb.replication.snapshot.CompletionBatch;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A transaction that asks to commit. The {@link Committer} calls it from one thread at a time. */
public interface CommitRequest {
    /** An encoded writeset and the accesses that it contains. */
    record Encoded(byte[] payload, AccessSet accesses) {}

    /** Returns whether {@link #encodeWriteset()} is too much work for an event loop. */
    boolean isLarge();

    /** Returns the wait for the locks that must precede the broadcast, or null if there is none. */
    @Nullable
    CompletableFuture<@Nullable Void> acquireLocks();

    /**
     * Follows a CONFLICT verdict. If the holder of a lock that the request has omitted may be its cause, returns the wait
     * after which the writeset is submitted again, and otherwise null.
     */
    @Nullable
    CompletableFuture<@Nullable Void> acquireOmittedLocks();

    /** Called once. */
    Encoded encodeWriteset();

    /**
     * Frees locks and memory. Called once; {@code commitSeqno} is 0 unless the transaction is committed and applied.
     */
    void releaseResources(long commitSeqno, CompletionBatch completions);
}
