package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.RedactedFailure;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.ShowStatement;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.session.digest.ConflictHistory;
import io.blipdb.sql.session.plan.ImplicitCommitException;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.record.StatementTrace;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.session.variable.SystemVariable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one statement from its request to its reply. The state machine lives on the connection's event loop: it holds
 * no thread while it waits for a barrier, a row lock or a commit, and it lends a phase to a worker thread only if that
 * phase would block.
 */
final class StatementExecution {
    private static final Logger LOG = LoggerFactory.getLogger(StatementExecution.class);

    /** A bulk statement that reads a busy table loses every time, and should report that within seconds. */
    private static final int MAX_LONG_STATEMENT_RETRY_COUNT = 10;

    /** Each lost attempt means that another transaction has committed, so this only bounds starvation. */
    private static final int MAX_REPLAY_COUNT = 1000;

    /** How long a killed statement waits for the replay of its transaction, before it rolls that back. */
    private static final long KILLED_REPLAY_TIMEOUT_MILLIS = 2000;

    /** An interruption is repeated, because it has no effect between two statements of a replay. */
    private static final long REPLAY_INTERRUPTION_INTERVAL_MILLIS = 10;

    /** The step that runs next, with the process list's description of the wait that may precede it. */
    private enum Phase {
        PLAN("waiting for read barrier"),
        COMMIT_PREVIOUS(""),
        BEGIN("waiting for commit"),
        EXECUTE("waiting for read barrier"),
        RESTART("waiting for row lock"),
        CONFIRM_ERROR("waiting for read barrier"),
        AUTOCOMMIT("waiting for read barrier"),
        REPLY("waiting for commit");
        private final String waitDescription;

        Phase(String waitDescription) {
            this.waitDescription = waitDescription;
        }
    }

    private final Session session;
    private final SqlEngine engine;
    private final Client client;
    private final SessionTransaction transaction;
    private final StatementRequest request;
    private final ExecutionControl control;
    private final StatementAttempt attempt;

    private Phase phase = Phase.PLAN;
    private @Nullable CompletableFuture<?> awaitedFuture;
    private @Nullable Throwable failure;

    /** The error to report after the implicit commit. If it is set, the request may have no plan. */
    private @Nullable SqlException planningError;

    private @Nullable Future<?> timeout;
    private boolean needsWorker;
    private boolean isOnWorker;
    private boolean isAborted;
    private boolean isSuspended;
    private boolean mayClientIgnoreError;
    private boolean isCommitting;
    private boolean commitsPreviousWrites;

    /** Whether the writes of the transaction that was open at the start of the statement have committed. */
    private boolean hasCommittedPrevious;

    private boolean isConfirming;
    private boolean isCatalogCurrent;
    /** Whether the transaction consists of this statement alone, so that executing it again loses nothing. */
    private boolean ownsTransaction;

    /** Whether the statement runs without a read barrier, so that only a commit with writes proves its result. */
    private boolean isSpeculative;

    private boolean canSpeculate = true;
    private boolean executesOnWorker;
    private boolean takesFirstSnapshot;
    private int retryCount;
    private long failedCatalogVersion;

    StatementExecution(Session session, StatementRequest request) {
        this.session = session;
        this.engine = session.getEngine();
        this.client = session.getClient();
        this.transaction = session.getState().getTransaction();
        this.request = request;

        control = new ExecutionControl(engine.getWorkers());
        attempt = new StatementAttempt(session, request, control);
    }

    StatementRequest getRequest() {
        return request;
    }

    String describeState() {
        return awaitedFuture == null ? "executing" : (isConfirming ? Phase.RESTART : phase).waitDescription;
    }

    void start() {
        session.getState().swapDiagnostics();
        session.getState().getDiagnostics().clear();
        resume(null);
    }

    /** Fails the statement with {@code reason}, unless its commit has started. */
    void interrupt(ErrorCode reason) {
        if (hasCommittedPrevious && onlyEndsTransaction()) {
            return;
        }
        if (isSuspended && !control.isInterrupted()) {
            scheduleReplayInterruption(KILLED_REPLAY_TIMEOUT_MILLIS);
        }
        control.interrupt(reason);
        if (!isOnWorker && !isCommitting && awaitedFuture != null) {
            awaitedFuture = null;
            resume(new SqlException(reason));
        }
    }

