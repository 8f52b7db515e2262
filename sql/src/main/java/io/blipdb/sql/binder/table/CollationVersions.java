package io.blipdb.sql.binder.table;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.type.CollationVersion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds what depends on a table's {@link CollationVersion}. Both sides of a foreign key on text always have the same
 * version, or a parent and its children would disagree on which values are equal.
 */
public final class CollationVersions {
    private CollationVersions() {}

    /** Returns {@code newTable}, which has no rows yet, at the version that the cluster and its foreign keys permit. */
    public static Table assignVersion(Table newTable, Catalog catalog, boolean clusterReadsVersion2) {
        Table atVersion1 = new Table(
                newTable.getDefinition().withCollationVersion(CollationVersion.VERSION_1, newTable.getIndexes()));
        return !clusterReadsVersion2
                        || catalog.getTables().stream()
                                .filter(CollationVersions::isAtVersion1)
                                .anyMatch(other -> refersByText(atVersion1, other) || refersByText(other, atVersion1))
                ? atVersion1
                : newTable;
    }

    /** Returns whether {@code table} is at version 1, or may have values that an earlier release's migration has missed. */
    public static boolean awaitsMigration(Table table) {
        return isAtVersion1(table)
                || table.getColumns().stream()
                        .anyMatch(column -> OutdatedValues.mayBeOutdated(column, table)
                                && OutdatedValues.isRecomputedByMigration(column, table));
    }

    /** Returns the tables that await their migration, in the groups that foreign keys on text connect. */
    public static List<List<Table>> listGroups(Catalog catalog) {
        MutableGraph<Table> links =
                GraphBuilder.undirected().allowsSelfLoops(true).build();
        for (Table table : catalog.getTables()) {
            if (awaitsMigration(table)) {
                links.addNode(table);
                for (ResolvedForeignKey key : catalog.getOutgoingForeignKeys(table)) {
                    if (key.parent() != null && affectsForeignKey(table, key.definition())) {
                        links.putEdge(table, key.parent().table());
                    }
                }
            }
        }
        List<List<Table>> groups = new ArrayList<>();
        Set<Table> groupedTables = new HashSet<>();
        for (Table table : links.nodes()) {
            if (!groupedTables.contains(table)) {
                groups.add(List.copyOf(Graphs.reachableNodes(links, table)));
                groupedTables.addAll(groups.getLast());
            }
        }
        return groups;
    }

    /** Returns whether {@code foreignKey} of {@code child} can match other rows at version 2. */
    public static boolean affectsForeignKey(Table child, ForeignKey foreignKey) {
        return foreignKey.columnNames().stream().anyMatch(name -> affectsColumn(child, name));
    }

    /** Returns whether {@code column} of {@code table} is generated, and can have other values at version 2. */
    public static boolean affectsValue(Table table, Column column) {
        String expression = column.source().expression();
        return column.isGenerated() && expression != null && affectsExpression(table, expression);
    }

    /** Returns whether {@code expression}, over the columns of {@code table}, can have another result at version 2. */
    public static boolean affectsExpression(Table table, String expression) {
        return TableExpressions.findColumnNames(expression).stream().anyMatch(name -> affectsColumn(table, name));
    }

    private static boolean affectsColumn(Table table, String name) {
        Column column = table.getColumns().get(table.findColumnPosition(name));
        return column.type().collation().isSuperseded() || affectsValue(table, column);
    }

    private static boolean refersByText(Table child, Table parent) {
        return child.getForeignKeys().stream()
                .anyMatch(key -> key.parentName().equals(parent.getQualifiedName()) && affectsForeignKey(child, key));
    }

    private static boolean isAtVersion1(Table table) {
        return table.getDefinition().collationVersion() == CollationVersion.VERSION_1;
    }
}
