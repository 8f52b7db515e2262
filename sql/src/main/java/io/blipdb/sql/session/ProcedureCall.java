package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.blipdb.program.Condition;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ProgramException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.parser.tree.EmbeddedStatement;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.session.program.BufferedResultSet;
import io.blipdb.sql.session.program.CallPosition;
import io.blipdb.sql.session.program.CallResult;
import io.blipdb.sql.session.program.ResultCollector;
import io.blipdb.sql.session.program.StatementResult;
import io.blipdb.sql.session.record.RecordedStatement;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.type.codec.CellSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Drives a CALL that takes several statements, each of which goes through the pipeline as if the client had sent it. It
 * stands in for the session's client meanwhile, to receive their replies. It lives on the connection's event loop.
 *
 * <p>A router can repeat the request until something of it has committed. Any commit but the last therefore pins the session.
 *
 * <p>Each statement is a checkpoint: its {@link CallStep}, or the client's request with its arguments, together with the state
 * that the session has after a rollback of the statement, or a replay up to it.
 */
final class ProcedureCall extends ForwardingClient {
    private static final Duration REPEATED_LOCK_WAIT_TIMEOUT = Duration.ofSeconds(1);

    /** After this many repetitions, a call that has a conflict continues stepwise. */
    private static final int MAX_MERGED_REPETITION_COUNT = 10;

    /** Past this many refused statements the call ends, because a loop may be retrying one that can never succeed. */
    private static final int MAX_REFUSAL_COUNT = 1000;

    private final Session session;
    private final StatementRequest request;

    /** What the process list shows for a segment. The request may go on with other statements, which can hold passwords. */
    private final RequestText callText;

    /** When the first statement, which the call's digest has recorded, had ended. */
    private final long takeoverNanos = System.nanoTime();

    /** Whether the open transaction could move to another node before the call took several statements. */
    private final boolean wasExportable;

    private final MemoryAccount rowMemory = new MemoryAccount();

    private final MemoryAccount heldRowMemory = new MemoryAccount();

    /** A segment counts the stack by itself. */
    private final MemoryAccount stackMemory = new MemoryAccount();

    /** Null while the statement is the client's CALL, which evaluates the arguments. */
    private @Nullable CallStep step;

    /** Present while a standalone statement produces rows for the procedure. */
    private @Nullable ResultCollector collector;

    private EmbeddedStatement.Usage usage = EmbeddedStatement.Usage.STATEMENT;
    private List<ResultColumn> columns = List.of();
    private boolean needsResolution;
    private boolean hasSentRows;

    /** Whether {@link #checkNoUnresolvedError} has refused the current statement. */
    private boolean isRefused;

    /** The number of refusals that handlers have got since the error became unresolved. */
    private int refusalCount;

    /** The number of the latest statements of which the client has received nothing. */
    private int hiddenStepCount;

    /** The number of statements since a segment has had a conflict, or -1 if that segment cannot replace them. */
    private int repeatedStepCount = -1;

    /** That segment, or null for the client's CALL. */
    private @Nullable CallStep conflictingSegment;

    /** Present while the statements of that segment are repeated in an open transaction. */
    private @Nullable HeldResultSets heldResultSets;

    /** Present while {@link #collector} has the rows of a result set that is held. */
    private @Nullable ResultDescription heldDescription;

    private int resumptionCount;
    private boolean isInterrupted;
    private boolean hasCommitted;

    /** Runs from error 1205 of a segment until one of its repeated statements has failed. */
    private @Nullable Stopwatch sinceLockTimeout;

    /** The account's MAX_STATEMENT_TIME, which covers the whole call, or 0. */
    private long timeoutMillis;

