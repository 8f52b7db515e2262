package io.blipdb.sql.session.state;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.session.variable.SqlMode;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.SystemVariables;
import io.blipdb.sql.type.Collation;
import org.jspecify.annotations.Nullable;

/** The session state that determines the meaning of a statement's text. Sessions with equal settings share plans. */
public record PlanningSettings(
        @Nullable String database,
        SqlMode sqlMode,
        ParserOptions parserOptions,
        Collation collation,
        TemporarySchema temporarySchema,
        boolean hasOffsetTransitions) {
    /** Equal settings become one object, so that a plan cache hit compares them by identity. */
    private static final Interner<PlanningSettings> INTERNER = Interners.newWeakInterner();

    static PlanningSettings of(@Nullable String database, SystemVariables variables, TemporarySchema temporarySchema) {
        return of(
                        database,
                        variables.getSqlMode(),
                        variables.getCollation(SystemVariable.COLLATION_CONNECTION),
                        temporarySchema)
                .withOffsetTransitions(
                        !variables.getStatementSettings().timeZone().getRules().isFixedOffset());
    }

    public static PlanningSettings of(
            @Nullable String database, SqlMode mode, Collation collation, TemporarySchema temporarySchema) {
        ParserOptions options = ParserOptions.ofModes(mode::contains);
        return INTERNER.intern(new PlanningSettings(database, mode, options, collation, temporarySchema, false));
    }

    public PlanningSettings withTemporarySchema(TemporarySchema schema) {
        return INTERNER.intern(
                new PlanningSettings(database, sqlMode, parserOptions, collation, schema, hasOffsetTransitions));
    }

    /** {@code hasTransitions} is whether the session's time zone has several offsets. */
    public PlanningSettings withOffsetTransitions(boolean hasTransitions) {
        return hasTransitions == hasOffsetTransitions
                ? this
                : INTERNER.intern(new PlanningSettings(
                        database, sqlMode, parserOptions, collation, temporarySchema, hasTransitions));
    }
}
