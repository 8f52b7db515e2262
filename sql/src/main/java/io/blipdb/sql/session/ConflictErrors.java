package io.blipdb.sql.session;

import io.blipdb.replication.Keys;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;

/** Creates error 1213. Its message starts with MySQL's, by which some frameworks recognize it, and has no row data. */
final class ConflictErrors {
    private ConflictErrors() {}

    static SqlException createMismatchError() {
        return createError("an earlier result of the transaction is no longer current");
    }

    static SqlException createSnapshotExpiryError() {
        return createError("the transaction's snapshot was released, because it kept old rows on a full disk");
    }

    /** Names the table and index of {@code conflict}, unless {@code account} has no privilege on that table. */
    static SqlException describeConflict(TransactionException conflict, Catalog catalog, Account account) {
        if (conflict.isSnapshotExpiry()) {
            return createSnapshotExpiryError();
        }
        String cause = switch (conflict.getReason()) {
            case DEADLOCK -> "lock cycle";
            case LOCK_LOST -> "lost lock";
            default -> "conflict";
        };
        if (conflict.getKeyspaceId() == Keys.CATALOG_KEYSPACE_ID) {
            return createError("conflict with a change of the schema or of accounts");
        }
        for (Table table : catalog.getTables()) {
            for (Index index : table.getIndexes()) {
                if (index.keyspaceId() == conflict.getKeyspaceId()
                        && account.canAccessTable(table.getDatabaseName(), table.getName())) {
                    return createError(
                            "%s on table '%s', index '%s'".formatted(cause, table.getQualifiedName(), index.name()));
                }
            }
        }
        return conflict.getReason() == TransactionException.Reason.CONFLICT
                ? new SqlException(ErrorCode.LOCK_DEADLOCK)
                : createError(cause);
    }

    private static SqlException createError(String detail) {
        return SqlException.withMessage(
                ErrorCode.LOCK_DEADLOCK, ErrorCode.LOCK_DEADLOCK.formatMessage() + " (" + detail + ")");
    }
}
