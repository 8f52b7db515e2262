package io.blipdb.sql.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.WildcardPattern;
import io.blipdb.sql.binder.ExpressionBinder;
import io.blipdb.sql.binder.Scope;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement.Kind;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.VirtualTable;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.metadata.ColumnListResource.Element;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ShowStatement.ListingKind;
import io.blipdb.sql.parser.tree.ShowStatement.ShowListing;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans a SHOW listing as a filter and a projection, defined in show-listings.properties, of a system table. */
final class ListingPlanner {
    private static final Map<String, List<Element>> PROJECTIONS =
            ColumnListResource.readLists("show-listings.properties");

    private ListingPlanner() {}

    static ShowPlan planListing(ShowListing listing, PlanningContext planning) {
        QualifiedName tableName = findSystemTableName(listing);
        if (tableName == null) {
            String[] names = getProjection(listing).stream().map(Element::name).toArray(String[]::new);
            if (listing.kind() == ListingKind.BINARY_LOG_STATUS) {
                return BinaryLogRows.planStatus(names);
            }
            if (listing.kind() == ListingKind.BINARY_LOGS) {
                return BinaryLogRows.planFiles(names);
            }
            return new ShowPlan(Kind.LOCAL, ShowPlanner.createTextColumns(names), (context, rows) -> {
                @Nullable
                Object[] row = listing.kind() == ListingKind.REPLICA_STATUS
                        ? context.getSessionMetadata().findReplicaStatus(List.of(names))
                        : null;
                if (row != null) {
                    rows.addRow(row);
                }
            });
        }
        String database = resolveDatabase(listing, planning);
        Catalog catalog = planning.getCatalog();
        VirtualTable table = SystemTables.createTable(tableName, planning, new NameFilter(database, listing.table()));
        List<Element> projection = getProjection(listing);
        List<Integer> positions = projection.stream()
                .map(element -> findColumn(
                        table.getColumns(), element.attribute().isEmpty() ? element.name() : element.attribute()))
                .toList();
        List<ResultColumn> columns = IntStream.range(0, positions.size())
                .mapToObj(i -> new ResultColumn(
                        projection.get(i).name() + (i == 0 ? getLabelSuffix(listing, database) : ""),
                        table.getColumns().get(positions.get(i)).type()))
                .toList();
        Expression condition = listing.where() == null ? null : bindCondition(listing.where(), columns, planning);
        View view = database == null || listing.table() == null
                ? null
                : catalog.findView(new QualifiedName(database, listing.table()));
        TransactionManager manager = view == null ? null : planning.getTransactionManager();
        String routineKind = switch (listing.kind()) {
            case PROCEDURE_STATUS -> "PROCEDURE";
            case FUNCTION_STATUS -> "FUNCTION";
            default -> null;
        };
        int patternIndex = listing.kind() == ListingKind.TRIGGERS
                ? findColumn(columns, "Table")
                : routineKind == null ? 0 : findColumn(columns, "Name");
        return new ShowPlan(table.isLocal() ? Kind.LOCAL : Kind.READ, columns, (context, rows) -> {
            if (database != null) {
                checkObject(context, catalog, database, listing.table());
            }
            if (view != null && manager != null) {
                context.requireWorkerThread();
                var _ = context.callInterruptibly(() -> ViewDescriber.describeValidView(view, catalog, manager));
            }
            for (@Nullable Object[] tableRow : table.getRows(context)) {
                @Nullable Object[] row = new Object[positions.size()];
                for (int i = 0; i < row.length; i++) {
                    row[i] = tableRow[positions.get(i)];
                }
                context.countRead(listing.likePattern());
                if (matchesPattern(
                                listing.likePattern(),
                                String.valueOf(row[patternIndex]),
                                columns.get(patternIndex).type())
                        && (routineKind == null || routineKind.equals(row[findColumn(columns, "Type")]))
                        && (condition == null || condition.isTrue(row, context))) {
                    rows.addRow(row);
                }
            }
        });
    }

