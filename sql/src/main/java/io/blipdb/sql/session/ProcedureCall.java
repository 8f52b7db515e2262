package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.blipdb.program.Condition;
import io.blipdb.replication.CommitTag;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ProgramException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.parser.tree.EmbeddedStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.session.program.CallPosition;
import io.blipdb.sql.session.program.CallResult;
import io.blipdb.sql.session.program.Frame;
import io.blipdb.sql.session.program.ResultCollector;
import io.blipdb.sql.session.program.StatementResult;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.type.codec.CellSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Drives a CALL that takes several statements, each of which goes through the pipeline as if the client had sent it. It
 * stands in for the session's client meanwhile, to receive their replies. It lives on the connection's event loop.
 *
 * <p>A router can repeat the request until something of it has committed. Any commit but the last therefore pins the session.
 */
final class ProcedureCall extends ForwardingClient {
    private static final Duration REPEATED_LOCK_WAIT_TIMEOUT = Duration.ofSeconds(1);

    private final Session session;
    private final StatementRequest request;
    private final MemoryAccount memory = new MemoryAccount();
    private CallStep step;

    /** Present while a standalone statement produces rows for the procedure. */
    private @Nullable ResultCollector collector;

    private EmbeddedStatement.Usage usage = EmbeddedStatement.Usage.STATEMENT;
    private List<ResultColumn> columns = List.of();
    private @Nullable SqlException lostTransactionError;
    private boolean isInterrupted;
    private boolean hasCommitted;

    /** Runs from error 1205 of a segment until one of its repeated statements has failed. */
    private @Nullable Stopwatch sinceLockTimeout;

    /** The account's MAX_STATEMENT_TIME, which covers the whole call, or 0. */
    private long timeoutMillis;

    /** Takes over {@code request}, whose first statement has left the call at {@code position}. */
    ProcedureCall(
            Session session,
            StatementRequest request,
            CallPosition position,
            boolean isInterrupted,
            boolean hasCommitted) {
        super(session.getClient());
        this.session = session;
        this.request = request;
        this.isInterrupted = isInterrupted;
        this.hasCommitted = hasCommitted;
        step = CallStep.ofSegment(position, false);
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
        memory.reset();
    }

    /** Continues after a segment, or after a standalone CALL that has evaluated its arguments. */
    void completeSegment(CallResult result, UpdateResult updateResult) {
        result.resultSets().forEach(getDelegate()::sendResultSet);
        CallResult.Suspension suspension = result.suspension();
        if (suspension == null) {
            finishCall(result.error(), updateResult);
            return;
        }
        CallPosition position = suspension.position();
        switch (suspension.continuation()) {
            case STANDALONE -> scheduleStep(() -> startStandalone(position));
            case SEGMENT -> scheduleStep(() -> startSegment(position, true, false));
            case AUTOCOMMIT_SEGMENT -> scheduleStep(() -> startSegment(position, true, true));
            case NESTED_CALL ->
                scheduleStep(() ->
                        startSegment(step.position().withFrame(position.stack().getTop()), false, false));
        }
    }

    /**
     * Executes the segment at {@code start} again, one statement at a time, because only that tells which one has the lock
     * error. If {@code error} has rolled back a transaction from before the segment, its first statement gets that instead.
     */
    void repeatStepwise(CallPosition start, SqlException error, boolean wasAutocommitted) {
        lostTransactionError = error.getCode() == ErrorCode.LOCK_DEADLOCK && !wasAutocommitted ? error : null;
        sinceLockTimeout = error.getCode() == ErrorCode.LOCK_WAIT_TIMEOUT ? Stopwatch.createStarted() : null;
        scheduleStep(() -> startSegment(start.toStepwise(), false, false));
    }

