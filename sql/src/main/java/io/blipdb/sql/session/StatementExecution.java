package io.blipdb.sql.session;

import io.blipdb.replication.Prefetcher;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.PlanningControl;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the steps of one statement on its connection's event loop. It holds no thread while a step waits for a barrier, a
 * row lock or a commit, and lends a step to a worker thread only if that step would block.
 */
final class StatementExecution {
    private final Session session;
    private final StatementRequest request;
    private final ExecutionControl control;
    private final StatementAttempt attempt;
    private final StatementPipeline pipeline;

    /** The step that is running or waiting, or otherwise the next one. */
    private StatementStep step = StatementStep.PLAN;

    private @Nullable CompletableFuture<?> awaitedFuture;
    private @Nullable Future<?> timeout;
    /** The account's timeout of a statement that is planned on a worker, which runs from the start of that. */
    private @Nullable Future<?> planningTimeout;

    private @Nullable ConflictReplay replay;
    private boolean isOnWorker;

    private @Nullable StatementLimiter limiter;

    /** Whether the client was told that the statement failed, while its worker was blocked. */
    private boolean isAborted;

    StatementExecution(Session session, StatementRequest request) {
        this.session = session;
        this.request = request;
        ExecutionControl blocked = request.findBlockedControl();
        control = blocked != null
                ? blocked
                : new ExecutionControl(session.getEngine().getWorkers());
        attempt = new StatementAttempt(session, request, control);
        pipeline = new StatementPipeline(session, request, control, attempt);
    }

    StatementRequest getRequest() {
        return request;
    }

    boolean isOnWorker() {
        return isOnWorker;
    }

    String describeState() {
        if (awaitedFuture == null) {
            return "executing";
        }
        return session.getAudit().isAwaitingDisk() ? "waiting for audit log" : step.getWaitDescription();
    }

    void start() {
        session.getState().swapDiagnostics();
        session.getState().getDiagnostics().clear();
        runSteps();
    }

    /** Fails the statement with {@code reason}, unless its commit has started. */
    void interrupt(ErrorCode reason) {
        if (pipeline.getCommits().hasEndedTransaction()) {
            return;
        }
        if (replay != null && !control.isInterrupted()) {
            replay.limitDuration();
        }
        control.interrupt(reason);
        if (!isOnWorker && awaitedFuture != null && !pipeline.getCommits().isPending()) {
            endWait(awaitedFuture, new SqlException(reason));
        }
    }

    /** Runs steps until one waits or needs a worker, or the statement ends. */
    private void runSteps() {
        while (step != StatementStep.REPLY) {
            if (pipeline.needsWorker(step)) {
                startWorker();
                return;
            }
            if (step == StatementStep.EXECUTE && request.getPlan().workHistory().predictsSlowExecution()) {
                deferExecution();
                return;
            }
            if (!tryFinishStep(runStep())) {
                return;
            }
        }
        reply();
    }

    private void deferExecution() {
        session.getEngine()
                .getWorkers()
                .deferSlowExecution(
                        session.getClient().getEventLoop(),
                        request.getPlan().workHistory(),
                        session.getClient().guardTask(() -> {
                            if (tryFinishStep(runStep())) {
                                runSteps();
                            }
                        }));
    }

    /** Returns the failure of the current step, or null. An execution starts its validation on the same thread. */
    private @Nullable Throwable runStep() {
        control.startPhase(isOnWorker);
        try {
            if (isOnWorker && step == StatementStep.PLAN && planningTimeout == null) {
                StatementLimiter planningLimiter = StatementLimiter.create(session, request, true);
                planningTimeout =
                        planningLimiter == null ? null : scheduleInterruption(planningLimiter.limitTimeoutMillis(0));
            }
            awaitedFuture = pipeline.runStep(step);
            if (step == StatementStep.PLAN) {
                limiter = limiter == null ? StatementLimiter.create(session, request, control.canBlock()) : limiter;
                CompletableFuture<?> slot = limiter == null ? null : limiter.awaitSlot();
                if (slot != null) {
                    awaitedFuture = awaitedFuture == null ? slot : CompletableFuture.allOf(awaitedFuture, slot);
                }
            } else if (step == StatementStep.EXECUTE) {
                step = step.getNext();
                awaitedFuture = pipeline.runStep(step);
            }
            return null;
        } catch (Throwable failure) {
            return failure;
        } finally {
            control.endPhase();
        }
    }

