package io.blipdb.sql.session;

import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.PlanCache;
import io.blipdb.sql.session.plan.PlanRequest;
import io.blipdb.sql.session.plan.StatementSource;
import io.blipdb.sql.session.program.CallPosition;
import io.blipdb.sql.session.state.ProgramScope;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a CALL that takes several: a standalone statement of the procedure, or a segment that starts at
 * {@code position}. It is all that a replay of the statement needs.
 *
 * @param namedSource the prepared statement that a standalone EXECUTE names, bound to {@code variableNames}
 */
record CallStep(
        CallPosition position,
        Statement syntax,
        String planKey,
        @Nullable StatementSource namedSource,
        List<String> variableNames)
        implements StatementSource {
    static CallStep ofSegment(CallPosition position, boolean usesTransaction) {
        // Each procedure has plans of its own, because a plan remembers how long its executions take.
        String planKey = position.stack().getTop().getProgram().getPlanKeyPrefix() + usesTransaction;
        return new CallStep(position, new Statement.ResumeCall(usesTransaction), planKey, null, List.of());
    }

    boolean isSegment() {
        return syntax instanceof Statement.ResumeCall;
    }

    /** A segment switches between the scopes of its frames by itself. */
    @Nullable
    ProgramScope findScope() {
        return isSegment() ? null : position.stack().getTop().getScope();
    }

    @Override
    public @Nullable Object[] getParameters() {
        return namedSource != null
                ? namedSource.getParameters()
                : position.stack().getTop().getVariables();
    }

    @Override
    public @Nullable Object[] getConvertedParameters() {
        return namedSource != null ? namedSource.getConvertedParameters() : getParameters();
    }

    @Override
    public Plan getPlan(PlanCache cache, PlanRequest request) {
        return namedSource != null
                ? namedSource.getPlan(cache, request)
                : cache.getEmbeddedPlan(planKey, syntax, getVariableTypes(), request);
    }

    List<SqlType> getVariableTypes() {
        return position.stack().getTop().getVariableTypes();
    }
}
