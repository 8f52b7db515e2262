package io.blipdb.sql.session;

import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.ImplicitCommitException;
import io.blipdb.sql.session.variable.SystemVariable;

/** Decides whether a statement is executed again after a failure, and from which step. Only a failure creates it. */
final class RestartPolicy {
    /** A bulk statement that reads a busy table loses every time, and should report that within seconds. */
    private static final int MAX_LONG_STATEMENT_RETRY_COUNT = 10;

    /** Each lost attempt means that another transaction has committed, so this only bounds starvation. */
    static final int MAX_REPLAY_COUNT = 1000;

    /** A call that has failed this often takes its locks by itself, so that no failure of another one can fail it. */
    private static final int MAX_CHAINED_ATTEMPT_COUNT = 4;

    enum Recovery {
        /** The step would block. */
        MOVE_TO_WORKER,
        /** The statement has had to wait, or its rows have changed. It keeps its locks. */
        RESTART,
        /** A newer catalog may permit the statement. */
        REPLAN,
        /** The statement is its whole transaction, which is rolled back. */
        RETRY,
        /** The statement is a segment of a CALL, which is undone and repeated one statement at a time. */
        REPEAT_STEPWISE,
        /** The error is the answer, after an implicit commit or a validation of what the statement has read. */
        DEFER_ERROR,
        IGNORE,
        /** The statement ends. {@link #canReplay} tells whether it starts again after the earlier ones of its transaction. */
        FAIL
    }

    private final Session session;
    private final StatementRequest request;
    private final ExecutionControl control;
    private final StatementAttempt attempt;
    private int retryCount;
    private boolean hasDeadlocked;

    RestartPolicy(Session session, StatementRequest request, ExecutionControl control, StatementAttempt attempt) {
        this.session = session;
        this.request = request;
        this.control = control;
        this.attempt = attempt;
    }

    /** Chooses how to continue after {@code step}, or its wait, has failed with {@code cause}. */
    Recovery chooseRecovery(StatementStep step, Throwable cause, StatementPosition position, boolean isCatalogCurrent) {
        if (step == StatementStep.COMMIT_PREVIOUS) {
            return isRefusedRollbackOutcome(cause) ? Recovery.IGNORE : Recovery.FAIL;
        }
        hasDeadlocked |= Failures.hasReason(cause, TransactionException.Reason.DEADLOCK);
        boolean wouldBlock = cause instanceof WouldBlockException && step.mayBlock();
        if (position == StatementPosition.SPECULATIVE && (wouldBlock || Failures.isConflict(cause))) {
            // Its snapshot may be stale. Outside the event loop it may be long, or have effects that cannot be undone.
            return Recovery.RETRY;
        }
        if (wouldBlock && !control.canBlock()) {
            return Recovery.MOVE_TO_WORKER;
        }
        if (cause instanceof RestartStatementException && attempt.isRepeatable()) {
            return Recovery.RESTART;
        }
        if (Failures.isConflict(cause) && canRetry(position)) {
            session.getEngine().getCounter(StatusCounter.AUTOCOMMIT_RETRIES).increment();
            retryCount++;
            return Recovery.RETRY;
        }
        if (!isCatalogCurrent && mayStemFromStaleCatalog(step, cause, position)) {
            return Recovery.REPLAN;
        }
        if (needsStepwiseRepetition(step, cause)) {
            return Recovery.REPEAT_STEPWISE;
        }
        boolean isDeferred = step == StatementStep.PLAN
                ? cause instanceof ImplicitCommitException
                : step == StatementStep.EXECUTE
                        && cause instanceof SqlException
                        && request.getPlan().usesTransaction()
                        && !control.isInterrupted();
        return isDeferred ? Recovery.DEFER_ERROR : Recovery.FAIL;
    }

    /** Leaves most of the statement's retries to attempts outside a chain. */
    boolean allowsChaining() {
        return !hasDeadlocked
                && retryCount < MAX_CHAINED_ATTEMPT_COUNT
                && session.getVariables().getInteger(SystemVariable.WSREP_RETRY_AUTOCOMMIT)
                        > 2 * MAX_CHAINED_ATTEMPT_COUNT;
    }

    /**
     * In key order, calls cannot deadlock each other, but can deadlock a transaction that locks in the order of their statements.
     * The call then yields. After a deadlock any statement waits for its locks together, or a stream of such transactions would starve it.
     */
    LockPolicy.Order chooseLockOrder(boolean isCall) {
        if (hasDeadlocked) {
            return LockPolicy.Order.ACCESSES;
        }
        return isCall && hasRetryLeft() ? LockPolicy.Order.YIELDING_KEYS : LockPolicy.Order.KEYS;
    }

    boolean canReplay(Throwable cause) {
        return Failures.hasReason(cause, TransactionException.Reason.CONFLICT)
                && session.getRecorder().findRecord() != null
                && (request.isReplay() || !session.getRecorder().hasRequestedNamedLock())
                && attempt.isRepeatable()
                && !control.isInterrupted()
                && request.getReplayCount()
                        < (control.isLongRunning() ? MAX_LONG_STATEMENT_RETRY_COUNT : MAX_REPLAY_COUNT);
    }

    /**
     * Only the statement that has failed may get the error, and those before it keep their effects. A replay that fails leaves no
     * transaction in which to find that statement, so the replay comes first only if no handler could tell the statements apart.
     */
    private boolean needsStepwiseRepetition(StatementStep step, Throwable cause) {
        if (!attempt.isMergedSegment() || !attempt.isRepeatable() || control.isInterrupted()) {
            return false;
        }
        boolean isUncommitted = cause instanceof TransactionException
                ? !Failures.hasReason(cause, TransactionException.Reason.OUTCOME_UNKNOWN)
                : step != StatementStep.COMMIT
                        && (cause instanceof SqlException || cause instanceof StackOverflowError);
        if (!isUncommitted) {
            return false;
        }
        SqlException error = Failures.toSqlException(cause);
        return !Failures.endsProgram(error) && (!canReplay(cause) || attempt.hasHandlerFor(error));
    }

    private boolean canRetry(StatementPosition position) {
        return position.ownsTransaction() && attempt.isRepeatable() && hasRetryLeft();
    }

    private boolean hasRetryLeft() {
        return (!control.isLongRunning() || retryCount < MAX_LONG_STATEMENT_RETRY_COUNT)
                && retryCount < session.getVariables().getInteger(SystemVariable.WSREP_RETRY_AUTOCOMMIT);
    }

    /** ROLLBACK succeeds without its outcome, for example after a loss of the locks. */
    private boolean isRefusedRollbackOutcome(Throwable cause) {
        return request.isRollback()
                && cause instanceof TransactionException refusal
                && refusal.getReason() != TransactionException.Reason.OUTCOME_UNKNOWN
                && refusal.getReason() != TransactionException.Reason.NOT_PRIMARY;
    }

    /** A first snapshot is current. A replay has a barrier at its start. */
    private boolean mayStemFromStaleCatalog(StatementStep step, Throwable cause, StatementPosition position) {
        if (step == StatementStep.PLAN) {
            return Failures.mayDependOnCatalog(cause);
        }
        return Failures.isAccessDenied(cause)
                && (position == StatementPosition.NONE
                        || (position == StatementPosition.LATER && !request.isReplay() && attempt.isRepeatable()));
    }
}
