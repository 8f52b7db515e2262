package io.blipdb.sql.session.variable;

import io.blipdb.replication.IsolationLevel;

/** The isolation level and access mode of a transaction. */
public record TransactionCharacteristics(IsolationLevel isolationLevel, boolean readOnly) {
    /** Maps a value of {@code transaction_isolation}. Uncommitted data is never visible, at any level. */
    public static IsolationLevel parseIsolationLevel(String name) {
        return switch (name) {
            case "SERIALIZABLE" -> IsolationLevel.SERIALIZABLE;
            case "REPEATABLE-READ" -> IsolationLevel.REPEATABLE_READ;
            default -> IsolationLevel.READ_COMMITTED;
        };
    }
}
