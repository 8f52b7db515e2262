package io.blipdb.sql.session.plan;

import org.jspecify.annotations.Nullable;

/** One statement with the values of its parameters, as text or as a prepared statement. */
public interface StatementSource {
    @Nullable
    Object[] getParameters();

    /** Returns the parameters as the latest result of {@link #getPlan} expects them. */
    default @Nullable Object[] getConvertedParameters() {
        return getParameters();
    }

    /** Returns a plan for the catalog of {@code request}, from a cache if possible. */
    Plan getPlan(PlanCache cache, PlanRequest request);
}
