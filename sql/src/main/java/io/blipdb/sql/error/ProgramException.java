package io.blipdb.sql.error;

import com.google.common.base.Strings;
import io.blipdb.program.Condition;

/**
 * An error that leaves a stored program. Its {@link #getCode code} is that of the statement that failed, and
 * SIGNAL_EXCEPTION for any error of the language, so that no signalled number makes the server act on it.
 */
public final class ProgramException extends SqlException {
    private static final long serialVersionUID = 1;

    private final transient Condition condition;

    public ProgramException(Condition condition) {
        super(
                condition.message(),
                condition.cause() instanceof SqlException cause ? cause.getCode() : ErrorCode.SIGNAL_EXCEPTION);
        this.condition = condition;
    }

    public static Condition toCondition(SqlException error) {
        return error instanceof ProgramException raised
                ? raised.condition
                : new Condition(
                        Condition.Level.ERROR,
                        error.getNumber(),
                        error.getSqlState(),
                        Strings.nullToEmpty(error.getMessage()),
                        error);
    }

    @Override
    public int getNumber() {
        return condition.number();
    }

    @Override
    public String getSqlState() {
        return condition.sqlState();
    }
}
