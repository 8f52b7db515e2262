package io.blipdb.sql.error;

import org.jspecify.annotations.Nullable;

/** An error that MySQL reports while it parses a statement, and so before that statement's implicit commit. */
public final class ParsePhaseException extends SqlException {
    private static final long serialVersionUID = 1;

    public ParsePhaseException(ErrorCode code, @Nullable Object... arguments) {
        super(code, arguments);
    }
}
