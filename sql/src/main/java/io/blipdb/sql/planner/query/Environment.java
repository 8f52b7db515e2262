package io.blipdb.sql.planner.query;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.LockingClause;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lexical surroundings of a query.
 *
 * @param outerScope the innermost enclosing block whose columns are visible
 * @param lastCommonTable the latest visible common table, whose own environment has the earlier ones
 * @param views the views whose expansion contains the query, the outermost first
 * @param inheritedLocking the locking clause that applies to the view that the query defines
 */
record Environment(
        @Nullable BlockScope outerScope,
        @Nullable CommonTableBinder lastCommonTable,
        List<View> views,
        @Nullable LockingClause inheritedLocking) {
    static final Environment TOP_LEVEL = new Environment(null, null, List.of(), null);

    Environment enterSubquery(@Nullable BlockScope scope) {
        return new Environment(scope, lastCommonTable, views, null);
    }

    Environment enterView(View view, @Nullable LockingClause locking) {
        return new Environment(
                null, null, Stream.concat(views.stream(), Stream.of(view)).toList(), locking);
    }

    /** {@code table} must be defined in this environment. */
    Environment withCommonTable(CommonTableBinder table) {
        return new Environment(outerScope, table, views, inheritedLocking);
    }

    @Nullable
    CommonTableBinder findCommonTable(TableName name) {
        CommonTableBinder table = name.database() == null ? lastCommonTable : null;
        while (table != null && !table.getName().equals(name.name())) {
            table = table.getEnvironment().lastCommonTable();
        }
        return table;
    }

    QualifiedName qualifyName(TableName name, PlanningContext context) {
        String database = name.database();
        if (database == null) {
            database = views.isEmpty()
                    ? context.getDefaultDatabase()
                    : views.getLast().defaultDatabase();
        }
        if (database == null) {
            throw new SqlException(ErrorCode.NO_DB_ERROR);
        }
        return new QualifiedName(Database.normalizeName(database), name.name());
    }

    void requireSelectPrivilege(QualifiedName object, PlanningContext context) {
        context.requireTablePrivilege(Privilege.SELECT, object, views);
    }

    /** Returns the account whose privileges the query uses, or null if that is the session's. */
    @Nullable
    AccountName findDefiner() {
        return views.reversed().stream()
                .filter(view -> !view.invokerSecurity())
                .map(View::definer)
                .findFirst()
                .orElse(null);
    }
}
