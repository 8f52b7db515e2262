package io.blipdb.sql.ddl.online;

import io.blipdb.replication.Transaction;
import org.jspecify.annotations.Nullable;

/** Fills the new keyspaces of a pending change. Once a row is backfilled, its writers keep it current. Immutable. */
interface TargetWriter {
    /**
     * Returns the {@link ColumnMask} of the source columns that the new keyspaces depend on, or 0 if there are none.
     */
    long getColumnMask();

    /** Applies a client's write of the source table, and returns {@code newRow} as a row of the target. */
    @Nullable
    Object @Nullable [] applyWrite(
            Transaction transaction, @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow);

    /** Returns whether the source row with {@code key} and {@code value} in {@code snapshot} needs no backfill. */
    boolean isBackfilled(Transaction snapshot, byte[] key, byte[] value);

    /** Writes the target data of a source row. It is idempotent. Returns the approximate size in bytes. */
    int backfillRow(Transaction transaction, byte[] key, byte[] value);
}
