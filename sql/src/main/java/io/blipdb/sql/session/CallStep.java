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
 * {@code position}. It holds nothing of the session's state, which a replay computes again.
 */
record CallStep(CallPosition position, Statement syntax, String planKey) implements StatementSource {
    static CallStep ofSegment(CallPosition position, boolean usesTransaction) {
        // Each procedure has plans of its own, because a plan remembers how long its executions take.
        String planKey = position.stack().getTop().getProgram().getPlanKeyPrefix() + usesTransaction;
        return new CallStep(position, new Statement.ResumeCall(usesTransaction), planKey);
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
        return position.stack().getTop().getVariables();
    }

    @Override
    public Plan getPlan(PlanCache cache, PlanRequest request) {
        return cache.getEmbeddedPlan(planKey, syntax, getVariableTypes(), request);
    }

    List<SqlType> getVariableTypes() {
        return position.stack().getTop().getVariableTypes();
    }
}
