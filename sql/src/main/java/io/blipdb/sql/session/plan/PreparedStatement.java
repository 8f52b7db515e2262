package io.blipdb.sql.session.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.expression.DerivedType;
import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.parser.StatementShape;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.session.variable.SqlMode;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.Values;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement of one session. It keeps the default database, the collation of its literals and parameters and,
 * except for strictness, the SQL mode under which it was prepared. It is planned once without values, which derives the types of
 * its placeholders, and then once per combination of the converted values' types.
 */
public final class PreparedStatement implements AutoCloseable {
    /** The text of a statement and the context in which it was prepared. */
    public record Definition(
            String sql, int parameterCount, @Nullable String database, String sqlMode, Collation collation) {}

    private static final WeakReference<Plan> NO_PLAN = new WeakReference<>(null);

    private static final long MAX_REPEATED_BYTES = Math.min(64L << 20, MemoryAccount.PROCESS_LIMIT_BYTES / 8);

    private final String sql;
    private final RequestText text;
    private final Runnable closeListener;
    private final PlanningSettings settings;

    /** With {@link #derivedTypes} and {@link #latestSessionSettings}, what {@link #latestPlan} was planned for. */
    private List<SqlType> parameterTypes;

    private List<DerivedType> derivedTypes = List.of();
    private @Nullable PlanningSettings latestSessionSettings;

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
        initialPlan = getUntypedPlan(settings, cache, request);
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

    /** Binds values whose strings the client has sent in {@code character_set_client}. */
    public StatementSource bindParameters(@Nullable Object[] parameters) {
        return new Execution(parameters, List.of());
    }

    /** Binds values whose strings count as converted to {@code character_set_connection}. */
    public StatementSource bindVariables(List<TypedValue> variables) {
        checkRepeatedValues(variables);
        return new Execution(variables.stream().map(TypedValue::getSignedValue).toArray(), variables);
    }

    /** Each placeholder may convert its value, but the session is charged only once for a variable. */
    private static void checkRepeatedValues(List<TypedValue> variables) {
        Set<Object> distinctValues = Sets.newIdentityHashSet();
        long repeatedBytes = 0;
        for (TypedValue variable : variables) {
            long sizeBytes = Values.estimateLargeSizeBytes(variable.value());
            repeatedBytes += sizeBytes > 0 && !distinctValues.add(variable.value()) ? sizeBytes : 0;
        }
        if (repeatedBytes > MAX_REPEATED_BYTES) {
            throw SqlException.withMessage(
                    ErrorCode.OUT_OF_SORTMEMORY,
                    "Out of query memory: EXECUTE repeats %d MiB of its variables, and may repeat %d MiB"
                            .formatted(repeatedBytes >> 20, MAX_REPEATED_BYTES >> 20));
        }
    }

    private Plan getUntypedPlan(PlanningSettings planningSettings, PlanCache cache, PlanRequest request) {
        return cache.getPreparedPlan(
                new PlanCache.Key(sql, planningSettings, Collections.nCopies(getParameterCount(), SqlType.NULL)),
                request);
    }

    /** A parameter has the collation of the literals. If those are binary, it has the bytes of the current character set. */
    private Collation getParameterCollation(PlanningSettings current) {
        return settings.collation() == Collation.BINARY ? current.collation() : settings.collation();
    }

    private final class Execution implements StatementSource {
        private final @Nullable Object[] parameters;

        /** The variables that hold {@link #parameters}; empty if the client has sent those. */
        private final List<TypedValue> variables;

        private @Nullable Object[] convertedParameters;

        Execution(@Nullable Object[] parameters, List<TypedValue> variables) {
            this.parameters = parameters;
            this.variables = variables;
            convertedParameters = parameters;
        }

        @Override
        public @Nullable Object[] getParameters() {
            return parameters;
        }

        @Override
        public @Nullable Object[] getConvertedParameters() {
            return convertedParameters;
        }

        @Override
        public Plan getPlan(PlanCache cache, PlanRequest request) {
            PlanningSettings current = request.state().getPlanningSettings();
            Plan plan = latestPlan.get();
            if (plan != null
                    && current.equals(latestSessionSettings)
                    && plan.isReusable(request.catalog(), request.nowNanos())) {
                convertParameters(derivedTypes, request);
                if (ParameterTypes.canHold(parameterTypes, convertedParameters, derivedTypes)) {
                    return plan;
                }
            }
            PlanningSettings planningSettings = PlanningSettings.of(
                            settings.database(),
                            settings.sqlMode().withStrictnessOf(current.sqlMode()),
                            settings.collation(),
                            current.temporarySchema())
                    .withOffsetTransitions(current.hasOffsetTransitions());
            List<DerivedType> newDerivedTypes = parameters.length == 0
                    ? List.of()
                    : getUntypedPlan(planningSettings, cache, request).derivedTypes();
            convertParameters(newDerivedTypes, request);
            List<SqlType> previousTypes = current.equals(latestSessionSettings)
                    ? parameterTypes
                    : Collections.nCopies(parameters.length, SqlType.NULL);
            List<SqlType> types = ParameterTypes.inferTypes(
                    convertedParameters,
                    index -> ParameterTypes.getNullType(newDerivedTypes.get(index), previousTypes.get(index)),
                    getParameterCollation(current));
            plan = cache.getPreparedPlan(new PlanCache.Key(sql, planningSettings, types), request);
            latestPlan = new WeakReference<>(plan);
            latestSessionSettings = current;
            derivedTypes = newDerivedTypes;
            parameterTypes = types;
            return plan;
        }

        private void convertParameters(List<DerivedType> targets, PlanRequest request) {
            convertedParameters = parameters.clone();
            for (int i = 0; i < parameters.length; i++) {
                if (parameters[i] instanceof String text) {
                    CharacterSet characterSet = variables.isEmpty()
                            ? request.state()
                                    .getVariables()
                                    .getStatementSettings()
                                    .clientCharacterSet()
                            : request.state().getPlanningSettings().collation().getCharacterSet();
                    ParameterConversions.checkConvertible(
                            text,
                            variables.isEmpty()
                                    ? characterSet
                                    : variables.get(i).type().collation().getCharacterSet(),
                            targets.get(i),
                            settings.collation().getCharacterSet());
                    convertedParameters[i] = ParameterConversions.convertString(text, characterSet, targets.get(i));
                } else if (parameters[i] instanceof byte[] bytes) {
                    convertedParameters[i] = ParameterConversions.convertBytes(bytes, targets.get(i));
                } else if (parameters[i] instanceof Number number) {
                    convertedParameters[i] = ParameterConversions.convertNumber(number, targets.get(i));
                }
            }
        }
    }

    @Override
    public void close() {
        closeListener.run();
    }
}
