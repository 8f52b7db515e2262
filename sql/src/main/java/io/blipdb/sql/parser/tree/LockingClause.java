package io.blipdb.sql.parser.tree;

import java.util.List;

/** FOR UPDATE if {@code exclusive}, else FOR SHARE. Empty {@code tables} means all tables of the query block. */
public record LockingClause(boolean exclusive, List<TableName> tables, WaitOption waitOption) {
    public enum WaitOption {
        WAIT,
        NOWAIT,
        SKIP_LOCKED
    }
}
