package io.blipdb.sql.ddl;

import static java.util.stream.Collectors.joining;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.metadata.ViewDescriber;
import io.blipdb.sql.parser.QueryRewriter;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.ViewLabels;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.planner.query.NameResolutionListener;
import io.blipdb.sql.type.Collation;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Makes the text of a view's query independent of later columns of its tables and of the default database. */
final class ViewNormalizer extends ViewDescriber implements NameResolutionListener {
    private final QueryRewriter rewriter;
    private final PlanningContext planning;
    private final Collation collation;
    private final String repetitionPrefix;
    private final @Nullable String viewDatabase;
    private final IdentityHashMap<SelectItem, Integer> wildcardColumnCounts = new IdentityHashMap<>();

    ViewNormalizer(SchemaStatement.CreateView statement, PlanningContext planning, boolean isFromMariaDb) {
        this(
                QueryRewriter.replaceInvalidLabels(
                        isFromMariaDb
                                ? HiddenTables.renameHidingTables(statement.queryText(), planning)
                                : statement.queryText()),
                planning,
                planning.getConnectionCollation(),
                isFromMariaDb ? ViewLabels.MARIADB_REPETITION_PREFIX : ViewLabels.NAME_PREFIX,
                statement.name().database());
    }

    private ViewNormalizer(
            String queryText,
            PlanningContext planning,
            Collation collation,
            String repetitionPrefix,
            @Nullable String viewDatabase) {
        super(planning.getCatalog(), planning.getTransactionManager(), planning.getDefaultDatabase(), _ -> {});
        this.planning = planning;
        this.rewriter = new QueryRewriter(queryText);
        this.repetitionPrefix = repetitionPrefix;
        this.viewDatabase = viewDatabase;
        this.collation = collation;
    }

    /** Normalizes the views that may read {@code table} before its column names change. Earlier releases did not do so. */
    static void normalizeStoredViews(Table table, CatalogEditor editor, TransactionManager manager) {
        Catalog catalog = editor.getOriginalCatalog();
        for (View view : catalog.getViews()) {
            if (!view.queryText().contains(table.getName().replace("`", "``"))) {
                continue;
            }
            var describer = new ViewDescriber(catalog, manager, view.defaultDatabase(), _ -> {});
            try {
                var normalizer = new ViewNormalizer(
                        view.queryText(), describer, view.getReportedCollation(), ViewLabels.NAME_PREFIX, null);
                normalizer.describeQuery(normalizer.rewriter.getQuery());
                String text = normalizer.rewriter.buildText();
                if (!text.equals(view.queryText())) {
                    // Planning verifies the new text.
                    describer.describeQuery(SqlParser.parseQuery(text));
                    editor.putView(view.withQueryText(text));
                }
            } catch (SqlException error) {
                // An invalid view keeps its text; the new column may be the one that it lacks.
                if (error.isTransient()) {
                    throw error;
                }
            }
        }
    }

    @Override
    public Collation getConnectionCollation() {
        return collation;
    }

    /** The stored text of a query, and the names of a view's columns if the statement lists none. */
    record NormalizedQuery(String text, List<String> columnNames) {}

    /** {@code labels} are those of the query as it is written. An item whose label is repeated gets its name as an alias. */
    NormalizedQuery normalizeQuery(List<String> labels) {
        describeQuery(rewriter.getQuery());
        List<SelectItem> items = rewriter.getQuery().getFirstItems().stream()
                .flatMap(item -> Collections.nCopies(wildcardColumnCounts.getOrDefault(item, 1), item).stream())
                .toList();
        IntPredicate isGenerated =
                index -> index < items.size() && items.get(index).hasGeneratedLabel();
        List<String> names = ViewLabels.deriveNames(labels, isGenerated, repetitionPrefix);
        ViewLabels.findRepeatedIndexes(labels, names)
                .filter(isGenerated)
                .forEach(index -> rewriter.setAlias(items.get(index), names.get(index)));
        return new NormalizedQuery(rewriter.buildText(), names);
    }

    @Override
    public void recordWildcard(SelectItem.AllColumns wildcard, List<TableColumn> columns, List<SourceTable> tables) {
        wildcardColumnCounts.put(wildcard, columns.size());
        rewriter.replaceWildcard(
                wildcard,
                columns.stream()
                        .map(column -> quoteQualifier(column, tables) + SqlQuoting.quoteIdentifier(column.getName()))
                        .collect(joining(", ")));
    }

    @Override
    public void recordColumn(ColumnReference reference, TableColumn column, List<SourceTable> tables) {
        // The result of a set operation has no name.
        if (!column.table().getAlias().isEmpty()) {
            rewriter.qualifyColumn(
                    reference, quoteQualifier(column, tables) + SqlQuoting.quoteIdentifier(reference.name()));
        }
    }

    @Override
    public void recordNaturalJoin(TableReference.Join join, List<String> columnNames) {
        rewriter.replaceNaturalJoin(
                join,
                columnNames.isEmpty()
                        ? "ON (TRUE)"
                        : columnNames.stream().map(SqlQuoting::quoteIdentifier).collect(joining(", ", "USING (", ")")));
    }

    /** Tables of the view's own database stay unqualified, so that a dump can be restored under another name. */
    @Override
    public void recordTableName(TableName name, QualifiedName resolvedName) {
        planning.recordTableName(name, resolvedName);
        if (getCatalog().findTemporaryTable(resolvedName) != null) {
            throw new SqlException(ErrorCode.VIEW_SELECT_TMPTABLE, name.name());
        }
        if (name.database() == null && viewDatabase != null) {
            rewriter.replaceTableName(name, SqlQuoting.quoteName(resolvedName, viewDatabase));
        }
    }

    private static String quoteQualifier(TableColumn column, List<SourceTable> tables) {
        SourceTable table = column.table();
        String database = table.getDatabaseName();
        boolean isAliasShared = tables.stream()
                .anyMatch(other -> !other.equals(table) && other.getAlias().equals(table.getAlias()));
        // A name with a database would denote an earlier derived table's column. Without it, it is ambiguous, as in
        // MySQL.
        boolean isShadowed = tables.stream()
                .takeWhile(other -> !other.equals(table))
                .filter(other ->
                        other.getDatabaseName() == null && other.getAlias().equals(table.getAlias()))
                .flatMap(other -> other.getRelation().getColumns().stream())
                .anyMatch(other -> other.description().name().equalsIgnoreCase(column.getName()));
        return (isAliasShared && !isShadowed && database != null ? SqlQuoting.quoteIdentifier(database) + "." : "")
                + SqlQuoting.quoteIdentifier(table.getAlias()) + ".";
    }
}