    /** Takes over {@code request}, whose first execution has not ended the call. */
    ProcedureCall(Session session, StatementRequest request, boolean isInterrupted, boolean hasCommitted) {
        super(session.getClient());
        this.session = session;
        this.request = request;
        callText = RequestText.ofDecoded(request.getText());
        this.isInterrupted = isInterrupted;
        this.hasCommitted = hasCommitted;
        wasExportable = session.getRecorder().isReplayable();
        session.setCall(this);
    }

    /** Returns the plan of the client's CALL. */
    Plan getPlan() {
        return request.getPlan();
    }

    boolean isFor(StatementRequest other) {
        return request.equals(other);
    }

    /** Ends the call with error 1317 before its next statement. */
    void interrupt() {
        isInterrupted = true;
    }

    /** Makes the call end with error 3024 {@code newTimeoutMillis} after its start, and returns the remaining milliseconds. */
    long limitDuration(long newTimeoutMillis) {
        timeoutMillis = newTimeoutMillis;
        return getRemainingMillis();
    }

    private long getRemainingMillis() {
        return timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - request.getStartNanos());
    }

    /** The statement that a segment has timed out for does not wait for all of {@code timeout} again. */
    Duration limitLockWait(Duration timeout) {
        return sinceLockTimeout != null && sinceLockTimeout.elapsed().compareTo(REPEATED_LOCK_WAIT_TIMEOUT) < 0
                ? Comparators.min(timeout, REPEATED_LOCK_WAIT_TIMEOUT)
                : timeout;
    }

    void releaseMemory() {
        rowMemory.reset();
        heldRowMemory.reset();
        stackMemory.reset();
    }

    /** Continues after a segment, or after a standalone CALL that has evaluated its arguments. */
    void completeSegment(CallResult result, UpdateResult updateResult) {
        result.resultSets()
                .forEach(heldResultSets != null ? heldResultSets::addResultSet : getDelegate()::sendResultSet);
        countStep(heldResultSets != null || result.resultSets().isEmpty());
        CallResult.Suspension suspension = result.suspension();
        if (suspension == null) {
            finishCall(result.error(), updateResult);
            return;
        }
        CallPosition position = suspension.position();
        switch (suspension.continuation()) {
            case STANDALONE -> scheduleStep(() -> startStandalone(position));
            case SEGMENT -> scheduleStep(() -> startSegment(position, !position.isStepwise(), false));
            case AUTOCOMMIT_SEGMENT -> scheduleStep(() -> startSegment(position, true, true));
            case NESTED_CALL ->
                scheduleStep(() ->
                        startSegment(getPosition().withFrame(position.stack().getTop()), false, false));
        }
    }

    /**
     * Executes the current segment again, one statement at a time, because only that tells which one has failed.
     *
     * @param cause the failure of the segment
     * @param statementCount the number of the segment's statements that have used the transaction
     */
    void repeatStepwise(Throwable cause, int statementCount) {
        repeatedStepCount = Failures.hasReason(cause, TransactionException.Reason.CONFLICT) ? 0 : -1;
        conflictingSegment = step;
        SessionTransaction transaction = session.getState().getTransaction();
        if (repeatedStepCount == 0 && !transaction.isAutocommitted()) {
            heldResultSets = new HeldResultSets(transaction.getNumber(), statementCount);
        }
        boolean hasTimedOut = Failures.hasReason(cause, TransactionException.Reason.LOCK_WAIT_TIMEOUT);
        sinceLockTimeout = hasTimedOut ? Stopwatch.createStarted() : null;
        scheduleStep(
                step == null
                        ? () -> startCall(true)
                        : () -> startSegment(getPosition().toStepwise(), false, false));
    }

    /** Returns whether the last {@code stepCount} statements can be replaced by another execution, with other results. */
    boolean canDiscardSteps(int stepCount) {
        return stepCount <= hiddenStepCount && resumptionCount < RestartPolicy.MAX_REPLAY_COUNT;
    }

    /**
     * Returns the number of the latest statements that only served to find the one with a conflict. A replay omits them, and
     * {@link #resumeMerged} replaces them. If they exceed {@code recordedCount}, a transaction has ended among them.
     */
    OptionalInt findRepeatedStepCount(int recordedCount) {
        return repeatedStepCount >= 0
                        && repeatedStepCount <= Math.min(hiddenStepCount, recordedCount)
                        && request.getReplayCount() + resumptionCount < MAX_MERGED_REPETITION_COUNT
                ? OptionalInt.of(repeatedStepCount)
                : OptionalInt.empty();
    }

    /** Executes the segment that has had a conflict again, so that the record has none of its local variables. */
    void resumeMerged() {
        discardSteps(repeatedStepCount);
        CallStep segment = conflictingSegment;
        scheduleStep(segment == null ? this::restartAsSingleStatement : () -> startStep(segment, callText, 0));
    }

    private void restartAsSingleStatement() {
        session.setCall(null);
        if (wasExportable) {
            session.getRecorder().allowExport();
        }
        session.startStatement(request.createCallRepetition(false));
    }

    private void discardSteps(int stepCount) {
        hiddenStepCount -= stepCount;
        repeatedStepCount = -1;
        resumptionCount++;
        super.discardResultSet();
        if (heldResultSets != null) {
            heldResultSets.discardSteps(stepCount);
        }
        sendHeldResultSets();
    }

    private void sendHeldResultSets() {
        if (heldResultSets != null) {
            hiddenStepCount = Math.min(hiddenStepCount, heldResultSets.sendResultSets(getDelegate()));
            heldResultSets = null;
            heldRowMemory.reset();
        }
    }

    /** Continues at {@code first}, the earliest of the last {@code stepCount} statements, which a replay has omitted. */
    void resumeAt(RecordedStatement first, int stepCount) {
        discardSteps(stepCount);
        scheduleStep(() -> {
            if (first.preparedSource() instanceof CallStep recorded) {
                startStep(recorded, first.text(), first.trace().offset());
            } else {
                startCall(first.isStepwise());
            }
        });
    }

    /** Precedes the error of the current statement. */
    void setNeedsResolution(boolean newNeedsResolution) {
        needsResolution = newNeedsResolution;
    }

    /** Throws the error that has rolled back the transaction, if {@code plan} would continue that transaction without its writes. */
    void checkNoUnresolvedError(Plan plan) {
        Condition error = isInSegment() ? null : getPosition().stack().findUnresolvedError();
        if (error != null && dependsOnTransaction(plan)) {
            isRefused = true;
            throw new ProgramException(error);
        }
    }

    /** A handler may read, call a procedure, or drop its temporary tables, before its ROLLBACK. */
    private static boolean dependsOnTransaction(Plan plan) {
        if (plan.syntax() instanceof SchemaStatement.DropTable drop && drop.temporary()) {
            return false;
        }
        return plan.isCall()
                ? plan.locksRowsInArguments()
                : plan.commitsFirst() || plan.changesData() || plan.hasLockingRead();
    }

    @Override
    public void startResultSet(ResultDescription description) {
        if (usage == EmbeddedStatement.Usage.STATEMENT && heldResultSets != null) {
            heldDescription = description;
            collector = new ResultCollector(description.getColumns().size(), usage, heldRowMemory::reserve);
        } else if (usage == EmbeddedStatement.Usage.STATEMENT) {
            hasSentRows = true;
            super.startResultSet(description);
        } else {
            columns = description.getColumns();
            collector = new ResultCollector(columns.size(), usage, rowMemory::reserve);
        }
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        if (collector == null) {
            super.addRow(values);
        } else {
            collector.addRow(values);
        }
    }

    @Override
    public void addStoredRow(byte[] row, CellSelection cells) {
        if (collector == null) {
            super.addStoredRow(row, cells);
        } else {
            collector.addRow(cells.decodeValues(row));
        }
    }

    @Override
    public boolean isOutputFull() {
        return collector == null && super.isOutputFull();
    }

    @Override
    public void finishResultSet(boolean hasMoreResults) {
        if (collector == null) {
            super.finishResultSet(true);
        } else if (heldDescription != null) {
            requireNonNull(heldResultSets)
                    .addResultSet(new BufferedResultSet(heldDescription, collector.getRows(), false));
        }
        completeStandalone(null);
    }

    @Override
    public void finishUpdate(UpdateResult result, boolean hasMoreResults) {
        completeStandalone(null);
    }

    @Override
    public void finishWithError(SqlException error) {
        super.discardResultSet();
        if (error.getCode() == ErrorCode.UNKNOWN_COM_ERROR && hasCommitted) {
            // The error would tell the client that nothing has happened.
            session.setCall(null);
            abandon();
        } else if (isInSegment() || Failures.endsProgram(error) || (isRefused && refusalCount >= MAX_REFUSAL_COUNT)) {
            finishCall(error, UpdateResult.EMPTY);
        } else {
            completeStandalone(error);
        }
    }

    @Override
    public @Nullable CompletableFuture<@Nullable CommitTag> prepareCommit(PendingCommit commit) {
        hasCommitted = true;
        return isInSegment() && commit.isFinal()
                ? super.prepareCommit(commit.withContinuation(request.hasNextStatement(), request.getEndOffset()))
                : pinForCommit(getDelegate());
    }

    @Override
    public CompletableFuture<?> pinSession() {
        hasCommitted = true;
        return super.pinSession();
    }

    /** Returns the tag of a commit after which the call goes on. */
    static CompletableFuture<@Nullable CommitTag> pinForCommit(Client client) {
        return client.pinSession().<@Nullable CommitTag>thenApply(_ -> null);
    }

    private void completeStandalone(@Nullable SqlException error) {
        SessionState state = session.getState();
        List<Condition> conditions = state.getDiagnostics().getEntries().stream()
                .map(SessionMetadata.Diagnostic::toCondition)
                .collect(Collectors.toCollection(ArrayList::new));
        Condition failure = error == null ? null : ProgramException.toCondition(error);
        if (failure != null) {
            sinceLockTimeout = null;
            conditions.removeIf(condition -> condition.number() == failure.number());
            conditions.add(failure);
        }
        boolean hasRows = collector != null
                && heldDescription == null
                && (error == null || error.getCode() == ErrorCode.TOO_MANY_ROWS);
        var result = new StatementResult(
                columns,
                hasRows ? requireNonNull(collector).getRows() : List.of(),
                conditions,
                failure,
                state.getRowCount(),
                isRefused || needsResolution);
        countStep(!hasSentRows);
        if (isRefused) {
            refusalCount++;
        } else if (!hasUnresolvedError()) {
            refusalCount = 0;
        }
        // Only standalone statements reach checkNoUnresolvedError.
        CallPosition position = result.needsResolution() ? getPosition().toStepwise() : getPosition();
        scheduleStep(() -> startSegment(position.withResult(result), false, false));
    }

    /** Each step is a task of its own, so that a long call delays no other connection. */
    private void scheduleStep(Runnable starter) {
        session.getState().getTransaction().setAutocommitForced(false);
        CompletableFuture<?> writable = super.isOutputFull() ? flushOutput() : CompletableFuture.completedFuture(true);
        writable.thenRun(() -> submitTask(() -> {
            if (session.isClosed()) {
                return;
            }
            if (timeoutMillis > 0 && getRemainingMillis() <= 0) {
                failCall(new SqlException(ErrorCode.QUERY_TIMEOUT));
            } else if (isInterrupted) {
                failCall(new SqlException(ErrorCode.QUERY_INTERRUPTED));
            } else {
                starter.run();
            }
        }));
    }

    private void startSegment(CallPosition position, boolean usesTransaction, boolean forcesAutocommit) {
        session.getState().getTransaction().setAutocommitForced(forcesAutocommit);
        startStep(CallStep.ofSegment(position, usesTransaction), callText, 0);
    }

    private void startStandalone(CallPosition position) {
        EmbeddedStatement statement = getNextStatement(position);
        if (heldResultSets != null
                && (CallSegment.isAlwaysStandalone(requireNonNull(statement.syntax()))
                        || !heldResultSets.tryAddStatement(
                                session.getState().getTransaction().getNumber()))) {
            sendHeldResultSets();
        }
        String planKey = position.stack().getTop().getPlanKey(statement);
        startStep(
                new CallStep(position, requireNonNull(statement.syntax()), planKey),
                RequestText.ofDecoded(statement.text()),
                0);
    }

    private void startCall(boolean isStepwise) {
        setStep(null);
        session.startStatement(request.createCallRepetition(isStepwise));
    }

    private void startStep(CallStep next, RequestText text, int offset) {
        setStep(next);
        if (next.position().pendingResult() == null) {
            rowMemory.reset();
        }
        stackMemory.reset();
        if (next.isSegment() || stackMemory.tryReserve(next.position().stack().getSizeBytes())) {
            session.startStatement(StatementRequest.ofSource(text, offset, next));
        } else {
            var error = new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "the variables and cursors of waiting procedures exceed the memory of statements");
            startSegment(next.position().withResult(StatementResult.ofError(error)), false, false);
        }
    }

    private void setStep(@Nullable CallStep next) {
        step = next;
        usage = isInSegment()
                ? EmbeddedStatement.Usage.STATEMENT
                : getNextStatement(getPosition()).usage();
        collector = null;
        heldDescription = null;
        columns = List.of();
        needsResolution = false;
        hasSentRows = false;
        isRefused = false;
    }

    private static EmbeddedStatement getNextStatement(CallPosition position) {
        return requireNonNull(position.stack().getTop().getInterpreter().advance())
                .statement();
    }

    private CallPosition getPosition() {
        return requireNonNull(step).position();
    }

    private boolean hasUnresolvedError() {
        return step != null && step.position().stack().findUnresolvedError() != null;
    }

    private boolean isInSegment() {
        return step == null || step.isSegment();
    }

    private void countStep(boolean isHidden) {
        hiddenStepCount = isHidden ? hiddenStepCount + 1 : 0;
        if (repeatedStepCount >= 0) {
            repeatedStepCount++;
        }
        if (heldResultSets != null) {
            heldResultSets.countStep();
        }
    }

    private void failCall(SqlException error) {
        session.getState().getDiagnostics().addError(error);
        session.getState().setRowCount(-1);
        finishCall(error, UpdateResult.EMPTY);
    }

    private void finishCall(@Nullable SqlException error, UpdateResult updateResult) {
        sendHeldResultSets();
        session.getState().getTransaction().setAutocommitForced(false);
        if (error != null
                && (error.getCode() == ErrorCode.TABLE_DEF_CHANGED
                        || (error.getCode() == ErrorCode.LOCK_DEADLOCK && hasUnresolvedError()))) {
            // The transaction was kept for the handlers, or their reads began one. A client takes this error for its
            // rollback.
            session.getState().getTransaction().rollback();
            session.getRecorder().clearIfEnded();
            session.runAfterLockRelease(
                    session.getState().getTransaction().getLockRelease(), () -> answerClient(error, updateResult));
        } else {
            answerClient(error, updateResult);
        }
    }

    private void answerClient(@Nullable SqlException error, UpdateResult updateResult) {
        session.setCall(null);
        session.getDigest(request).extendExecution(request.getStartNanos(), takeoverNanos, System.nanoTime());
        session.getAudit().recordResult(request, error, updateResult.affectedRowCount());
        if (error != null) {
            getDelegate().finishWithError(error);
        } else {
            getDelegate().finishUpdate(updateResult, request.hasNextStatement());
            session.continueRequest(request);
        }
    }
}
