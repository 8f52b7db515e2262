package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.parser.tree.ShowStatement;
import io.blipdb.sql.session.RestartPolicy.Recovery;
import io.blipdb.sql.session.digest.ConflictHistory;
import io.blipdb.sql.session.plan.ImplicitCommitException;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.UnknownPlanException;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.session.variable.SystemVariable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** What each {@link StatementStep} does. {@link StatementExecution} decides when, and on which thread. */
final class StatementPipeline {
    private final Session session;
    private final SessionTransaction transaction;
    private final StatementRequest request;
    private final ExecutionControl control;
    private final StatementAttempt attempt;
    private final StatementCommits commits;
    private @Nullable RestartPolicy restartPolicy;

    private StatementPosition position = StatementPosition.NONE;

    /** The latest failure. Unless the statement is executed again, it is the answer. */
    private @Nullable Throwable failure;

    private boolean isCatalogCurrent;
    private boolean needsWorker;
    private boolean repeatsStepwise;

    StatementPipeline(Session session, StatementRequest request, ExecutionControl control, StatementAttempt attempt) {
        this.session = session;
        this.transaction = session.getState().getTransaction();
        this.request = request;
        this.control = control;
        this.attempt = attempt;
        commits = new StatementCommits(session, request, attempt);
    }

    StatementCommits getCommits() {
        return commits;
    }

    /** Returns whether {@code step} has to run on a worker. */
    boolean needsWorker(StatementStep step) {
        return needsWorker && step.mayBlock();
    }

    /** Returns what the statement has to await before {@link #finishStep}, or null. */
    @Nullable
    CompletableFuture<?> runStep(StatementStep step) {
        return switch (step) {
            case PLAN -> plan();
            case COMMIT_PREVIOUS ->
                failure == null ? commits.commitBeforePlan(request.getPlan()) : commits.commitBeforeError();
            case CONFIRM_ACCOUNT -> isCatalogCurrent || !needsAccountBarrier() ? null : refreshCatalog();
            case BEGIN -> begin();
            case PREFETCH_LOCKS -> prefetchLocks();
            case EXECUTE -> execute();
            case VALIDATE ->
                request.getPlan().usesTransaction()
                        ? transaction.getTransaction().getStatementControl().acquireLocksAndValidate()
                        : null;
            case COMMIT -> failure == null ? commit() : null;
            case REFRESH_CATALOG -> refreshCatalog();
            case AWAIT_RESTART -> awaitRestart();
            case RESTART -> restart();
            case REPLY -> throw new IllegalStateException("The statement is complete");
        };
    }

    /** Follows a step that has succeeded, and returns the next one. */
    StatementStep finishStep(StatementStep step) {
        if (step == StatementStep.BEGIN && !startsBatch()) {
            return StatementStep.EXECUTE;
        }
        if (step != StatementStep.COMMIT_PREVIOUS) {
            return step.getNext();
        }
        if (failure == null ? request.getPlan().commitsFirst() : commits.isPending()) {
            // The recorded transaction has committed, so a conflict of this statement must not replay it.
            session.getRecorder().clear();
        }
        commits.endCommit();
        if (commits.hasEndedTransaction()) {
            control.clearInterruption();
        }
        if (failure instanceof ImplicitCommitException error && error.releasesTableLocks()) {
            session.getTableLocks().abandonLocks();
        }
        return failure == null ? step.getNext() : StatementStep.REPLY;
    }

    /** Follows a step that has failed with {@code cause}, and returns the next one. */
    StatementStep recover(StatementStep step, Throwable cause) {
        if (step == StatementStep.VALIDATE) {
            attempt.rollBack();
        }
        Recovery recovery = getRestartPolicy().chooseRecovery(step, cause, position, isCatalogCurrent);
        failure = switch (recovery) {
            case RESTART, REPEAT_STEPWISE, DEFER_ERROR, FAIL -> cause;
            case MOVE_TO_WORKER, REPLAN, RETRY, IGNORE -> null;
        };
        needsWorker = cause instanceof WouldBlockException;
        return switch (recovery) {
            case MOVE_TO_WORKER -> prepareMoveToWorker(step);
            case RESTART -> StatementStep.AWAIT_RESTART;
            case REPLAN -> StatementStep.REFRESH_CATALOG;
            case RETRY -> rollBackForRetry();
            case REPEAT_STEPWISE -> rollBackSegment();
            case DEFER_ERROR -> step.getNext();
            case IGNORE -> finishStep(step);
            case FAIL -> StatementStep.REPLY;
        };
    }

