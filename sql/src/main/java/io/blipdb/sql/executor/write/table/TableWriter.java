package io.blipdb.sql.executor.write.table;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.IndexEntry;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableLayout;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.constraint.CascadePath;
import io.blipdb.sql.executor.write.constraint.KeyConflict;
import io.blipdb.sql.executor.write.constraint.ParentCheck;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one table, with their index entries and the effects of their foreign keys. A method that fails can
 * leave partial writes, which the caller rolls back.
 */
public final class TableWriter {
    private record SecondaryIndex(IndexLayout layout, long columnMask) {}

    private final Table table;
    private final boolean isPublished;
    private final TableLayout layout;
    private final RowRules rules;
    private final TableWriters writers;
    private final long primaryKeyMask;
    private final List<SecondaryIndex> secondaryIndexes;
    private final List<ParentCheck> parentChecks;
    private final List<ChildAction> childActions;
    private final @Nullable RowChangeListener listener;
    private final @Nullable MigrationGate migrationGate;
    private final @Nullable MariaDbReplicaRules replicaRules;

    TableWriter(Table table, WriterPlanningContext context, TableWriters writers) {
        this.table = table;
        this.isPublished = !context.getCatalog().isUnpublished(table);
        this.writers = writers;
        this.layout = table.getLayout();
        this.rules = new RowRules(table);
        this.primaryKeyMask =
                table.getLayout().getColumnMask(table.getPrimaryIndex().getColumnPositions());
        this.secondaryIndexes = layout.getSecondaryLayouts().stream()
                .map(index -> new SecondaryIndex(
                        index, table.getLayout().getColumnMask(index.getIndex().getColumnPositions())))
                .toList();
        this.parentChecks = context.getCatalog().getOutgoingForeignKeys(table).stream()
                .map(ParentCheck::new)
                .toList();
        this.childActions = context.getCatalog().getIncomingForeignKeys(table).stream()
                .map(foreignKey -> new ChildAction(foreignKey, writers))
                .toList();
        this.listener = context.createRowChangeListener(table);
        this.migrationGate = MigrationGate.findGate(table, context);
        this.replicaRules = MariaDbReplicaRules.findRules(table);
    }

    public Table getTable() {
        return table;
    }

    public RowRules getRules() {
        return rules;
    }

    /** Returns whether a foreign key refers to this table. */
    public boolean isReferenced() {
        return !childActions.isEmpty();
    }

    /** Returns whether deleting a row of the statement's target can change other rows of it. */
    public boolean cascadesToItself() {
        return writers.isCascadeTarget(table);
    }

    /** Returns whether {@code other} is the statement's target, or a table that its cascades can change. */
    public boolean mayChangeTable(Table other) {
        return writers.containsTable(other);
    }

    /** Returns whether an index, or a schema change in progress, needs the value of a changed column. */
    public boolean observesColumn(int position) {
        return table.getIndexes().stream()
                        .anyMatch(index -> index.getColumnPositions().contains(position))
                || (listener != null && listener.observesColumn(position));
    }

    /** Makes the commit fail if the table's definition changes first. Call it before a statement's first write. */
    public void requireCurrentSchema(WriteContext context) {
        if (migrationGate != null) {
            throw migrationGate.awaitMigration(context.getStatement());
        }
        if (isPublished) {
            context.getTransaction().requireUnchanged(table.getDescriptorKey());
        }
    }

    /** Locks and reads the row with the primary {@code key}; returns null if there is none. */
    public @Nullable StoredRow lockRow(byte[] key, WriteContext context) {
        byte[] value = context.getTransaction().get(key, ColumnMask.ALL, LockMode.EXCLUSIVE);
        return value == null ? null : new StoredRow(key, layout.decodeRow(value));
    }

    public StoredRow lockConflictingRow(KeyConflict conflict, WriteContext context) {
        byte[] key = conflict.key();
        if (!conflict.index().getIndex().isPrimary()) {
            byte[] entry = requireNonNull(context.getTransaction().get(key, ColumnMask.ALL, LockMode.EXCLUSIVE));
            key = conflict.index().getPrimaryKey(key, entry);
        }
        return requireNonNull(lockRow(key, context));
    }

    /** Inserts a {@code row} that {@link RowRules#completeRow} has accepted, or returns its first conflict. */
    public @Nullable KeyConflict insertRow(@Nullable Object[] row, WriteContext context) {
        rules.checkPartition(row, context);
        checkReplicaRules(null, row, context);
        Transaction transaction = context.getTransaction();
        byte[] key = layout.encodePrimaryKey(row);
        transaction.requireDiskSpace(key);
        if (!transaction.insert(key, layout.encodeRow(row))) {
            return reportConflict(layout.getPrimaryLayout(), key, row, context);
        }
        for (SecondaryIndex index : secondaryIndexes) {
            IndexEntry entry = index.layout().encodeEntry(row, key);
            if (!insertEntry(entry, transaction)) {
                return reportConflict(index.layout(), entry.key(), row, context);
            }
        }
        checkParents(row, ColumnMask.ALL, context, CascadePath.EMPTY);
        notifyListener(null, row, context);
        return null;
    }

    /** Replaces {@code oldRow} with a {@code newRow} that {@link RowRules#completeRow} has accepted. */
    public void updateRow(StoredRow oldRow, @Nullable Object[] newRow, WriteContext context) {
        context.getTransaction().requireDiskSpace(oldRow.key());
        updateRow(oldRow, newRow, context, CascadePath.EMPTY);
    }

