package io.blipdb.sql.metadata;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.ddl.table.SessionlessBindingContext;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.planner.PlanningContext;
import io.blipdb.sql.planner.QueryPlanner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the current column types of views by planning a query that is never executed. */
final class ViewDescriber extends SessionlessBindingContext implements PlanningContext {
    private final MetadataSource source;

    ViewDescriber(MetadataSource source) {
        this.source = source;
    }

    /** Returns no columns, and adds a warning, if the view's query is no longer valid. */
    List<ResultColumn> describeView(View view) {
        try {
            return QueryPlanner.planQuery(
                            SqlParser.parseQuery("SELECT * FROM " + SqlQuoting.quoteName(view.name(), null)), this)
                    .getResultColumns();
        } catch (SqlException _) {
            source.context()
                    .addWarning(
                            ErrorCode.VIEW_INVALID,
                            ErrorCode.VIEW_INVALID.formatMessage(
                                    view.name().database(), view.name().name()));
            return List.of();
        }
    }

    @Override
    public Catalog getCatalog() {
        return source.catalog();
    }

    @Override
    public @Nullable String getDefaultDatabase() {
        return null;
    }

    @Override
    public TransactionManager getTransactionManager() {
        return source.manager();
    }

    @Override
    public boolean hasSqlMode(String name) {
        return false;
    }

    @Override
    public @Nullable VirtualTable findVirtualTable(String databaseName, String tableName) {
        return SystemTables.findTable(new QualifiedName(databaseName, tableName), this);
    }

    @Override
    public void requirePrivilege(RequiredPrivilege privilege) {
        // No row is read.
    }
}