    /** Ends the statement, and answers the client. Returns the replay that has to run instead, or null. */
    @Nullable
    ConflictReplay reply() {
        session.getState().getUserVariables().commitAssignments();
        Throwable cause = failure;
        boolean replaysTransaction =
                cause != null && !repeatsStepwise && getRestartPolicy().canReplay(cause);
        // After an unknown outcome the session closes, and a routed one passes its locks on.
        if (!replaysTransaction
                && (cause == null || !Failures.hasReason(cause, TransactionException.Reason.OUTCOME_UNKNOWN))) {
            transaction.releaseFailedCommit();
        }
        StatementBatch batch = replaysTransaction || request.isReplay() ? null : session.findBatch();
        if (batch != null && batch.finishStatement(cause != null && request.hasNextStatement())) {
            session.setBatch(null);
        }
        transaction.finishStatement();
        if (cause == null) {
            attempt.auditSuccess();
        }
        if (!session.endStatement(request, !replaysTransaction && !repeatsStepwise)) {
            return null;
        }
        if (cause == null) {
            attempt.sendResult();
            return null;
        }
        if (repeatsStepwise) {
            // The repetition must find the conditions of the previous statement.
            session.getState().swapDiagnostics();
            new CallReply(session, request, control).repeatStepwise(cause, attempt.countSegmentStatements());
            return null;
        }
        var failureReply = new FailureReply(session, request, attempt, commits, position);
        if (!replaysTransaction) {
            failureReply.sendFailure(cause);
            return null;
        }
        attempt.restoreAutocommit();
        return new ConflictReplay(session, control, failureReply, cause);
    }

    /** Plans on the local catalog to learn what the statement needs. Execution plans again if its snapshot differs. */
    private @Nullable CompletableFuture<?> plan() {
        if (request.isLarge()) {
            control.requireWorkerThread();
            if (request.findPlan() == null && StatementLimiter.mayWait(session, request)) {
                control.awaitOtherPlanning(request.requestAdmission(
                        session.getEngine().getWorkers().getLargeStatements()));
            }
        }
        control.admitPlanning(request.getEndOffset() - request.getOffset());
        Plan plan;
        try {
            plan = resolvePlan();
        } catch (UnknownPlanException blocked) {
            control.recordUnknownPlan();
            throw blocked;
        }
        CompletableFuture<?> auditRecord = session.getAudit().recordStatement(request);
        PasswordSandbox.checkPlan(session, plan);
        needsWorker = false;
        if (transaction.isAborted() && plan.canFailTransaction(request.getParameters())) {
            transaction.checkNotAborted();
        }
        ProcedureCall call = session.findCall();
        if (call != null && !request.isReplay()) {
            call.checkNoUnresolvedError(plan);
        }
        return auditRecord;
    }

    private Plan resolvePlan() {
        try {
            return attempt.resolveInitialPlan();
        } catch (SqlException error) {
            throw PasswordSandbox.hidePlanningError(session, error);
        }
    }

    /** A new snapshot proves the local accounts current. A replay has a barrier at its start. */
    private boolean needsAccountBarrier() {
        Plan plan = request.getPlan();
        if (!plan.usesTransaction()) {
            return plan.readsCatalogWithoutSnapshot();
        }
        return !session.getLogins().isConfirmed()
                || (keepsSnapshot()
                        && !request.isReplay()
                        && (prefersCurrentReads(plan)
                                || !session.getPrivilegeLease().coversStatement(plan)));
    }

    private boolean keepsSnapshot() {
        return transaction.hasSnapshot()
                && transaction.getCharacteristics().isolationLevel() != IsolationLevel.READ_COMMITTED;
    }

    private CompletableFuture<?> refreshCatalog() {
        isCatalogCurrent = true;
        return session.getLogins().refreshCatalog();
    }