    private void scheduleReplayInterruption(long delayMillis) {
        Runnable task = () -> {
            if (isSuspended && !session.isClosed()) {
                session.interruptReplay();
                scheduleReplayInterruption(REPLAY_INTERRUPTION_INTERVAL_MILLIS);
            }
        };
        client.getEventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }

    private void setSuspended(boolean suspended) {
        isSuspended = suspended;
        session.setSuspendedExecution(suspended ? this : null);
    }

    private void resume(@Nullable Throwable previousFailure) {
        Throwable phaseFailure = previousFailure;
        isOnWorker = false;
        while (true) {
            if (phaseFailure != null) {
                recover(Failures.unwrap(phaseFailure));
            }
            CompletableFuture<?> future = awaitedFuture;
            if (future != null && future.state() != Future.State.SUCCESS) {
                awaitFuture(future);
                return;
            }
            awaitedFuture = null;
            isConfirming = false;
            if (phase == Phase.REPLY) {
                reply();
                return;
            }
            if (isCommitting && commitsPreviousWrites && phase == Phase.BEGIN) {
                recordPreviousCommit();
            }
            isCommitting = false;
            if (needsWorker) {
                runPhaseOnWorker();
                return;
            }
            phaseFailure = runPhase();
        }
    }

    private void recordPreviousCommit() {
        hasCommittedPrevious = true;
        if (onlyEndsTransaction()) {
            control.clearInterruption();
        }
    }

    /** Returns whether the client takes any error of the statement for the failure of its transaction. */
    private boolean onlyEndsTransaction() {
        return planningError == null
                && (request.getPlan().syntax() instanceof SessionStatement.Commit
                        || request.getPlan().syntax() instanceof SessionStatement.Begin);
    }

    private void awaitFuture(CompletableFuture<?> future) {
        Object[] frequentObjects = session.getFrequentObjects();
        future.whenComplete((_, futureFailure) -> {
            // The statements of other connections have displaced these objects meanwhile.
            Prefetcher.loadObject(request);
            Prefetcher.loadObject(attempt);
            Prefetcher.loadObject(control);
            Prefetcher.loadObjects(frequentObjects);
            client.runOnEventLoop(() -> endWait(future, futureFailure));
        });
    }

    private void runPhaseOnWorker() {
        needsWorker = false;
        isOnWorker = true;
        if (hasCommittedPrevious
                || planningError != null
                || (phase != Phase.PLAN && request.getPlan().isDefinition())) {
            // Error 1047 would deny a commit: the previous one, or one of the statement's own transactions.
            session.getWatchdog().start(client::disconnect);
        } else if (phase == Phase.PLAN || request.getPlan().usesTransaction()) {
            session.getWatchdog().start(this::abort);
        }
        engine.executeOnWorker(() -> {
            Throwable workerFailure = runPhase();
            client.getEventLoop().execute(() -> endWorkerPhase(workerFailure));
        });
    }

    private void abort() {
        isAborted = true;
        session.abortRequest();
    }