    @Override
    public void startResultSet(ResultDescription description) {
        if (usage == EmbeddedStatement.Usage.STATEMENT) {
            super.startResultSet(description);
        } else {
            columns = description.getColumns();
            collector = new ResultCollector(columns.size(), usage, memory::reserve);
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
        ErrorCode code = error.getCode();
        if (code == ErrorCode.UNKNOWN_COM_ERROR && hasCommitted) {
            // The error would tell the client that nothing has happened.
            session.setCall(null);
            abandon();
        } else if (step.isSegment()
                || code == ErrorCode.UNKNOWN_COM_ERROR
                || code == ErrorCode.NOT_SUPPORTED_YET
                || code == ErrorCode.QUERY_INTERRUPTED
                || code == ErrorCode.SERVER_SHUTDOWN) {
            finishCall(error, UpdateResult.EMPTY);
        } else {
            completeStandalone(error);
        }
    }

    @Override
    public @Nullable CompletableFuture<@Nullable CommitTag> prepareCommit(PendingCommit commit) {
        hasCommitted = true;
        return step.isSegment() && commit.isFinal()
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
        boolean hasRows = collector != null && (error == null || error.getCode() == ErrorCode.TOO_MANY_ROWS);
        var result = new StatementResult(
                columns,
                hasRows ? requireNonNull(collector).getRows() : List.of(),
                conditions,
                failure,
                state.getRowCount());
        scheduleStep(() -> startSegment(step.position().withResult(result), false, false));
    }

    /** Each step is a task of its own, so that a long call delays no other connection. */
    private void scheduleStep(Runnable starter) {
        session.getState().getTransaction().setAutocommitForced(false);
        CompletableFuture<?> writable = super.isOutputFull() ? flushOutput() : CompletableFuture.completedFuture(true);
        writable.thenRun(() -> getEventLoop().execute(() -> {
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
        usage = EmbeddedStatement.Usage.STATEMENT;
        session.getState().getTransaction().setAutocommitForced(forcesAutocommit);
        startStep(CallStep.ofSegment(position, usesTransaction), request.getRequestText(), request.getOffset());
    }

    private void startStandalone(CallPosition position) {
        Frame frame = position.stack().getTop();
        EmbeddedStatement statement =
                requireNonNull(frame.getInterpreter().advance()).statement();
        Statement syntax = requireNonNull(statement.syntax());
        String planKey = frame.getPlanKey(statement);
        usage = statement.usage();
        try {
            SqlException error = lostTransactionError;
            if (error != null) {
                lostTransactionError = null;
                throw error;
            }
            if (syntax instanceof SessionStatement.Execute execute) {
                PreparedStatement prepared =
                        session.getPreparedStatements().getNamedStatement(execute.name(), "EXECUTE");
                startStep(
                        new CallStep(
                                position,
                                syntax,
                                planKey,
                                StatementRequest.bindVariables(prepared, execute, session),
                                execute.variableNames()),
                        prepared.getText(),
                        0);
            } else {
                startStep(
                        new CallStep(position, syntax, planKey, null, List.of()),
                        RequestText.ofDecoded(statement.text()),
                        0);
            }
        } catch (SqlException error) {
            startSegment(position.withResult(StatementResult.ofError(error)), false, false);
        }
    }

    private void startStep(CallStep next, RequestText text, int offset) {
        step = next;
        collector = null;
        columns = List.of();
        if (next.position().pendingResult() == null) {
            memory.reset();
        }
        if (!next.isSegment() && !memory.tryReserve(next.position().stack().getSizeBytes())) {
            failCall(new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "the variables and cursors of waiting procedures exceed the memory of statements"));
            return;
        }
        session.startStatement(StatementRequest.ofSource(text, offset, next));
    }

    private void failCall(SqlException error) {
        session.getState().getDiagnostics().addError(error);
        session.getState().setRowCount(-1);
        finishCall(error, UpdateResult.EMPTY);
    }

    private void finishCall(@Nullable SqlException error, UpdateResult updateResult) {
        session.getState().getTransaction().setAutocommitForced(false);
        session.setCall(null);
        session.getAudit().recordResult(request, error, updateResult.affectedRowCount());
        if (error != null) {
            getDelegate().finishWithError(error);
        } else {
            getDelegate().finishUpdate(updateResult, request.hasNextStatement());
            session.continueRequest(request);
        }
    }
}
