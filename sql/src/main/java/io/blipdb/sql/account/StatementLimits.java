package io.blipdb.sql.account;

/**
 * What an account's statements may take of a node. 0 is no limit.
 *
 * @param maxConcurrentCount how many of them may use tables at a time on each node; further ones wait
 */
public record StatementLimits(long timeoutMillis, int maxConcurrentCount) {
    public static final StatementLimits NONE = new StatementLimits(0, 0);
}