    /** Returns null for a listing without a system table. */
    private static @Nullable QualifiedName findSystemTableName(ShowListing listing) {
        String scope = listing.scope() == VariableScope.GLOBAL ? "global_" : "session_";
        String name = switch (listing.kind()) {
            case VARIABLES -> scope + "variables";
            case STATUS -> scope + "status";
            case DATABASES -> "SCHEMATA";
            case TABLE_STATUS -> "TABLES";
            case INDEXES -> "STATISTICS";
            case PROCEDURE_STATUS, FUNCTION_STATUS -> "ROUTINES";
            case TABLES, COLUMNS, PROCESSLIST, CHARACTER_SETS, COLLATIONS, ENGINES, PLUGINS, TRIGGERS, EVENTS ->
                listing.kind().name();
            case BINARY_LOG_STATUS, BINARY_LOGS, OPEN_TABLES, REPLICAS, REPLICA_STATUS -> null;
            case PRIVILEGES -> throw SqlException.unsupported("SHOW PRIVILEGES");
        };
        return name == null
                ? null
                : new QualifiedName(
                        name.startsWith(scope) ? Database.PERFORMANCE_SCHEMA : Database.INFORMATION_SCHEMA, name);
    }

    private static List<Element> getProjection(ShowListing listing) {
        List<Element> projection = requireNonNull(PROJECTIONS.get(listing.kind().name()));
        return listing.full() ? PROJECTIONS.getOrDefault(listing.kind() + ".full", projection) : projection;
    }

    /** Returns null for a listing that is not about one database. */
    private static @Nullable String resolveDatabase(ShowListing listing, PlanningContext planning) {
        return switch (listing.kind()) {
            case TABLES, TABLE_STATUS, COLUMNS, INDEXES, TRIGGERS, EVENTS ->
                new NameResolver(planning.getDefaultDatabase()).resolveDatabase(listing.database());
            default -> null;
        };
    }

    private static String getLabelSuffix(ShowListing listing, @Nullable String database) {
        String patternSuffix = listing.likePattern() == null ? "" : " (" + listing.likePattern() + ")";
        return switch (listing.kind()) {
            case TABLES -> database + patternSuffix;
            case DATABASES -> patternSuffix;
            default -> "";
        };
    }

    private static void checkObject(
            StatementContext context, Catalog catalog, String database, @Nullable String table) {
        if (table == null) {
            ShowPlanner.checkDatabaseAccess(context, catalog, database);
            return;
        }
        QualifiedName name = new QualifiedName(database, table);
        if (SystemTables.findName(name) == null) {
            ShowPlanner.checkTableAccess(context, catalog, name);
            if (catalog.findView(name) == null) {
                catalog.getTable(name);
            }
        }
    }

    private static boolean matchesPattern(@Nullable String pattern, String name, SqlType type) {
        if (pattern == null) {
            return true;
        }
        return type.collation() == Collation.UTF8MB3_BIN
                ? WildcardPattern.matchesText(pattern, name)
                : WildcardPattern.matchesText(pattern.toLowerCase(Locale.ROOT), name.toLowerCase(Locale.ROOT));
    }

    private static Expression bindCondition(
            ExpressionNode condition, List<ResultColumn> columns, PlanningContext planning) {
        Scope scope = node -> {
            if (node instanceof ExpressionNode.ColumnReference column) {
                int position = findColumn(columns, column.name());
                return new RowValue(position, columns.get(position).type(), true);
            }
            return null;
        };
        return new ExpressionBinder(planning, scope).bind(condition);
    }

    private static int findColumn(List<ResultColumn> columns, String name) {
        int position = Iterables.indexOf(columns, column -> column.name().equalsIgnoreCase(name));
        if (position < 0) {
            throw new SqlException(ErrorCode.BAD_FIELD_ERROR, name, "where clause");
        }
        return position;
    }
}