    void updateRow(StoredRow oldRow, @Nullable Object[] newRow, WriteContext context, CascadePath path) {
        rules.checkPartition(newRow, context);
        checkReplicaRules(oldRow.values(), newRow, context);
        // InnoDB visits the children first, which decides the error of a row that violates several constraints.
        for (ChildAction action : childActions) {
            action.applyAction(oldRow.values(), newRow, context, path);
        }
        long changedMask = rules.findChangedColumns(oldRow.values(), newRow);
        if ((changedMask & primaryKeyMask) != 0) {
            rules.verifyMovedRow(newRow, context);
        }
        KeyConflict conflict = rewriteEntries(oldRow, newRow, changedMask, context.getTransaction());
        if (conflict != null) {
            throw path.depth() == 0
                    ? conflict.createError(table, newRow, context.getStatement())
                    : new SqlException(
                            ErrorCode.FOREIGN_DUPLICATE_KEY_WITH_CHILD_INFO,
                            table.getName(),
                            conflict.index().getIndex().name());
        }
        checkParents(newRow, changedMask, context, path);
        notifyListener(oldRow.values(), newRow, context);
    }

    public void deleteRow(StoredRow row, WriteContext context) {
        deleteRow(row, context, CascadePath.EMPTY);
    }

    void deleteRow(StoredRow row, WriteContext context, CascadePath path) {
        Transaction transaction = context.getTransaction();
        if (transaction.hasInserted(row.key())) {
            logTransientRow(row, transaction);
        }
        transaction.delete(row.key());
        notifyListener(row.values(), null, context);
        // As in InnoDB, the secondary entries still exist, so a row that refers to itself restricts its deletion.
        for (ChildAction action : childActions) {
            action.applyAction(row.values(), null, context, path);
        }
        for (SecondaryIndex index : secondaryIndexes) {
            deleteEntry(index.layout().encodeEntry(row.values(), row.key()), transaction);
        }
    }

    /** The writeset has no trace of a row that its transaction inserts and deletes, but an outbox relies on the log. */
    private void logTransientRow(StoredRow row, Transaction transaction) {
        if (MariaDbReplicaRules.readVariable(CatalogKeys.LOG_IDENTITY_VARIABLE, transaction) != null) {
            transaction.addAnnotation(row.key(), layout.encodeRow(row.values()));
        }
    }

    private @Nullable KeyConflict rewriteEntries(
            StoredRow oldRow, @Nullable Object[] newRow, long changedMask, Transaction transaction) {
        byte[] key = (changedMask & primaryKeyMask) == 0 ? oldRow.key() : layout.encodePrimaryKey(newRow);
        boolean keyChanged = !Arrays.equals(key, oldRow.key());
        if (keyChanged) {
            transaction.delete(oldRow.key());
            if (!transaction.insert(key, layout.encodeRow(newRow))) {
                return new KeyConflict(layout.getPrimaryLayout(), key);
            }
        } else {
            transaction.put(key, layout.encodeRow(newRow), changedMask);
        }
        for (SecondaryIndex index : secondaryIndexes) {
            if (keyChanged || (changedMask & index.columnMask()) != 0) {
                IndexEntry newEntry = index.layout().encodeEntry(newRow, key);
                if (!replaceEntry(index.layout().encodeEntry(oldRow.values(), oldRow.key()), newEntry, transaction)) {
                    return new KeyConflict(index.layout(), newEntry.key());
                }
            }
        }
        return null;
    }

    /** InnoDB checks a foreign key on reaching its index, so a missing parent can precede a duplicate key. */
    private KeyConflict reportConflict(IndexLayout index, byte[] key, @Nullable Object[] row, WriteContext context) {
        for (ParentCheck check : parentChecks) {
            if (check.precedesIndex(layout.getIndexLayouts().indexOf(index)) && context.checksParents()) {
                check.requireParent(row, context.getTransaction());
            }
        }
        return new KeyConflict(index, key);
    }

    private void checkParents(@Nullable Object[] row, long changedMask, WriteContext context, CascadePath path) {
        for (ParentCheck check : parentChecks) {
            if (check.isNeeded(changedMask, path) && context.checksParents()) {
                check.requireParent(row, context.getTransaction());
            }
        }
    }

    private void checkReplicaRules(
            @Nullable Object @Nullable [] oldRow, @Nullable Object[] newRow, WriteContext context) {
        if (replicaRules != null) {
            replicaRules.checkChange(oldRow, newRow, context.getTransaction());
        }
    }

    private void notifyListener(
            @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow, WriteContext context) {
        if (listener != null) {
            listener.onRowChange(context.getStatement(), oldRow, newRow);
        }
    }

    private static boolean replaceEntry(IndexEntry oldEntry, IndexEntry newEntry, Transaction transaction) {
        if (oldEntry.hasSameBytes(newEntry)) {
            return true;
        }
        deleteEntry(oldEntry, transaction);
        return insertEntry(newEntry, transaction);
    }

    private static boolean insertEntry(IndexEntry entry, Transaction transaction) {
        if (entry.isUnique()) {
            return transaction.insert(entry.key(), entry.value());
        }
        transaction.writeIndexEntry(entry.key(), entry.value());
        return true;
    }

    private static void deleteEntry(IndexEntry entry, Transaction transaction) {
        if (entry.isUnique()) {
            transaction.delete(entry.key());
        } else {
            transaction.writeIndexEntry(entry.key(), null);
        }
    }
}
