package io.blipdb.sql.session;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.RedactedFailure;
import io.blipdb.sql.error.SqlException;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps the failures of the lower layers to what clients are told. */
final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    private Failures() {}

    static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException ? requireNonNullElse(failure.getCause(), failure) : failure;
    }

    /** Returns whether the transaction is certainly aborted and may succeed if it is executed again. */
    static boolean isConflict(Throwable failure) {
        return hasReason(failure, TransactionException.Reason.CONFLICT)
                || hasReason(failure, TransactionException.Reason.DEADLOCK);
    }

    /**
     * Returns whether {@code error} tells the client to run the whole transaction again. The transaction must then be
     * rolled back, or the BEGIN of the next attempt would commit its first half.
     */
    static boolean endsTransaction(SqlException error) {
        return switch (error.getCode()) {
            case LOCK_DEADLOCK, UNKNOWN_COM_ERROR, TABLE_DEF_CHANGED -> true;
            default -> false;
        };
    }

    /**
     * Returns whether no handler may take {@code error}. A handler that took error 1235 would hide that the program does not do
     * what it does on MySQL.
     */
    static boolean endsProgram(SqlException error) {
        return switch (error.getCode()) {
            case UNKNOWN_COM_ERROR, NOT_SUPPORTED_YET, QUERY_INTERRUPTED, SERVER_SHUTDOWN -> true;
            default -> false;
        };
    }

    /** Returns whether {@code failure} ends a replay for another reason than a changed response. */
    static boolean preventsReplay(Throwable failure) {
        return isUnavailability(failure)
                || hasReason(failure, TransactionException.Reason.DEADLOCK)
                || hasReason(failure, TransactionException.Reason.LOCK_LOST);
    }

    /** Returns whether this node cannot serve any transaction at present. */
    static boolean isUnavailability(Throwable failure) {
        return hasReason(failure, TransactionException.Reason.NOT_PRIMARY)
                || failure instanceof RejectedExecutionException;
    }

    static boolean hasReason(Throwable failure, TransactionException.Reason reason) {
        return failure instanceof TransactionException exception && exception.getReason() == reason;
    }

    /** Returns whether planning might not have failed with a more recent catalog. */
    static boolean mayDependOnCatalog(Throwable failure) {
        return failure instanceof SqlException error
                && switch (error.getCode()) {
                    case PARSE_ERROR,
                            EMPTY_QUERY,
                            UNKNOWN_SYSTEM_VARIABLE,
                            INCORRECT_GLOBAL_LOCAL_VAR,
                            NO_DB_ERROR,
                            OUT_OF_RESOURCES,
                            QUERY_INTERRUPTED -> false;
                    default -> true;
                };
    }

    static boolean isAccessDenied(Throwable failure) {
        return failure instanceof SqlException error
                && switch (error.getCode()) {
                    case DBACCESS_DENIED_ERROR,
                            TABLEACCESS_DENIED_ERROR,
                            COLUMNACCESS_DENIED_ERROR,
                            VIEW_INVALID,
                            OPTION_PREVENTS_STATEMENT,
                            SPECIFIC_ACCESS_DENIED_ERROR,
                            PROCACCESS_DENIED_ERROR,
                            ROLE_NOT_GRANTED -> true;
                    default -> false;
                };
    }

    static SqlException createNotPrimaryError() {
        return toSqlException(AppliedState.createNotPrimaryException());
    }

    static SqlException toSqlException(Throwable failure) {
        return switch (unwrap(failure)) {
            case SqlException error -> error;
            case TransactionException exception ->
                toSqlException(exception.getReason(), Strings.nullToEmpty(exception.getMessage()));
            case StackOverflowError _ ->
                SqlException.withMessage(ErrorCode.STACK_OVERRUN_NEED_MORE, "The statement is nested too deeply");
            case RejectedExecutionException _ -> new SqlException(ErrorCode.SERVER_SHUTDOWN);
            case Throwable unexpected -> {
                LOG.error("A statement failed with an internal error", new RedactedFailure(unexpected));
                yield new SqlException(ErrorCode.UNKNOWN_ERROR, "Internal error: " + unexpected).withCause(unexpected);
            }
        };
    }

    private static SqlException toSqlException(TransactionException.Reason reason, String message) {
        return switch (reason) {
            case CONFLICT, DEADLOCK, LOCK_LOST -> new SqlException(ErrorCode.LOCK_DEADLOCK);
            case LOCK_WAIT_TIMEOUT -> new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
            case FENCED -> new SqlException(ErrorCode.QUERY_INTERRUPTED);
            case LOCK_NOT_AVAILABLE -> new SqlException(ErrorCode.LOCK_NOWAIT);
            case LOCK_TABLE_FULL -> new SqlException(ErrorCode.LOCK_TABLE_FULL);
            case NOT_PRIMARY ->
                new SqlException(
                        ErrorCode.UNKNOWN_COM_ERROR,
                        "WSREP has not yet prepared node for application use: "
                                + message.substring(0, 1).toLowerCase(Locale.ROOT) + message.substring(1));
            case DISK_FULL -> SqlException.withMessage(ErrorCode.RECORD_FILE_FULL, message);
            case TOO_LARGE -> SqlException.withMessage(ErrorCode.TRANS_CACHE_FULL, message);
            case OUTCOME_UNKNOWN -> throw new IllegalArgumentException("An unknown commit outcome has no error code");
        };
    }
}
