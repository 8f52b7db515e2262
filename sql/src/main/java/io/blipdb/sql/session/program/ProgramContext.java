package io.blipdb.sql.session.program;

import io.blipdb.program.Condition;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.command.CommandContext;
import java.util.List;

/** The context of one statement of a stored program. It keeps that statement's conditions apart from the client's. */
public interface ProgramContext extends CommandContext {
    /** Returns {@code precedingConditions} and the notes and warnings that have been added since the last call. */
    List<Condition> takeConditions(List<Condition> precedingConditions);

    /** Throws {@code error} if it has to end the enclosing statement, whatever handlers there are. */
    Condition toHandledCondition(SqlException error);
}
