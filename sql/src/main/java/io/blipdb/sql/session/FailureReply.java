package io.blipdb.sql.session;

import io.blipdb.replication.TransactionException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.RedactedFailure;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.state.SessionTransaction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the client that a statement has failed, and leaves its transaction in the state that the error code implies. */
record FailureReply(
        Session session,
        StatementRequest request,
        StatementAttempt attempt,
        StatementCommits commits,
        StatementPosition position) {
    private static final Logger LOG = LoggerFactory.getLogger(FailureReply.class);

    void sendFailure(Throwable cause) {
        if (mayDenyCommit(cause)) {
            // Any error code would tell the client that the transaction failed, and invite it to book a second time.
            LOG.info(
                    "Closing connection {}: an error would deny a commit that may have happened ({})",
                    session.getId(),
                    new RedactedFailure(cause).getMessage());
            attempt.abandonClient();
        } else {
            sendError(cause);
        }
    }

    /** Like {@link #sendFailure}, if the transaction certainly has not committed. */
    void sendError(Throwable cause) {
        SqlException error = describeFailure(cause);
        ProcedureCall call = session.findCall();
        if (call != null && !request.isReplay()) {
            call.setNeedsResolution(needsResolution(error, cause));
        }
        undoStatement(error);
        attempt.restoreAutocommit();
        attempt.sendError(error, cause);
    }

    private boolean mayDenyCommit(Throwable cause) {
        return Failures.hasReason(cause, TransactionException.Reason.OUTCOME_UNKNOWN)
                || (commits.isPending() && !(cause instanceof TransactionException))
                || commits.hasEndedTransaction()
                || (commits.hasCommittedPrevious() && Failures.endsTransaction(Failures.toSqlException(cause)));
    }

    /**
     * In MySQL only a lock cycle rolls a transaction back, and never at its commit. A program that is not written for the other
     * cases would go on without its earlier writes, and report them as done.
     */
    private boolean needsResolution(SqlException error, Throwable cause) {
        return !position.ownsTransaction()
                && (commits.isPending()
                        || (error.getCode() == ErrorCode.LOCK_DEADLOCK
                                && !Failures.hasReason(cause, TransactionException.Reason.DEADLOCK)));
    }

    /** As in MySQL, the handlers of a procedure find its transaction open after error 1412. */
    private boolean endsTransaction(SqlException error) {
        return Failures.endsTransaction(error)
                && (error.getCode() != ErrorCode.TABLE_DEF_CHANGED || request.findCallStep() == null);
    }

    private SqlException describeFailure(Throwable cause) {
        SqlException error = Failures.toSqlException(cause);
        Catalog catalog = session.getEngine().getLocalCatalog().findLastLoaded();
        return error.getCode() == ErrorCode.LOCK_DEADLOCK
                        && cause instanceof TransactionException conflict
                        && catalog != null
                ? ConflictErrors.describeConflict(conflict, catalog, session.getAccount(catalog))
                : error;
    }

    private void undoStatement(SqlException error) {
        SessionTransaction transaction = session.getState().getTransaction();
        // MySQL refuses such a write before it starts a transaction.
        boolean isRefusedWrite = error.getCode() == ErrorCode.CANT_EXECUTE_IN_READ_ONLY_TRANSACTION;
        boolean reportsOutcome =
                commits.isPending() || (transaction.isAborted() && error.getCode() == ErrorCode.LOCK_DEADLOCK);
        if (endsTransaction(error) && mayClientIgnoreError() && !reportsOutcome) {
            transaction.abortIfOpen();
        } else if (endsTransaction(error) || (transaction.isOpen() && transaction.isAutocommitted())) {
            if (isRefusedWrite) {
                transaction.keepCharacteristics();
            }
            transaction.rollback();
        } else if (!transaction.hasSnapshot()) {
            transaction.discardSnapshot();
        } else {
            transaction.getTransaction().getStatementControl().cancelStatement();
            if ((isRefusedWrite || attempt.startsNoTransaction(error)) && position.takesFirstSnapshot()) {
                transaction.undoFirstStatement();
            }
        }
    }

    private boolean mayClientIgnoreError() {
        Plan plan = request.findPlan();
        return plan != null && !plan.canFailTransaction(request.getParameters()) && !request.isRollback();
    }
}
