package io.blipdb.sql.follower;

import io.blipdb.replication.Cursor;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.binlog.RowEvent;
import io.blipdb.sql.binlog.SourceTransaction;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SchemaStatement.ExistingTableAction;
import io.blipdb.sql.parser.tree.TableOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the log has told about the source's tables beyond what the catalog holds. It commits with the position.
 *
 * @param nonInnoDbNames the tables with another engine, which ignores foreign keys and keeps its rows in another order
 * @param orderedKeyspaceIds the tables without a primary key that one transaction has filled. Only their rows are known to
 *     be in the source's order, because the log has concurrent transactions in the order of their commits.
 */
record SourceTables(Set<QualifiedName> nonInnoDbNames, Set<Integer> orderedKeyspaceIds) {
    static final SourceTables EMPTY = new SourceTables(Set.of(), Set.of());

    /** Returns the state after {@code definition}, whose effect {@code catalog} has. */
    SourceTables addDefinition(SourceDefinition definition, Catalog catalog) {
        Set<QualifiedName> names = new HashSet<>(nonInnoDbNames);
        switch (definition.statement()) {
            case SchemaStatement.CreateTable create ->
                putEngine(
                        names,
                        definition.resolveTable(create.name()),
                        create.ifExists(),
                        isNonInnoDb(create.options()));
            case SchemaStatement.CreateTableLike create ->
                putEngine(
                        names,
                        definition.resolveTable(create.name()),
                        create.ifExists(),
                        names.contains(definition.resolveTable(create.source())));
            case SchemaStatement.RenameTable statement -> {
                for (SchemaStatement.TableRename rename : statement.renames()) {
                    if (names.remove(definition.resolveTable(rename.oldName()))) {
                        names.add(definition.resolveTable(rename.newName()));
                    }
                }
            }
            case SchemaStatement.AlterTable alter -> {
                QualifiedName name = definition.resolveTable(alter.name());
                names.remove(name);
                if (isNonInnoDbAfter(alter, name)) {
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

    /** Returns the state after {@code batch}, none of whose rows {@code transaction} has yet. */
    SourceTables addRows(List<SourceTransaction> batch, Catalog catalog, Transaction transaction) {
        Set<Integer> keyspaceIds = new HashSet<>(orderedKeyspaceIds);
        Set<Integer> filledIds = new HashSet<>();
        for (SourceTransaction source : batch) {
            for (int keyspaceId : findKeylessInsertTargets(source, catalog)) {
                if (filledIds.add(keyspaceId) && isEmpty(keyspaceId, transaction)) {
                    keyspaceIds.add(keyspaceId);
                } else {
                    keyspaceIds.remove(keyspaceId);
                }
            }
        }
        return new SourceTables(nonInnoDbNames, keyspaceIds);
    }

    boolean isNonInnoDbAfter(SchemaStatement.AlterTable alter, QualifiedName name) {
        boolean result = nonInnoDbNames.contains(name);
        for (AlterAction action : alter.actions()) {
            if (action instanceof AlterAction.SetOptions(TableOptions options) && options.engine() != null) {
                result = isNonInnoDb(options);
            }
        }
        return result;
    }

    static boolean isNonInnoDb(TableOptions options) {
        return options.engine() != null && !options.engine().equalsIgnoreCase("InnoDB");
    }

    /** After IF NOT EXISTS, the table may be an older one. */
    private static void putEngine(
            Set<QualifiedName> names, QualifiedName name, ExistingTableAction ifExists, boolean isNonInnoDb) {
        if (isNonInnoDb) {
            names.add(name);
        } else if (ifExists != ExistingTableAction.KEEP) {
            names.remove(name);
        }
    }

    private static Set<Integer> findKeylessInsertTargets(SourceTransaction source, Catalog catalog) {
        Set<Integer> keyspaceIds = new HashSet<>();
        for (RowEvent event : source.rowEvents()) {
            Table table = catalog.findTable(
                    new QualifiedName(event.table().getDatabase(), event.table().getTable()));
            if (event.kind() == RowEvent.Kind.INSERT && table != null && keepsInsertionOrder(table)) {
                keyspaceIds.add(table.getPrimaryIndex().keyspaceId());
            }
        }
        return keyspaceIds;
    }

    /** InnoDB sorts the rows by a unique key of NOT NULL columns, and they stay in that order after the key is dropped. */
    private static boolean keepsInsertionOrder(Table table) {
        return table.hasHiddenPrimaryKey()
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
