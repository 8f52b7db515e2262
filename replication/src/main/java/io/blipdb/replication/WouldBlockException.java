package io.blipdb.replication;

/**
 * The statement needs disk I/O or too much time for an event loop. The caller rolls back to the statement's savepoint
 * and executes it again on a worker thread, after {@link StatementControl#setBlockingAllowed}.
 */
public class WouldBlockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public WouldBlockException() {
        super("The statement must run on a thread that may block", null, false, false);
    }
}
