package io.blipdb.replication;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes the locks of a transaction's next statements with one request. The caller predicts them by a dry run of each statement,
 * and then executes the statements as usual, so a wrong prediction costs only time. The request never waits in a queue, and
 * keeps no lock behind one that it was denied, and a statement that needs a further request first releases the locks of the later
 * ones. So the transaction still waits in the order of its statements.
 */
public interface LockPrefetch {
    /** Returns a transaction on the latest local snapshot, whose statements need no beginning. The caller closes it. */
    Transaction getDryRun();

    /**
     * Adds the locks of what the dry run has executed since the last call.
     *
     * @return false, without adding any, if the statement would wait, needs more than row locks or exceeds the request
     */
    boolean tryAddStatement();

    /** Returns null if at most one of the statements needs a request. */
    @Nullable
    CompletableFuture<@Nullable Void> requestLocks();

    /** Releases the locks that no statement has used, without a wait. */
    void releaseUnusedLocks();
}