    private @Nullable CompletableFuture<?> begin() {
        Plan plan = request.getPlan();
        if (plan.isDefinition()) {
            session.getDelayedRequestGuard().checkRequest();
        }
        if ((plan.isCall() || request.hasNextStatement()) && !request.isReplay()) {
            transaction.releaseAbandonedLocks();
        }
        boolean isLong = plan.workHistory().predictsLongExecution();
        needsWorker |= plan.isDefinition() || request.isLarge() || isLong || request.findBlockedControl() != null;
        CompletableFuture<?> snapshot = plan.usesTransaction() ? beginInTransaction(plan, isLong) : null;
        setLockPolicy(plan);
        return snapshot;
    }

    /** A short write or locking read that is first in its transaction leaves its barrier to its commit or its lock request. */
    private @Nullable CompletableFuture<?> beginInTransaction(Plan plan, boolean isLong) {
        boolean isFirstAttempt = position == StatementPosition.NONE;
        position = transaction.isAutocommitted()
                ? StatementPosition.ONLY
                : transaction.hasSnapshot() ? StatementPosition.LATER : StatementPosition.FIRST;
        if (position == StatementPosition.FIRST) {
            session.getPrivilegeLease().startRenewals();
        }
        if (plan.changesData() && keepsSnapshot()) {
            session.getPrivilegeLease().recordWrite();
        }
        if (position == StatementPosition.ONLY && isFirstAttempt && !needsWorker && tryBeginSpeculation(plan)) {
            position = StatementPosition.SPECULATIVE;
            return null;
        }
        CompletableFuture<@Nullable Void> barrier = request.findBarrier();
        if (barrier != null && position == StatementPosition.ONLY && isFirstAttempt && plan.isSnapshotQuery()) {
            return transaction.beginQueryAfter(barrier);
        }
        if (!isLong && plan.locksRows() && transaction.tryBeginLockingStatement()) {
            return null;
        }
        if (position.takesFirstSnapshot()
                && (plan.readsOnlyMetadata()
                        || (transaction.getCharacteristics().readOnly() && plan.needsWriteAccess()))) {
            return transaction.beginStatementWithoutTakeover(plan.isQuery());
        }
        return plan.hasLockingRead()
                ? transaction.beginLockingRead(plan.isQuery())
                : transaction.beginStatement(plan.isQuery());
    }

    private boolean tryBeginSpeculation(Plan plan) {
        return plan.canSpeculate()
                && session.getVariables().getInteger(SystemVariable.WSREP_RETRY_AUTOCOMMIT) > 0
                && transaction.tryBeginSpeculativeStatement();
    }

    private void setLockPolicy(Plan plan) {
        Transaction open = transaction.findTransaction();
        if (open == null) {
            return;
        }
        StatementKind kind = chooseStatementKind(plan);
        LockPolicy.Replay replay = !request.isReplay()
                ? LockPolicy.Replay.NONE
                : session.getMigration().isReplaying() ? LockPolicy.Replay.MOVE : LockPolicy.Replay.CONFLICT;
        Duration sessionTimeout = session.getVariables().getStatementSettings().lockWaitTimeout();
        ProcedureCall call = session.findCall();
        Duration waitTimeout = call == null ? sessionTimeout : call.limitLockWait(sessionTimeout);
        boolean isWholeCall = position.ownsTransaction() && plan.isCall();
        open.getStatementControl()
                .setLockPolicy(new LockPolicy(
                        kind,
                        waitTimeout,
                        replay,
                        plan.findChildKeyspaces(),
                        isWholeCall && getRestartPolicy().allowsChaining(),
                        isWholeCall || (restartPolicy != null && position.ownsTransaction())
                                ? getRestartPolicy().chooseLockOrder(isWholeCall)
                                : LockPolicy.Order.KEYS));
    }

    private StatementKind chooseStatementKind(Plan plan) {
        if (position.ownsTransaction()) {
            return StatementKind.AUTOCOMMIT;
        }
        boolean isContended = plan.usesTransaction() && getConflictHistory().beginExecution();
        return needsCurrentReads(plan) && !prefersCurrentReads(plan)
                ? plan.getWriteKind()
                : plan.getStatementKind(isContended);
    }

    private boolean needsCurrentReads(Plan plan) {
        return plan.needsCurrentReads(transaction.getCharacteristics().isolationLevel());
    }

    /**
     * Returns whether the statement is a client's SET or DO in a READ ONLY transaction. No write can depend on its value, so it
     * remains a query: it advances the snapshot if the earlier reads permit that, and neither locks nor conflicts.
     */
    private boolean prefersCurrentReads(Plan plan) {
        return needsCurrentReads(plan)
                && transaction.getCharacteristics().readOnly()
                && request.findCallStep() == null
                && plan.getKind() == ExecutableStatement.Kind.READ;
    }

