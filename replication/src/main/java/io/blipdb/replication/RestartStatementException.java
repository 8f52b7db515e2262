package io.blipdb.replication;

import java.util.concurrent.CompletableFuture;

/**
 * The statement cannot continue now: it waits for a row lock, a newer snapshot or another asynchronous resource. The
 * caller rolls back to the statement's savepoint, discards its output, waits for {@link #getReadyFuture()}, calls
 * {@link StatementControl#restartStatement()} and executes the statement again. Row locks stay held meanwhile.
 */
public final class RestartStatementException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient CompletableFuture<?> readyFuture;

    public RestartStatementException(CompletableFuture<?> readyFuture) {
        super("The statement must be restarted", null, false, false);
        this.readyFuture = readyFuture;
    }

    /** Returns a future that may already be complete. If it fails, the statement fails with the same cause. */
    public CompletableFuture<?> getReadyFuture() {
        return readyFuture;
    }
}
