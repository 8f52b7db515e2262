package io.blipdb.sql.metadata;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.binder.table.SessionlessBindingContext;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.VirtualTable;
import io.blipdb.sql.executor.write.table.RowChangeListener;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.planner.QueryPlanner;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the columns of a view's query by planning it without a session. The plan is never executed. */
public class ViewDescriber extends SessionlessBindingContext implements PlanningContext {
    private final Catalog catalog;
    private final TransactionManager manager;
    private final @Nullable String defaultDatabase;
    private final Consumer<RequiredPrivilege> privilegeConsumer;
    private final List<QualifiedName> usedTables = new ArrayList<>();

    public ViewDescriber(
            Catalog catalog,
            TransactionManager manager,
            @Nullable String defaultDatabase,
            Consumer<RequiredPrivilege> privilegeConsumer) {
        this.catalog = catalog;
        this.manager = manager;
        this.defaultDatabase = defaultDatabase;
        this.privilegeConsumer = privilegeConsumer;
    }

    /** Describes views in the catalog and default database of {@code planning}, which also checks the privileges. */
    public ViewDescriber(PlanningContext planning) {
        this(
                planning.getCatalog(),
                planning.getTransactionManager(),
                planning.getDefaultDatabase(),
                planning::requirePrivilege);
    }

    /** Returns no columns, and adds a warning, if the view's query is no longer valid. */
    static List<ResultColumn> describeView(View view, MetadataSource source) {
        try {
            return source.context()
                    .callInterruptibly(() -> describeValidView(view, source.catalog(), source.manager()));
        } catch (SqlException error) {
            if (error.isTransient()) {
                throw error;
            }
            source.context()
                    .addWarning(
                            ErrorCode.VIEW_INVALID,
                            ErrorCode.VIEW_INVALID.formatMessage(
                                    view.name().database(), view.name().name()));
            return List.of();
        }
    }

    /** Throws error 1356 if the query of {@code view} is no longer valid. */
    @CanIgnoreReturnValue
    static List<ResultColumn> describeValidView(View view, Catalog catalog, TransactionManager manager) {
        return new ViewDescriber(catalog, manager, null, _ -> {})
                .describeQuery(SqlParser.parseQuery("SELECT * FROM " + SqlQuoting.quoteName(view.name(), null)));
    }

    public List<ResultColumn> describeQuery(Query query) {
        return QueryPlanner.planQuery(query, this).getResultColumns();
    }

    @Override
    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public @Nullable String getDefaultDatabase() {
        return defaultDatabase;
    }

    @Override
    public @Nullable RowChangeListener createRowChangeListener(Table table) {
        throw new IllegalStateException("The query of a view cannot write table " + table.getQualifiedName());
    }

    @Override
    public TransactionManager getTransactionManager() {
        return manager;
    }

    @Override
    public @Nullable VirtualTable findVirtualTable(String databaseName, String tableName) {
        return SystemTables.findTable(new QualifiedName(databaseName, tableName), this);
    }

    @Override
    public void requirePrivilege(RequiredPrivilege privilege) {
        privilegeConsumer.accept(privilege);
    }

    @Override
    public SqlType getUserVariableType(String name) {
        throw new SqlException(ErrorCode.VIEW_SELECT_VARIABLE);
    }

    @Override
    public SqlType getSystemVariableType(VariableScope scope, String name) {
        throw new SqlException(ErrorCode.VIEW_SELECT_VARIABLE);
    }

    @Override
    public void recordTableUse(QualifiedName table, boolean exclusive) {
        usedTables.add(table);
    }

    /** Returns the replicated tables that {@code query} reads, also through views. */
    public static List<QualifiedName> listBaseTables(Query query, PlanningContext planning) {
        return new ViewDescriber(planning).listBaseTables(query);
    }

    public List<QualifiedName> listBaseTables(Query query) {
        usedTables.clear();
        describeQuery(query);
        return List.copyOf(usedTables);
    }
}
