package io.blipdb.sql.ddl;

import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.metadata.ViewDescriber;
import io.blipdb.sql.parser.QueryRewriter;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.planner.query.QualifiedColumnListener;
import io.blipdb.sql.type.Collation;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * In MariaDB, {@code database.table.column} never denotes a column of a derived table or common table expression. This
 * class gives such tables other aliases where they would hide the table that MariaDB reads.
 */
final class HiddenTables extends ViewDescriber implements QualifiedColumnListener {
    private final QueryRewriter rewriter;
    private final Collation collation;
    private final Set<String> hidingAliases = new TreeSet<>();

    /** The qualified columns and wildcards that denote a table without a database. */
    private final IdentityHashMap<Object, String> aliasesByNode = new IdentityHashMap<>();

    private HiddenTables(String queryText, PlanningContext planning) {
        super(planning);
        rewriter = new QueryRewriter(queryText);
        collation = planning.getConnectionCollation();
    }

    static String renameHidingTables(String queryText, PlanningContext planning) {
        var tables = new HiddenTables(queryText, planning);
        tables.describeQuery(tables.rewriter.getQuery());
        tables.hidingAliases.forEach(tables::replaceAlias);
        return tables.rewriter.buildText();
    }

    @Override
    public Collation getConnectionCollation() {
        return collation;
    }

    @Override
    public void recordQualifiedColumn(ColumnReference reference, SourceTable table) {
        if (table.getDatabaseName() == null && reference.database() == null) {
            aliasesByNode.put(reference, table.getAlias());
        } else if (table.getDatabaseName() == null) {
            hidingAliases.add(table.getAlias());
        }
    }

    @Override
    public void recordWildcard(SelectItem.AllColumns wildcard, List<TableColumn> columns, List<SourceTable> tables) {
        SourceTable table = columns.getFirst().table();
        if (wildcard.table() != null && table.getDatabaseName() == null) {
            aliasesByNode.put(wildcard, table.getAlias());
        }
    }

    private void replaceAlias(String oldAlias) {
        String qualifier = SqlQuoting.quoteIdentifier(rewriter.renameDerivedTables(oldAlias)) + ".";
        aliasesByNode.forEach((node, alias) -> {
            if (alias.equals(oldAlias) && node instanceof ColumnReference column) {
                rewriter.qualifyColumn(column, qualifier + SqlQuoting.quoteIdentifier(column.name()));
            } else if (alias.equals(oldAlias)) {
                rewriter.replaceWildcard((SelectItem.AllColumns) node, qualifier + "*");
            }
        });
    }
}
