package io.blipdb.sql.session.plan;

import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.parser.ParsedStatement;
import io.blipdb.sql.parser.StatementShape;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement of one session. It keeps the default database and SQL mode under which it was prepared, and is
 * planned once per combination of parameter types.
 */
public final class PreparedStatement implements AutoCloseable {
    private final String sql;
    private final Statement syntax;

    private final Runnable closeListener;
    private List<SqlType> parameterTypes;
    private PlanningSettings settings;
    private Plan latestPlan;

    /** Parses and plans {@code text}, so that its errors are reported now. */
    public PreparedStatement(String text, PlanCache cache, PlanRequest request, Runnable closeListener) {
        this.closeListener = closeListener;
        settings = request.state().getPlanningSettings();
        sql = StatementShape.stripOuterComments(text, settings.parserOptions());
        ParsedStatement parsed = cache.parsePrepared(sql, settings.parserOptions());
        parameterTypes = Collections.nCopies(parsed.parameterCount(), SqlType.NULL);
        latestPlan = cache.getPlan(new PlanCache.Key(sql, settings, parameterTypes), parsed.statement(), request);
        AccessControl.checkPrivileges(request.account(), latestPlan.requiredPrivileges());
        // The cached plan's equal tree is shared by all connections that prepare this text.
        syntax = latestPlan.syntax();
    }

    public String getSql() {
        return sql;
    }

    public int getParameterCount() {
        return parameterTypes.size();
    }

    public ResultDescription getResultDescription() {
        return latestPlan.description();
    }

    public StatementSource bindParameters(@Nullable Object[] parameters) {
        return new StatementSource() {
            @Override
            public Statement getSyntax() {
                return syntax;
            }

            @Override
            public @Nullable Object[] getParameters() {
                return parameters;
            }

            @Override
            public Plan getPlan(PlanCache cache, PlanRequest request) {
                TemporarySchema temporarySchema =
                        request.state().getTemporaryTables().getSchema();
                if (!temporarySchema.equals(settings.temporarySchema())
                        || !latestPlan.isReusable(request.catalog(), request.nowNanos())
                        || !ParameterTypes.canHold(parameterTypes, parameters)) {
                    List<SqlType> types = ParameterTypes.inferTypes(parameters, parameterTypes, settings.collation());
                    PlanningSettings newSettings = settings.withTemporarySchema(temporarySchema);
                    latestPlan = cache.getPlan(new PlanCache.Key(sql, newSettings, types), syntax, request);
                    settings = newSettings;
                    parameterTypes = types;
                }
                return latestPlan;
            }
        };
    }

    @Override
    public void close() {
        closeListener.run();
    }
}