    /** Goes on to the next step, or starts the wait of the current one and returns false. */
    private boolean tryFinishStep(@Nullable Throwable failure) {
        if (failure == null && step == StatementStep.PLAN && timeout == null) {
            scheduleTimeout();
        }
        CompletableFuture<?> future = awaitedFuture;
        if (future == null || future.state() == Future.State.SUCCESS) {
            finishStep(failure);
        } else if (control.isInterrupted()
                && !future.isDone()
                && !pipeline.getCommits().isPending()) {
            finishStep(control.createInterruptionError());
        } else {
            awaitFuture(future);
            return false;
        }
        return true;
    }

    private void finishStep(@Nullable Throwable failure) {
        awaitedFuture = null;

        step = failure == null ? pipeline.finishStep(step) : pipeline.recover(step, Failures.unwrap(failure));
    }

    private void scheduleTimeout() {
        long timeoutMillis = request.getPlan()
                .getTimeoutMillis(session.getVariables().getStatementSettings().maxExecutionMillis());
        if (limiter != null) {
            timeoutMillis = limiter.limitTimeoutMillis(timeoutMillis);
        } else if (planningTimeout != null && !planningTimeout.cancel(false) && !planningTimeout.isCancelled()) {
            // The plan shows that the statement is exempt from the account's limits.
            control.clearInterruption();
        }
        timeout = scheduleInterruption(timeoutMillis);
    }

    /** Returns null if {@code timeoutMillis} is 0. */
    private @Nullable Future<?> scheduleInterruption(long timeoutMillis) {
        return timeoutMillis > 0
                ? session.getClient()
                        .getEventLoop()
                        .schedule(
                                session.getClient().guardTask(() -> interrupt(ErrorCode.QUERY_TIMEOUT)),
                                timeoutMillis,
                                TimeUnit.MILLISECONDS)
                : null;
    }

    private void awaitFuture(CompletableFuture<?> future) {
        Client client = session.getClient();
        FrequentObjects frequentObjects = session.listFrequentObjects();
        Object[] statementObjects = {
            this, request, attempt, attempt.getContext(), control, pipeline, pipeline.getCommits()
        };
        future.whenComplete((_, failure) -> {
            // The statements of other connections have displaced these objects meanwhile.
            Prefetcher.loadObjects(statementObjects);
            frequentObjects.loadObjects();
            client.runOnEventLoop(() -> endWait(future, failure));
        });
    }

    @SuppressWarnings("ReferenceEquality")
    private void endWait(CompletableFuture<?> future, @Nullable Throwable failure) {
        // An interruption may have ended the wait already.
        if (future == awaitedFuture) {
            finishStep(failure);
            runSteps();
        }
    }

    private void startWorker() {
        isOnWorker = true;
        if (pipeline.getCommits().hasCommittedPrevious()
                || (step != StatementStep.PLAN && request.getPlan().isDefinition())) {
            // Error 1047 would deny a commit: the previous one, or one of the statement's own transactions.
            session.getWatchdog().start(session.getClient()::disconnect);
        } else if (step == StatementStep.PLAN || request.getPlan().usesTransaction()) {
            session.getWatchdog().start(this::abort);
        }
        session.getEngine().executeOnWorker(() -> {
            Throwable failure =
                    ScopedValue.where(PlanningControl.CURRENT, control).call(this::runStep);
            session.getClient().submitTask(() -> endWorker(failure));
        });
    }

    private void abort() {
        isAborted = true;
        session.abortRequest();
    }

    private void endWorker(@Nullable Throwable failure) {
        session.getWatchdog().stop();
        isOnWorker = false;
        session.getSnapshotExpiry().expireIfDue();
        if (isAborted) {
            awaitedFuture = null;
            reply();
        } else if (tryFinishStep(failure)) {
            runSteps();
        }
    }

    private void reply() {
        if (timeout != null) {
            timeout.cancel(false);
        }
        if (planningTimeout != null) {
            planningTimeout.cancel(false);
        }
        if (limiter != null) {
            limiter.releaseSlot();
        }
        replay = pipeline.reply();
        if (replay != null) {
            replay.start(this);
        }
    }
}
