package io.blipdb.sql.session;

import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.session.variable.StatementSettings;

/** What the encoding of a response depends on. */
public interface SessionSummary {
    StatementSettings getStatementSettings();

    PlanningSettings getPlanningSettings();

    /** Returns the number of notes, warnings and errors of the current statement. */
    long getConditionCount();

    boolean isInTransaction();

    boolean isAutocommitEnabled();
}