    private void endWorkerPhase(@Nullable Throwable workerFailure) {
        session.getWatchdog().stop();
        if (isAborted) {
            // The client was told that the statement failed, so it must not commit.
            reply();
        } else if (isConfirming
                && control.isInterrupted()
                && !requireNonNull(awaitedFuture).isDone()) {
            awaitedFuture = null;
            resume(new SqlException(ErrorCode.QUERY_INTERRUPTED));
        } else {
            resume(workerFailure);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void endWait(CompletableFuture<?> future, @Nullable Throwable futureFailure) {
        // An interruption may have ended the wait already.
        if (future == awaitedFuture) {
            awaitedFuture = null;
            resume(futureFailure);
        }
    }

    /** Runs the current phase and advances to the next, or returns the failure. */
    private @Nullable Throwable runPhase() {
        control.startPhase(isOnWorker);
        try {
            phase = switch (phase) {
                case PLAN -> plan();
                case COMMIT_PREVIOUS -> isRollback() ? commitRollbackOutcome() : commit(Phase.BEGIN);
                case BEGIN -> begin();
                case EXECUTE -> execute();
                case RESTART -> restart();
                case CONFIRM_ERROR -> confirmError();
                case AUTOCOMMIT -> failure == null ? commit(Phase.REPLY) : Phase.REPLY;
                case REPLY -> throw new IllegalStateException("The statement is complete");
            };
            return null;
        } catch (Throwable phaseFailure) {
            return phaseFailure;
        } finally {
            control.endPhase();
        }
    }

    /** Plans on the local catalog to learn what the statement needs. Execution plans again if its snapshot differs. */
    private Phase plan() {
        if (request.isLarge()) {
            control.requireWorkerThread();
        }
        Plan plan = attempt.resolveInitialPlan();
        boolean canFailTransaction = plan.canFailTransaction(request.getParameters());
        mayClientIgnoreError = !canFailTransaction && !isRollback();
        if (canFailTransaction) {
            transaction.checkNotAborted();
        }
        long timeoutMillis = plan.timeoutHintMillis() > 0
                ? plan.timeoutHintMillis()
                : session.getVariables().getStatementSettings().maxExecutionMillis();
        if (timeoutMillis > 0 && timeout == null && plan.syntax() instanceof Query) {
            timeout = client.getEventLoop()
                    .schedule(() -> interrupt(ErrorCode.QUERY_TIMEOUT), timeoutMillis, TimeUnit.MILLISECONDS);
        }
        if (plan.commitsFirst() && !transaction.isOpen()) {
            transaction.commitUnstarted(plan.syntax() instanceof SessionStatement.Begin);
        } else if (plan.syntax() instanceof SessionStatement.Begin) {
            transaction.keepCharacteristics();
        }
        return (plan.commitsFirst() && transaction.isOpen()) || needsRollbackOutcome()
                ? Phase.COMMIT_PREVIOUS
                : Phase.BEGIN;
    }

    /**
     * Another node could repeat the statements before a ROLLBACK only with the row locks that it releases. So an empty
     * writeset releases them, and its outcome lets the router continue the request at the ROLLBACK.
     */
    private boolean needsRollbackOutcome() {
        return isRollback()
                && request.getOffset() > 0
                && session.getMigration().hasReportedRowLocks()
                && session.getMigration().isResumable();
    }

    private boolean isRollback() {
        return planningError == null && request.getPlan().syntax() instanceof SessionStatement.Rollback;
    }

    private Phase commitRollbackOutcome() {
        isCommitting = true;
        awaitedFuture = transaction.rollbackWithTag(attempt::preparePrecedingCommit);
        return Phase.BEGIN;
    }

    private CompletableFuture<?> beginWithBarrier(Plan plan) {
        boolean isQuery = plan.syntax() instanceof Query;
        boolean isRefusedWrite =
                plan.needsWriteAccess() && transaction.getCharacteristics().readOnly();
        return takesFirstSnapshot && (plan.readsOnlyMetadata() || isRefusedWrite)
                ? transaction.beginStatementWithoutTakeover(isQuery)
                : plan.hasLockingRead() ? transaction.beginLockingRead(isQuery) : transaction.beginStatement(isQuery);
    }

    private Phase begin() {
        if (planningError != null) {
            session.getRecorder().clear();
            throw planningError;
        }
        Plan plan = request.getPlan();
        if (plan.usesTransaction() && !isCatalogCurrent && needsAccountBarrier(plan)) {
            refreshCatalog();
            return Phase.PLAN;
        }
        if (plan.isDefinition()) {
            session.getDelayedRequestGuard().checkRequest();
        }
        if (plan.commitsFirst()) {
            // The recorded transaction has committed, so a conflict of this statement must not replay it.
            session.getRecorder().clear();
        }
        boolean predictsLongExecution = plan.workHistory().predictsLongExecution();
        control.setExpectedToBeShort(plan.workHistory().isWithinShortBudget());
        if (plan.usesTransaction()) {
            ownsTransaction = transaction.isAutocommitted();
            takesFirstSnapshot = !transaction.hasSnapshot();
            if (plan.changesData() && keepsSnapshot()) {
                session.getPrivilegeLease().recordWrite();
            }
            isSpeculative =
                    !predictsLongExecution && shouldSpeculate(plan) && transaction.tryBeginSpeculativeStatement();
            canSpeculate = false;
            boolean skipsBarrier = isSpeculative
                    || (!predictsLongExecution && plan.locksRows() && transaction.tryBeginLockingStatement());
            awaitedFuture = skipsBarrier ? null : beginWithBarrier(plan);
            transaction
                    .getTransaction()
                    .setStatementKind(
                            ownsTransaction
                                    ? StatementKind.AUTOCOMMIT
                                    : plan.getStatementKind(getConflictHistory().beginExecution()));
            // The locks that were taken over include every row that SKIP LOCKED has returned.
            transaction
                    .getTransaction()
                    .setSkipsUnheldRows(session.getMigration().isReplaying());
        } else if (!isCatalogCurrent && plan.readsCatalogWithoutSnapshot()) {
            refreshCatalog();
        }
        Transaction open = transaction.findTransaction();
        if (open != null) {
            open.setIgnoresOpenInserts(request.findReplay() != null);
        }
        needsWorker = plan.isDefinition() || request.isLarge() || executesOnWorker || predictsLongExecution;
        return Phase.EXECUTE;
    }

    /** A new snapshot proves the local accounts current. A replay has a barrier at its start. */
    private boolean needsAccountBarrier(Plan plan) {
        return !session.getLogins().isConfirmed()
                || (keepsSnapshot()
                        && request.findReplay() == null
                        && !session.getPrivilegeLease().coversStatement(plan, request.getStartNanos()));
    }

    private boolean keepsSnapshot() {
        return transaction.hasSnapshot()
                && transaction.getCharacteristics().isolationLevel() != IsolationLevel.READ_COMMITTED;
    }

    /** Follows the barrier of a failed statement, which a newer catalog may permit. */
    private Phase confirmError() {
        if (engine.getTransactionManager().getLocalCatalogVersion() != failedCatalogVersion && attempt.isRepeatable()) {
            failure = null;
            attempt.rollBack();
            return Phase.RESTART;
        }
        confirmStatement();
        return Phase.AUTOCOMMIT;
    }

    private ConflictHistory getConflictHistory() {
        return session.getDigest(request).getConflictHistory();
    }

    private boolean shouldSpeculate(Plan plan) {
        return canSpeculate
                && plan.syntax() instanceof WriteStatement
                && !plan.executable().needsReadBarrier()
                && !request.isLarge()
                && canRetry();
    }

    private Phase execute() {
        failedCatalogVersion = engine.getTransactionManager().getLocalCatalogVersion();
        attempt.execute();
        request.getPlan()
                .workHistory()
                .recordExecution(control.hasExceededEventLoopBudget(), control.isWithinShortBudget());
        if (request.getPlan().usesTransaction()) {
            confirmStatement();
        } else if (request.getPlan().syntax() instanceof SessionStatement.Rollback) {
            awaitedFuture = transaction.getLockRelease();
        }
        if (takesFirstSnapshot && !ownsTransaction && request.getPlan().readsOnlyMetadata()) {
            // As in MySQL, the snapshot of a transaction dates from its first statement that reads rows.
            transaction.undoFirstStatement();
        }
        if (ownsTransaction && request.getPlan().syntax() instanceof ShowStatement show && !show.isTransactional()) {
            transaction.keepCharacteristics();
        }
        return transaction.commitsWithStatement() ? Phase.AUTOCOMMIT : Phase.REPLY;
    }

    /** Takes the statement's locks. Its result or error is valid only afterwards. */
    private void confirmStatement() {
        isConfirming = true;
        awaitedFuture = transaction.getTransaction().confirmStatement();
    }

    private Phase restart() {
        transaction.getTransaction().restartStatement();
        needsWorker = request.isLarge();
        return Phase.EXECUTE;
    }

    private Phase commit(Phase nextPhase) {
        if (request.findReplay() != null) {
            throw ConflictErrors.createMismatchError();
        }
        session.checkCommit();
        Transaction open = transaction.findTransaction();
        commitsPreviousWrites = nextPhase == Phase.BEGIN && open != null && open.hasWrites();
        isCommitting = true;
        awaitedFuture = transaction.commit(
                nextPhase == Phase.REPLY ? attempt::prepareAutocommit : attempt::preparePrecedingCommit);
        return nextPhase;
    }

    private void refreshCatalog() {
        isCatalogCurrent = true;
        awaitedFuture = session.getLogins().refreshCatalog();
    }

    /** Chooses how to continue after the current phase, or the wait before it, failed with {@code cause}. */
    private void recover(Throwable cause) {
        failure = null;
        if (isConfirming) {
            isConfirming = false;
            attempt.rollBack();
        } else if (cause instanceof SqlException
                && phase == Phase.EXECUTE
                && request.getPlan().usesTransaction()
                && !control.isInterrupted()) {
            failure = cause;
            if (!isCatalogCurrent && !takesFirstSnapshot && keepsSnapshot() && request.findReplay() == null) {
                isConfirming = true;
                refreshCatalog();
                phase = Phase.CONFIRM_ERROR;
            } else {
                confirmStatement();
                phase = Phase.AUTOCOMMIT;
            }
            return;
        }
        if (isCommitting
                && isRollback()
                && cause instanceof TransactionException refusal
                && refusal.getReason() != TransactionException.Reason.OUTCOME_UNKNOWN
                && refusal.getReason() != TransactionException.Reason.NOT_PRIMARY) {
            // ROLLBACK succeeds without its outcome, for example after a loss of the locks.
            phase = Phase.BEGIN;
            return;
        }
        if (isSpeculative && recoverSpeculation(cause)) {
            return;
        }
        if (cause instanceof WouldBlockException && !control.canBlock() && !isCommitting) {
            needsWorker = true;
        } else if (cause instanceof RestartStatementException restart && attempt.isRepeatable()) {
            engine.getCounter(StatusCounter.STATEMENT_RESTARTS).increment();
            getConflictHistory().recordRestart();
            awaitedFuture = control.isInterrupted() ? null : restart.getReadyFuture();
            phase = Phase.RESTART;
        } else if (!isCatalogCurrent && mayStemFromStaleCatalog(cause)) {
            refreshCatalog();
            phase = Phase.PLAN;
        } else if (phase == Phase.PLAN && cause instanceof ImplicitCommitException && transaction.isAborted()) {
            failure = ConflictErrors.createMismatchError();
            phase = Phase.REPLY;
        } else if (phase == Phase.PLAN
                && cause instanceof ImplicitCommitException error
                && transaction.isOpen()
                && request.findReplay() == null) {
            planningError = error;
            phase = Phase.COMMIT_PREVIOUS;
        } else if (Failures.isConflict(cause) && canRetry()) {
            engine.getCounter(StatusCounter.AUTOCOMMIT_RETRIES).increment();
            retryCount++;
            retryTransaction();
        } else {
            if (cause instanceof ImplicitCommitException error
                    && error.releasesTableLocks()
                    && (phase == Phase.PLAN || planningError != null)
                    && !transaction.isOpen()) {
                session.getTableLocks().abandonLocks();
            }
            failure = cause;
            phase = Phase.REPLY;
        }
    }

    /**
     * Handles the failures that a stale snapshot may have caused. Speculation also ends when the statement leaves the
     * event loop, because it may then be long, or have effects that cannot be undone.
     */
    private boolean recoverSpeculation(Throwable cause) {
        if (Failures.isConflict(cause) || (cause instanceof WouldBlockException && !isCommitting)) {
            executesOnWorker = cause instanceof WouldBlockException;
            retryTransaction();
            return true;
        }
        return false;
    }

    private void retryTransaction() {
        isSpeculative = false;
        transaction.rollbackForRetry();
        attempt.discardEffects();
        phase = Phase.BEGIN;
    }

    private boolean mayStemFromStaleCatalog(Throwable cause) {
        return phase == Phase.PLAN
                ? Failures.mayDependOnCatalog(cause)
                : Failures.isAccessDenied(cause) && !request.getPlan().usesTransaction();
    }

    private boolean canRetry() {
        return ownsTransaction
                && attempt.isRepeatable()
                && (!control.isLongRunning() || retryCount < MAX_LONG_STATEMENT_RETRY_COUNT)
                && retryCount < session.getVariables().getInteger(SystemVariable.WSREP_RETRY_AUTOCOMMIT);
    }

    private void reply() {
        if (timeout != null) {
            timeout.cancel(false);
        }
        session.getState().getUserVariables().commitAssignments();
        boolean replaysTransaction = failure != null && canReplayAfter(failure);
        // After an unknown outcome the session closes, and a routed one passes its locks on.
        if (!replaysTransaction
                && (failure == null || !Failures.hasReason(failure, TransactionException.Reason.OUTCOME_UNKNOWN))) {
            transaction.releaseFailedCommit();
        }
        transaction.finishStatement();
        if (!session.endStatement(request, !replaysTransaction)) {
            return;
        }
        if (failure == null) {
            sendResult();
        } else if (replaysTransaction) {
            replayTransaction(failure);
        } else if (Failures.hasReason(failure, TransactionException.Reason.OUTCOME_UNKNOWN)
                || (isCommitting && !(failure instanceof TransactionException))
                || (hasCommittedPrevious
                        && (onlyEndsTransaction() || Failures.endsTransaction(Failures.toSqlException(failure))))) {
            // Any error code would tell the client that the transaction failed, and invite it to book a second time.
            LOG.info(
                    "Closing connection {}: an error would deny a commit that may have happened ({})",
                    session.getId(),
                    new RedactedFailure(failure).getMessage());
            client.abandon();
        } else {
            sendError(failure);
        }
    }

    private boolean canReplayAfter(Throwable cause) {
        return Failures.hasReason(cause, TransactionException.Reason.CONFLICT)
                && session.getRecorder().findRecord() != null
                && (request.findReplay() != null || !session.getRecorder().hasRequestedNamedLock())
                && attempt.isRepeatable()
                && !control.isInterrupted()
                && request.getReplayCount()
                        < (control.isLongRunning() ? MAX_LONG_STATEMENT_RETRY_COUNT : MAX_REPLAY_COUNT);
    }

    /** Replays the earlier statements of the transaction, and then executes this one again. */
    private void replayTransaction(Throwable conflict) {
        attempt.restoreAutocommit();
        TransactionReplay replay = request.findReplay();
        if (replay == null) {
            setSuspended(true);
            replay = new TransactionReplay(
                    session, List.of(), request.getReplayCount(), (replayCount, replayFailure) -> {
                        setSuspended(false);
                        if (replayFailure == null) {
                            session.startStatement(
                                    request.createRepetition(replayCount),
                                    control.isInterrupted() && !onlyEndsTransaction());
                        } else {
                            sendError(Failures.preventsReplay(replayFailure) ? replayFailure : conflict);
                        }
                    });
        }
        replay.restart();
    }

    private void sendResult() {
        StatementTrace trace = attempt.recordOutcome(null);
        TransactionReplay replay = request.findReplay();
        if (replay == null) {
            attempt.sendResult();
        } else {
            replay.compareResponse(request, trace, null);
        }
    }

    private void sendError(Throwable cause) {
        SqlException error = Failures.toSqlException(cause);
        if (error.getCode() == ErrorCode.LOCK_DEADLOCK && cause instanceof TransactionException conflict) {
            Catalog catalog = engine.getLocalCatalog().findLastLoaded();
            error = catalog == null
                    ? error
                    : ConflictErrors.describeConflict(conflict, catalog, session.getAccount(catalog));
        }
        // MySQL refuses such a write before it starts a transaction.
        boolean isRefusedWrite = error.getCode() == ErrorCode.CANT_EXECUTE_IN_READ_ONLY_TRANSACTION;
        boolean reportsOutcome =
                isCommitting || (transaction.isAborted() && error.getCode() == ErrorCode.LOCK_DEADLOCK);
        if (Failures.endsTransaction(error) && mayClientIgnoreError && !reportsOutcome) {
            transaction.abortIfOpen();
        } else if (Failures.endsTransaction(error) || (transaction.isOpen() && transaction.isAutocommitted())) {
            if (isRefusedWrite) {
                transaction.keepCharacteristics();
            }
            transaction.rollback();
        } else if (!transaction.hasSnapshot()) {
            transaction.discardSnapshot();
        } else {
            transaction.getTransaction().cancelStatement();
            if (isRefusedWrite && takesFirstSnapshot) {
                transaction.undoFirstStatement();
            }
        }
        attempt.restoreAutocommit();
        StatementTrace trace = attempt.recordOutcome(error);
        TransactionReplay replay = request.findReplay();
        if (replay == null) {
            session.getDigest(request).recordError();
            sendAfterLockRelease(error);
        } else {
            replay.compareResponse(request, trace, cause);
        }
    }

    private void sendAfterLockRelease(SqlException error) {
        session.runAfterLockRelease(transaction.getLockRelease(), () -> client.finishWithError(error));
    }
}
