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

    /** Returns the wait of a large request for its turn among those of all nodes, or null if it needs none. */
    @Nullable
    CompletableFuture<@Nullable Void> acquireTurn();

    /** Called once. */
    Encoded encodeWriteset();

    /**
     * Frees locks and memory. Called once; {@code commitSeqno} is 0 unless the transaction is committed and applied.
     */
    void releaseResources(long commitSeqno, CompletionBatch completions);
}