    private boolean startsBatch() {
        if (position == StatementPosition.NONE
                || position.ownsTransaction()
                || needsWorker
                || session.findBatch() != null) {
            return false;
        }
        StatementBatch batch = StatementBatch.findBatch(session, request);
        session.setBatch(batch);
        return batch != null;
    }

    private @Nullable CompletableFuture<?> prefetchLocks() {
        needsWorker = false;
        return requireNonNull(session.findBatch()).prefetchLocks(control);
    }

    private @Nullable CompletableFuture<?> execute() {
        needsWorker = false;
        control.admitExecution(
                request.getPlan().workHistory(), request.getPlan().usesTransaction());
        // The confirmation of the login may have found the password expired since the statement was planned.
        PasswordSandbox.checkPlan(session, request.getPlan());
        awaitAuditRecord();
        if (position == StatementPosition.LATER && prefersCurrentReads(request.getPlan())) {
            transaction.getTransaction().getStatementControl().advanceSnapshotIfPossible();
        }
        attempt.execute();
        PasswordSandbox.finishStatement(session, request.getPlan());
        control.recordCompletion();
        return null;
    }

    /** The read barrier may have brought a change of the audited users since the statement was planned. */
    private void awaitAuditRecord() {
        var _ = session.getEngine().getLocalCatalog().getLatest(control.canBlock());
        CompletableFuture<?> auditRecord = session.getAudit().recordStatement(request);
        if (auditRecord != null && auditRecord.state() != Future.State.SUCCESS) {
            control.requireWorkerThread();
            control.awaitCompletion(auditRecord);
        }
    }

    private @Nullable CompletableFuture<?> commit() {
        Plan plan = request.getPlan();
        if (position == StatementPosition.FIRST && attempt.hasReadOnlyMetadata()) {
            // As in MySQL, the snapshot of a transaction dates from its first statement that reads rows.
            transaction.undoFirstStatement();
        }
        if (position.ownsTransaction() && plan.syntax() instanceof ShowStatement show && !show.isTransactional()) {
            transaction.keepCharacteristics();
        }
        return request.isRollback() ? transaction.getLockRelease() : commits.commitStatement();
    }

    private @Nullable CompletableFuture<?> awaitRestart() {
        var restart = (RestartStatementException) requireNonNull(failure);
        failure = null;
        session.getEngine().getCounter(StatusCounter.STATEMENT_RESTARTS).increment();
        getConflictHistory().recordRestart();
        return control.isInterrupted() ? null : restart.getReadyFuture();
    }

    private @Nullable CompletableFuture<?> restart() {
        if (request.getPlan().usesTransaction()) {
            transaction.getTransaction().getStatementControl().restartStatement();
        }
        needsWorker = request.isLarge();
        return null;
    }

    /** Returns the step with which the worker continues. */
    private StatementStep prepareMoveToWorker(StatementStep step) {
        if (step != StatementStep.EXECUTE && step != StatementStep.VALIDATE) {
            return step;
        }
        if (request.getPlan().usesTransaction()) {
            transaction.getTransaction().getStatementControl().discardExecution();
        }
        return StatementStep.EXECUTE;
    }

    private StatementStep rollBackForRetry() {
        commits.endCommit();
        transaction.rollbackForRetry();
        attempt.discardEffects();
        return StatementStep.BEGIN;
    }

    /** Returns the session to its state before the statement. Whatever the failure, the earlier statements of a transaction remain. */
    private StatementStep rollBackSegment() {
        repeatsStepwise = true;
        if (position.ownsTransaction()) {
            var _ = rollBackForRetry();
        } else {
            attempt.discardExecution();
            if (position == StatementPosition.FIRST) {
                transaction.undoFirstStatement();
            }
        }
        return StatementStep.REPLY;
    }

    private RestartPolicy getRestartPolicy() {
        if (restartPolicy == null) {
            restartPolicy = new RestartPolicy(session, request, control, attempt);
        }
        return restartPolicy;
    }

    private ConflictHistory getConflictHistory() {
        return session.getDigest(request).getConflictHistory();
    }
}
