package io.blipdb.binlog.follower;

import io.blipdb.binlog.source.SourceTransaction;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.DeclaredStorage;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.StorageEngines;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SchemaStatement.ExistingTableAction;
import io.blipdb.sql.parser.tree.TableOptions;
import io.blipdb.sql.rowevent.RowEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the log has told about the source's tables beyond what the catalog holds. It commits with the position.
 *
 * @param nonInnoDbNames the tables whose rows were logged outside transactions, whatever engine their definitions name.
 *     Such an engine ignores foreign keys and keeps its rows in another order.
 * @param orderedKeyspaceIds the tables without a primary key that one transaction has filled. Only their rows are known to
 *     be in the source's order, because the log has concurrent transactions in the order of their commits.
 */
record SourceTables(Set<QualifiedName> nonInnoDbNames, Set<Integer> orderedKeyspaceIds) {
    static final SourceTables EMPTY = new SourceTables(Set.of(), Set.of());

    /** Returns the state after {@code definition}, whose effect {@code catalog} has. */
    SourceTables addDefinition(SourceDefinition definition, Catalog catalog) {
        Set<QualifiedName> names = new HashSet<>(nonInnoDbNames);
        switch (definition.statement()) {
            case SchemaStatement.CreateTable create
            when create.ifExists() == ExistingTableAction.REPLACE ->
                names.remove(definition.resolveTable(create.name()));
            case SchemaStatement.CreateTableLike create
            when create.ifExists() == ExistingTableAction.REPLACE ->
                names.remove(definition.resolveTable(create.name()));
            case SchemaStatement.RenameTable statement -> {
                for (SchemaStatement.TableRename rename : statement.renames()) {
                    if (names.remove(definition.resolveTable(rename.oldName()))) {
                        names.add(definition.resolveTable(rename.newName()));
                    }
                }
            }
            case SchemaStatement.AlterTable alter -> {
                QualifiedName name = definition.resolveTable(alter.name());
                if (names.remove(name) && findEngine(alter) == null) {
                    for (AlterAction action : alter.actions()) {
                        if (action instanceof AlterAction.RenameTo rename) {
                            name = definition.resolveTable(rename.newName());
                        }
                    }
                    names.add(name);
                }
            }
            default -> {}
        }
        names.removeIf(name -> catalog.findTable(name) == null);
        Set<Integer> keyspaceIds = new HashSet<>();
        catalog.getTables().forEach(table -> {
            if (keepsInsertionOrder(table)) {
                keyspaceIds.add(table.getPrimaryIndex().keyspaceId());
            }
        });
        keyspaceIds.retainAll(orderedKeyspaceIds);
        return new SourceTables(names, keyspaceIds);
    }

    /**
     * Returns the state after {@code batch}, none of whose rows {@code transaction} has yet. Throws if these show that the source
     * ignores a foreign key.
     */
    SourceTables addRows(List<SourceTransaction> batch, Catalog catalog, Transaction transaction) {
        Set<QualifiedName> names = new HashSet<>(nonInnoDbNames);
        Set<Integer> keyspaceIds = new HashSet<>(orderedKeyspaceIds);
        Set<Integer> filledIds = new HashSet<>();
        for (SourceTransaction source : batch) {
            for (Table table : findInsertTargets(source, catalog)) {
                if (source.isNontransactional()) {
                    if (!table.getForeignKeys().isEmpty()) {
                        throw createEngineError();
                    }
                    names.add(table.getQualifiedName());
                }
                int keyspaceId = table.getPrimaryIndex().keyspaceId();
                if (keepsInsertionOrder(table)
                        && !source.isNontransactional()
                        && filledIds.add(keyspaceId)
                        && isEmpty(keyspaceId, transaction)) {
                    keyspaceIds.add(keyspaceId);
                } else {
                    keyspaceIds.remove(keyspaceId);
                }
            }
        }
        return new SourceTables(names, keyspaceIds);
    }

    /** Returns whether the source reads the rows of {@code table} in the same order as this cluster. */
    boolean hasKnownOrder(Table table) {
        return !isNonInnoDb(table)
                && !table.getDefinition().declaredStorage().isPartitioned()
                && (!table.hasHiddenPrimaryKey()
                        || orderedKeyspaceIds.contains(table.getPrimaryIndex().keyspaceId()));
    }

    boolean isNonInnoDbAfter(SchemaStatement.AlterTable alter, Table table) {
        String engine = findEngine(alter);
        return engine == null ? isNonInnoDb(table) : StorageEngines.isSubstituted(engine);
    }

    static SqlException createEngineError() {
        return SqlException.unsupported("replicating a foreign key that the table's engine ignores on the source");
    }

    private boolean isNonInnoDb(Table table) {
        return table.getDefinition().declaredStorage().hasOtherEngine()
                || nonInnoDbNames.contains(table.getQualifiedName());
    }

    private static @Nullable String findEngine(SchemaStatement.AlterTable alter) {
        String engine = null;
        for (AlterAction action : alter.actions()) {
            if (action instanceof AlterAction.SetOptions(TableOptions options) && options.engine() != null) {
                engine = options.engine();
            }
        }
        return engine;
    }

    private static Set<Table> findInsertTargets(SourceTransaction source, Catalog catalog) {
        Set<Table> tables = new HashSet<>();
        for (RowEvent event : source.rowEvents()) {
            Table table = catalog.findTable(
                    new QualifiedName(event.table().getDatabase(), event.table().getTable()));
            if (event.kind() == RowEvent.Kind.INSERT && table != null) {
                tables.add(table);
            }
        }
        return tables;
    }

    /**
     * Another engine, partitions and a unique key of NOT NULL columns each reorder the rows, which stay in that order after its
     * removal.
     */
    private static boolean keepsInsertionOrder(Table table) {
        return table.hasHiddenPrimaryKey()
                && table.getDefinition().declaredStorage().equals(DeclaredStorage.DEFAULT)
                && table.getDeclaredIndexes().stream()
                        .noneMatch(index -> index.unique()
                                && index.getColumnPositions().stream()
                                        .noneMatch(position ->
                                                table.getColumns().get(position).nullable()));
    }

    /** The scan is reversed, because a queue has its deleted rows at the start. */
    private static boolean isEmpty(int keyspaceId, Transaction transaction) {
        try (Cursor rows = transaction.scanKeyspace(keyspaceId, true)) {
            return !rows.next();
        }
    }
}
