package io.blipdb.sql.session.command;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.IndexEntry;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableLayout;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.ddl.online.NullValues;
import io.blipdb.sql.ddl.online.RowConverter;
import io.blipdb.sql.ddl.table.ConditionalActions;
import io.blipdb.sql.ddl.table.TableAlteration;
import io.blipdb.sql.ddl.table.TableDraft;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.constraint.KeyConflict;
import io.blipdb.sql.executor.write.sequence.AutoIncrementSequence;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.RowRules;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableOptions;
import io.blipdb.sql.session.temporary.TemporaryStore;
import io.blipdb.sql.session.temporary.TemporaryTables;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** ALTER TABLE of a temporary table: copies the rows to a new table, which replaces it only if all of them fit. */
record TemporaryTableAlteration(Table source, List<AlterAction> actions, NameResolver names) {
    /** Returns the number of copied rows. */
    long execute(CommandContext context) {
        context.requireWorkerThread();
        TemporaryTables tables = context.getState().getTemporaryTables();
        TableDraft draft = context.callInterruptibly(() -> TableAlteration.applyActions(
                source, ConditionalActions.selectActions(actions, source, context), context));
        AutoIncrementSequence sequence = tables.getSequence(source);
        for (AlterAction action : actions) {
            if (action instanceof AlterAction.RenameTo(TableName newName)) {
                draft.setName(requireUnusedName(names.resolveTable(newName), tables.getSchema()));
            } else if (action instanceof AlterAction.SetOptions(TableOptions options)
                    && options.autoIncrement() != null) {
                throw createAutoIncrementError();
            }
        }
        Table target = context.callInterruptibly(() -> draft.build(null, tables::allocateId));
        try {
            copyRows(target, tables.getStore(), context);
            tables.addTable(target, sequence);
        } catch (RuntimeException failure) {
            tables.getStore().rollback();
            throw failure;
        }
        tables.getStore().commit();
        tables.dropTable(source);
        return tables.getStore().getEntries(target.getPrimaryIndex()).size();
    }

    private QualifiedName requireUnusedName(QualifiedName name, TemporarySchema schema) {
        if (schema.findTable(name) != null && !name.equals(source.getQualifiedName())) {
            throw new SqlException(ErrorCode.TABLE_EXISTS_ERROR, name.name());
        }
        return name;
    }

    private void copyRows(Table target, TemporaryStore store, CommandContext context) {
        RowConverter converter = new RowConverter(source, target, context);
        if (converter.numbersRows()) {
            throw createAutoIncrementError();
        }
        RowRules rules = new RowRules(target);
        WriteContext writeContext = new WriteContext(context, false);
        List<byte[]> values =
                List.copyOf(store.getEntries(source.getPrimaryIndex()).values());
        TableAlteration.rejectImplicitZeroDates(source, target, () -> !values.isEmpty(), context);
        try (Transaction snapshot = context.getTransactionManager().beginLocalRead()) {
            for (byte[] value : values) {
                context.countKeyedRow();
                @Nullable
                Object[] row = converter.convertRow(snapshot, source.getLayout().decodeRow(value), null);
                for (ColumnWriter column : rules.getColumns()) {
                    if (row[column.getPosition()] == null && !column.getColumn().nullable()) {
                        throw NullValues.createError(source, target, column.getColumn());
                    }
                }
                rules.completeRow(row, writeContext);
                rules.checkPartition(row, writeContext);
                writeRow(target, row, store, context);
            }
        }
    }

    private static void writeRow(Table table, @Nullable Object[] row, TemporaryStore store, CommandContext context) {
        TableLayout layout = table.getLayout();
        byte[] key = layout.encodePrimaryKey(row);
        for (IndexLayout index : layout.getIndexLayouts()) {
            IndexEntry entry = index.getIndex().isPrimary()
                    ? new IndexEntry(key, layout.encodeRow(row))
                    : index.encodeEntry(row, key);
            if (store.getValue(entry.key()) != null) {
                throw new KeyConflict(index, entry.key()).createError(table, row, context);
            }
            store.writeValue(entry.key(), entry.value());
        }
    }

    private static SqlException createAutoIncrementError() {
        return SqlException.unsupported("changing the AUTO_INCREMENT of a temporary table");
    }
}
