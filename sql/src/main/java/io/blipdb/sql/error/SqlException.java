package io.blipdb.sql.error;

import org.jspecify.annotations.Nullable;

/** An error reported to the client. It is an expected outcome, such as a duplicate key, so it has no stack trace. */
public class SqlException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    /** Creates an error whose message is the template of {@code code} filled with {@code arguments}. */
    public SqlException(ErrorCode code, @Nullable Object... arguments) {
        this(code.formatMessage(arguments), code);
    }

    protected SqlException(String message, ErrorCode code) {
        super(message);
        this.code = code;
    }

    /** Creates an error whose {@code message} replaces the template of {@code code}. */
    public static SqlException withMessage(ErrorCode code, String message) {
        return new SqlException(message, code);
    }

    /** Creates error 1235 naming the {@code construct} that is not implemented. */
    public static SqlException unsupported(String construct) {
        return new SqlException(ErrorCode.NOT_SUPPORTED_YET, construct);
    }

    /** Records {@code cause} and returns this exception. */
    public SqlException withCause(Throwable cause) {
        initCause(cause);
        return this;
    }

    public ErrorCode getCode() {
        return code;
    }

    /** Returns the number that the client receives, which a stored program can choose. */
    public int getNumber() {
        return code.getNumber();
    }

    public String getSqlState() {
        return code.getSqlState();
    }

    /** Returns whether the error depends on timing or load, and not on the data that its statement read. */
    public boolean isTransient() {
        return switch (code) {
            case LOCK_WAIT_TIMEOUT,
                    LOCK_NOWAIT,
                    LOCK_TABLE_FULL,
                    USER_LOCK_DEADLOCK,
                    QUERY_INTERRUPTED,
                    QUERY_TIMEOUT,
                    OUT_OF_RESOURCES,
                    OUT_OF_SORTMEMORY,
                    RECORD_FILE_FULL,
                    CAPACITY_EXCEEDED,
                    TRANS_CACHE_FULL -> true;
            default -> false;
        };
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
