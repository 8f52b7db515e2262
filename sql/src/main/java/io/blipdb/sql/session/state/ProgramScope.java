package io.blipdb.sql.session.state;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.session.variable.SqlMode;
import org.jspecify.annotations.Nullable;

/**
 * What replaces a session's own settings and account while a statement of a stored program runs.
 *
 * @param account null if that is the session's
 */
public record ProgramScope(
        PlanningSettings settings, @Nullable AccountName account) {
    private static final Cache<CompiledProgram, PlanningSettings> SETTINGS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    /** {@code callerAccount} is null if that is the session's. */
    public static ProgramScope enterProgram(CompiledProgram program, @Nullable AccountName callerAccount) {
        PlanningSettings settings = SETTINGS.get(
                program,
                _ -> PlanningSettings.of(
                        program.getName().database(),
                        SqlMode.parse(program.getOrigin().sqlMode()),
                        program.getOrigin().connectionCollation(),
                        TemporarySchema.EMPTY));
        return new ProgramScope(settings, program.findDefiner() == null ? callerAccount : program.findDefiner());
    }

    public ProgramScope withSqlMode(SqlMode mode) {
        return new ProgramScope(
                PlanningSettings.of(settings.database(), mode, settings.collation(), TemporarySchema.EMPTY), account);
    }

    /** The temporary tables and the time zone remain those of {@code sessionSettings}. */
    PlanningSettings overrideSettings(PlanningSettings sessionSettings) {
        TemporarySchema schema = sessionSettings.temporarySchema();
        return (schema.equals(TemporarySchema.EMPTY) ? settings : settings.withTemporarySchema(schema))
                .withOffsetTransitions(sessionSettings.hasOffsetTransitions());
    }
}
