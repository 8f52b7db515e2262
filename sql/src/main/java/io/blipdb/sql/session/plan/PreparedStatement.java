package io.blipdb.sql.session.plan;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.parser.StatementShape;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.session.variable.SqlMode;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement of one session. It keeps the default database and SQL mode under which it was prepared, and is
 * planned once per combination of parameter types.
 */
public final class PreparedStatement implements AutoCloseable {
    /** The text of a statement and the context in which it was prepared. */
    public record Definition(
            String sql, int parameterCount, @Nullable String database, String sqlMode, Collation collation) {}

    private static final WeakReference<Plan> NO_PLAN = new WeakReference<>(null);

    private final String sql;
    private final RequestText text;
    private final Runnable closeListener;
    private List<SqlType> parameterTypes;
    private PlanningSettings settings;

    /** Weak, because a plan can be a hundred times the size of its text. The cache decides which plans stay. */
    private WeakReference<Plan> latestPlan = NO_PLAN;

    private @Nullable Plan initialPlan;

    /** Parses and plans {@code commentedSql}, so that its errors are reported now. */
    public PreparedStatement(String commentedSql, PlanCache cache, PlanRequest request, Runnable closeListener) {
        this.closeListener = closeListener;
        settings = request.state().getPlanningSettings();
        sql = StatementShape.stripOuterComments(commentedSql, settings.parserOptions());
        text = RequestText.ofDecoded(sql);
        parameterTypes = Collections.nCopies(cache.countParameters(sql, settings.parserOptions()), SqlType.NULL);
        initialPlan = cache.getPreparedPlan(new PlanCache.Key(sql, settings, parameterTypes), request);
        AccessControl.checkPrivileges(request.account(), initialPlan.requiredPrivileges());
    }

    /** Restores a statement without parsing or planning it. */
    public PreparedStatement(Definition definition, Runnable closeListener) {
        this.closeListener = closeListener;
        sql = definition.sql();
        text = RequestText.ofDecoded(sql);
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

    public RequestText getText() {
        return text;
    }

    public int getParameterCount() {
        return parameterTypes.size();
    }

    /** Returns the plan from which the client's PREPARE is answered. */
    public Plan getInitialPlan() {
        return requireNonNull(initialPlan, "the statement was restored, or its preparation is answered");
    }

    public ResultDescription getResultDescription() {
        return getInitialPlan().description();
    }

    /** Must be called once the client's PREPARE is answered. */
    public void releaseInitialPlan() {
        initialPlan = null;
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
                Plan plan = latestPlan.get();
                if (plan == null
                        || !temporarySchema.equals(settings.temporarySchema())
                        || !plan.isReusable(request.catalog(), request.nowNanos())
                        || !ParameterTypes.canHold(parameterTypes, parameters)) {
                    List<SqlType> types = ParameterTypes.inferTypes(parameters, parameterTypes, settings.collation());
                    PlanningSettings newSettings = settings.withTemporarySchema(temporarySchema);
                    plan = cache.getPreparedPlan(new PlanCache.Key(sql, newSettings, types), request);
                    latestPlan = new WeakReference<>(plan);
                    settings = newSettings;
                    parameterTypes = types;
                }
                return plan;
            }
        };
    }

    @Override
    public void close() {
        closeListener.run();
    }
}
