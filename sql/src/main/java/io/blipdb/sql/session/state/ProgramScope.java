package io.blipdb.sql.session.state;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.session.variable.SqlMode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What replaces a session's own settings and account while a statement of a stored program runs.
 *
 * @param account null if that is the session's
 * @param roles those that SET ROLE has activated for {@code account}, or null for its default roles
 */
public record ProgramScope(
        PlanningSettings settings,
        @Nullable AccountName account,
        @Nullable List<AccountName> roles) {
    private static final Cache<CompiledProgram, PlanningSettings> SETTINGS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    /** {@code callerAccount} is null if that is the session's. {@code outerScope} is null outside programs. */
    public static ProgramScope enterProgram(
            CompiledProgram program, @Nullable AccountName callerAccount, @Nullable ProgramScope outerScope) {
        PlanningSettings settings = SETTINGS.get(
                program,
                _ -> PlanningSettings.of(
                        program.getName().database(),
                        SqlMode.parse(program.getOrigin().sqlMode()),
                        program.getOrigin().connectionCollation(),
                        TemporarySchema.EMPTY));
        if (program.findDefiner() != null) {
            return new ProgramScope(settings, program.findDefiner(), null);
        }
        return new ProgramScope(
                settings,
                callerAccount,
                outerScope != null && Objects.equals(outerScope.account(), callerAccount) ? outerScope.roles() : null);
    }

    public ProgramScope withRoles(@Nullable List<AccountName> newRoles) {
        return new ProgramScope(settings, account, newRoles);
    }

    public ProgramScope withSqlMode(SqlMode mode) {
        return new ProgramScope(
                PlanningSettings.of(settings.database(), mode, settings.collation(), TemporarySchema.EMPTY),
                account,
                roles);
    }

    /** The temporary tables and the time zone remain those of {@code sessionSettings}. */
    PlanningSettings overrideSettings(PlanningSettings sessionSettings) {
        TemporarySchema schema = sessionSettings.temporarySchema();
        return (schema.equals(TemporarySchema.EMPTY) ? settings : settings.withTemporarySchema(schema))
                .withOffsetTransitions(sessionSettings.hasOffsetTransitions());
    }
}
