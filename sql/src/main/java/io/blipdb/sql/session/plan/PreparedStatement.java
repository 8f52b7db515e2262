package io.blipdb.sql.session.plan;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.parser.ParsedStatement;
import io.blipdb.sql.parser.StatementShape;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.session.variable.SqlMode;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement of one session. It keeps the default database and SQL mode under which it was prepared, and is
 * planned once per combination of parameter types.
 */
public final class PreparedStatement implements AutoCloseable {
    /** The text of a statement and the context in which it was prepared. */
    public record Definition(
            String sql, int parameterCount, @Nullable String database, String sqlMode, Collation collation) {}

    private final String sql;
    private final Runnable closeListener;
    private List<SqlType> parameterTypes;
    private PlanningSettings settings;

    /** Null until a restored statement is first executed. */
    private @Nullable Plan latestPlan;

    /** Parses and plans {@code text}, so that its errors are reported now. */
    public PreparedStatement(String text, PlanCache cache, PlanRequest request, Runnable closeListener) {
        this.closeListener = closeListener;
        settings = request.state().getPlanningSettings();
        sql = StatementShape.stripOuterComments(text, settings.parserOptions());
        ParsedStatement parsed = cache.parsePrepared(sql, settings.parserOptions());
        parameterTypes = Collections.nCopies(parsed.parameterCount(), SqlType.NULL);
        latestPlan = cache.getPlan(new PlanCache.Key(sql, settings, parameterTypes), parsed.statement(), request);
        AccessControl.checkPrivileges(request.account(), latestPlan.requiredPrivileges());
    }

    /** Restores a statement without parsing or planning it. */
    public PreparedStatement(Definition definition, Runnable closeListener) {
        this.closeListener = closeListener;
        sql = definition.sql();
        parameterTypes = Collections.nCopies(definition.parameterCount(), SqlType.NULL);
        settings = PlanningSettings.of(
                definition.database(),
                SqlMode.parse(definition.sqlMode()),
                definition.collation(),
                TemporarySchema.EMPTY);
    }

    public Definition getDefinition() {
        return new Definition(
                sql,
                getParameterCount(),
                settings.database(),
                settings.sqlMode().toString(),
                settings.collation());
    }

    /** Returns the argument of {@code Session.restorePreparedStatement}. */
    public byte[] exportDefinition() {
        return CatalogCodec.encodeRecord(getDefinition());
    }

    public String getSql() {
        return sql;
    }

    public int getParameterCount() {
        return parameterTypes.size();
    }

    public Plan getLatestPlan() {
        return requireNonNull(latestPlan);
    }

    public ResultDescription getResultDescription() {
        return requireNonNull(latestPlan, "a restored statement has no plan before its execution")
                .description();
    }

    public StatementSource bindParameters(@Nullable Object[] parameters) {
        return new StatementSource() {
            @Override
            public @Nullable Object[] getParameters() {
                return parameters;
            }

            @Override
            public Plan getPlan(PlanCache cache, PlanRequest request) {
                TemporarySchema temporarySchema =
                        request.state().getTemporaryTables().getSchema();
                if (latestPlan == null
                        || !temporarySchema.equals(settings.temporarySchema())
                        || !latestPlan.isReusable(request.catalog(), request.nowNanos())
                        || !ParameterTypes.canHold(parameterTypes, parameters)) {
                    List<SqlType> types = ParameterTypes.inferTypes(parameters, parameterTypes, settings.collation());
                    PlanningSettings newSettings = settings.withTemporarySchema(temporarySchema);
                    // The cached plan's tree is shared by all connections that prepare this text.
                    Statement syntax = latestPlan == null
                            ? cache.parsePrepared(sql, settings.parserOptions()).statement()
                            : latestPlan.syntax();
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
