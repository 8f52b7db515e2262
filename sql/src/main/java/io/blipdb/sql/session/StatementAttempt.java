package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import io.blipdb.program.Condition;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.MissingTableException;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ProgramException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.expression.StatementInputs;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.ShowStatement;
import io.blipdb.sql.session.PendingCommit.Response;
import io.blipdb.sql.session.command.LockedDefinition;
import io.blipdb.sql.session.lock.TableUse;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.session.program.CallResult;
import io.blipdb.sql.session.record.ResponseDigest;
import io.blipdb.sql.session.record.StatementTrace;
import io.blipdb.sql.session.state.Diagnostics;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.temporary.TemporaryTables;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.type.codec.CellSelection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Executes a planned statement synchronously, holds its result, and undoes its effects if it fails or has to wait. */
final class StatementAttempt implements ResultSink {
    private final Session session;
    private final SessionState state;
    private final Client client;
    private final StatementRequest request;
    private final ExecutionControl control;
    private final ExecutionContext context;

    private final long initialLastInsertId;
    private final long initialFoundRowCount;
    private final boolean initialAutocommit;
    private final TemporarySchema initialTemporarySchema;

    /** Present only for a SET that reads tables, which can be restarted after it has assigned its variables. */
    private @Nullable Map<SystemVariable, @Nullable Object> initialSettings;

    private final boolean isRecorded;

    /** Present only while a recorded statement produces rows. */
    private @Nullable ResponseDigest rowDigest;

    private ResponseDigest.@Nullable Value resultSetDigest;

    private int columnCount;
    private long sentRowCount;
    /** Counts the calls of {@link #addRow}, also in a replay, which sends no rows. */
    private long producedRowCount;

    private UpdateResult updateResult = UpdateResult.EMPTY;
    private @Nullable Savepoint savepoint;

    StatementAttempt(Session session, StatementRequest request, ExecutionControl control) {
        this.session = session;
        this.state = session.getState();
        this.client = session.getClient();
        this.request = request;
        this.control = control;
        context = new ExecutionContext(session, control);
        initialAutocommit = state.getVariables().isAutocommitEnabled();
        initialLastInsertId = state.getVariables().getLastInsertId();
        initialFoundRowCount = state.getFoundRowCount();
        initialTemporarySchema = state.getTemporaryTables().getSchema();
        isRecorded = session.getRecorder().beginStatement();
        StatementTrace originalTrace = request.findOriginalTrace();
        if (originalTrace != null) {
            context.replayInputs(originalTrace);
        }
    }

    ExecutionContext getContext() {
        return context;
    }

    boolean isRepeatable() {
        return context.isRepeatable();
    }

    /** Plans on the local catalog, or on that of the transaction's snapshot if a table has been dropped or changed since. */
    Plan resolveInitialPlan() {
        Plan plan = resolveLocalPlan();
        if (state.isInTableLockSnapshot() && plan.executable() instanceof LockedDefinition definition) {
            // The implicit commit would end the snapshot, and with it the restriction.
            definition.checkStatement(session.getTableLocks());
        }
        return plan;
    }

    private Plan resolveLocalPlan() {
        LocalCatalog catalogs = session.getEngine().getLocalCatalog();
        Catalog latest = catalogs.getLatest(control.canBlock());
        try {
            return request.resolvePlan(session, latest, control.canBlock());
        } catch (SqlException error) {
            if (error instanceof MissingTableException missing
                    && !Database.isPublicName(missing.getTableName().database())) {
                session.getTableLocks().checkTableIsLocked(new TableUse(missing.getTableName(), false));
            }
            if (!state.getTransaction().hasSnapshot() || !Failures.mayDependOnCatalog(error)) {
                throw error;
            }
            Transaction transaction = state.getTransaction().getTransaction();
            transaction.getStatementControl().setBlockingAllowed(control.canBlock());
            try {
                return request.resolvePlan(session, catalogs.getAtSnapshot(transaction), control.canBlock());
            } catch (SqlException _) {
                throw error;
            }
        }
    }

    void execute() {
        control.checkInterruption();
        LocalCatalog catalogs = session.getEngine().getLocalCatalog();
        if (!request.getPlan().usesTransaction()) {
            executePlan(catalogs.getLatest(control.canBlock()), null);
            if (request.getPlan().syntax() instanceof SchemaStatement.DropDatabase drop
                    && drop.name().equals(state.getDatabase())) {
                state.setDatabase(null);
            }
            return;
        }
        if (initialSettings == null && request.getPlan().syntax() instanceof SessionStatement.SetVariables) {
            initialSettings = state.getVariables().copySettings();
        }
        state.getTransaction().confirmSnapshot();
        Transaction transaction = state.getTransaction().getTransaction();
        transaction.getStatementControl().setBlockingAllowed(control.canBlock());
        savepoint = transaction.createSavepoint();
        try {
            executePlan(catalogs.getAtSnapshot(transaction), transaction);
        } catch (Throwable failure) {
            transaction.rollbackTo(savepoint);
            throw failure;
        }
    }

    /** Undoes an execution whose confirmation has failed. */
    void rollBack() {
        if (savepoint != null) {
            state.getTransaction().getTransaction().rollbackTo(savepoint);
        }
        discardEffects();
    }

    /** Undoes the effects of the last execution on the session and on the client's buffer. */
    void discardEffects() {
        discardResult();
        state.getUserVariables().undoAssignments();
        ProgramRunner programs = context.findPrograms();
        if (programs != null) {
            programs.restoreSettings();
        }
        if (initialSettings != null) {
            state.getVariables().restoreSettings(initialSettings);
            state.invalidatePlanningSettings();
        }
        if (savepoint != null) {
            // Only CREATE TEMPORARY TABLE ... SELECT both runs in a transaction and adds a table.
            TemporaryTables tables = state.getTemporaryTables();
            tables.getSchema().listTablesAbsentFrom(initialTemporarySchema).forEach(tables::dropTable);
        }
    }

    private void discardResult() {
        if (!context.isReplay()) {
            client.discardResultSet();
        }
        state.getVariables().setValue(SystemVariable.LAST_INSERT_ID, initialLastInsertId);
        state.setFoundRowCount(initialFoundRowCount);
    }

    /** If the commit of {@code SET autocommit = 1} fails, the client's retry must again be a single transaction. */
    void restoreAutocommit() {
        state.getVariables().setValue(SystemVariable.AUTOCOMMIT, initialAutocommit);
    }

    /** Asks the client for the tag of the commit that precedes this statement. */
    @Nullable
    CompletableFuture<@Nullable CommitTag> preparePrecedingCommit() {
        return client.prepareCommit(new PendingCommit(Response.NONE, UpdateResult.EMPTY, true, request.getOffset()));
    }

    /** Asks the client for the tag of the commit that ends this statement. */
    @Nullable
    CompletableFuture<@Nullable CommitTag> prepareAutocommit() {
        long previousRowCount = state.getRowCount();
        state.setRowCount(getRowCount());
        SqlException callError = findCallError();
        Diagnostics.Contents warnings =
                callError == null ? null : state.getDiagnostics().copyContents();
        if (callError != null) {
            state.getDiagnostics().addError(callError);
        }
        try {
            PendingCommit commit = new PendingCommit(
                            request.getPlan().hasResultSet() ? Response.RESULT_SET : Response.UPDATE,
                            updateResult,
                            false,
                            0,
                            context.findCallResult())
                    .withContinuation(request.hasNextStatement(), request.getEndOffset());
            return commit.isFinal() ? client.prepareCommit(commit) : ProcedureCall.pinForCommit(client);
        } finally {
            // If the commit fails, the next execution may read ROW_COUNT().
            state.setRowCount(previousRowCount);
            if (callError != null) {
                state.getDiagnostics().restoreContents(warnings);
            }
        }
    }

    /**
     * Stores the outcome in the session's status and in the transaction's record.
     *
     * @param error null if the statement has succeeded
     * @return null if the statement was not recorded
     */
    private @Nullable StatementTrace recordOutcome(@Nullable SqlException error) {
        if (error != null) {
            state.getDiagnostics().addError(error);
        } else if (request.getPlan().syntax() instanceof ShowStatement.ShowWarnings) {
            state.swapDiagnostics();
        } else if (findCallError() != null) {
            state.getDiagnostics().addError(findCallError());
        }
        state.setRowCount(error == null ? getRowCount() : -1);
        TransactionRecorder recorder = session.getRecorder();
        recorder.clearIfEnded();
        if (error != null && !isRepeatable()) {
            // The client has received some of the rows.
            recorder.discardRecord();
        }
        if (!isRecorded || recorder.findRecord() == null) {
            return null;
        }
        StatementInputs inputs = context.findInputs();
        ResponseDigest.Value digest = computeDigest(error);
        StatementTrace trace = new StatementTrace(
                request.getOffset(),
                digest.high(),
                digest.low(),
                context.findStatementTime(),
                inputs == null ? List.of() : inputs.getRecordedInputs(),
                error != null && (error.isTransient() || request.isRefusedBatch()) ? error : null);
        recorder.addStatement(request, trace, inputs == null ? 0 : inputs.getSizeBytes());
        return recorder.findRecord() == null ? null : trace;
    }

    /** Follows a successful execution, even if the client has gone. A CALL that continues has no outcome yet. */
    void auditSuccess() {
        CallResult call = context.findCallResult();
        if (!request.isReplay() && (call == null || call.suspension() == null)) {
            session.getAudit().recordResult(request, findCallError(), sentRowCount + updateResult.affectedRowCount());
        }
    }

    /** Ends a statement that has succeeded. A replay compares the response instead of sending it. */
    void sendResult() {
        StatementTrace trace = recordOutcome(null);
        TransactionReplay replay = request.findReplay();
        if (replay == null) {
            answerClient();
        } else {
            replay.compareResponse(request, trace, null);
        }
    }

    /** Like {@link #sendResult}, for a statement that has failed with {@code cause}. */
    void sendError(SqlException error, Throwable cause) {
        StatementTrace trace = recordOutcome(error);
        TransactionReplay replay = request.findReplay();
        if (replay == null) {
            session.getDigest(request).recordError();
            session.runAfterLockRelease(state.getTransaction().getLockRelease(), () -> answerWithError(error));
        } else {
            replay.compareResponse(request, trace, cause);
        }
    }

    void abandonClient() {
        client.abandon();
    }

    /** Goes on to the next statement of the request, if there is one. */
    private void answerClient() {
        session.getDigest(request)
                .recordResult(
                        updateResult.affectedRowCount(),
                        sentRowCount,
                        control.getExaminedRowCount(),
                        state.getDiagnostics().getTotalCount());
        CallResult call = context.findCallResult();
        if (call != null && new CallReply(session, request, control).trySendResult(call, updateResult)) {
            return;
        }
        boolean hasMoreResults = request.hasNextStatement() && !context.isDisconnectRequested();
        if (request.getPlan().hasResultSet()) {
            client.finishResultSet(hasMoreResults);
        } else {
            client.finishUpdate(updateResult, hasMoreResults);
        }
        if (context.isDisconnectRequested()) {
            client.disconnect();
        } else {
            session.continueRequest(request);
        }
    }

    private void answerWithError(SqlException error) {
        session.getAudit().recordResult(request, error, 0);
        client.finishWithError(error);
    }

    /** Returns whether the statement is a segment of a CALL that may consist of several statements with data. */
    boolean isMergedSegment() {
        if (request.isStepwise() || request.isReplay()) {
            return false;
        }
        CallStep step = request.findCallStep();
        if (step != null) {
            return step.isSegment();
        }
        CallSegment segment = findSegment();
        return segment != null
                && segment.hasEnteredProcedure()
                && request.getPlan().isCall();
    }

    /** Returns whether a handler of a procedure might take {@code error} from a statement of this segment. */
    boolean hasHandlerFor(SqlException error) {
        Condition condition = ProgramException.toCondition(error);
        CallSegment segment = findSegment();
        CallStep step = request.findCallStep();
        return (segment != null && segment.hasHandlerFor(condition))
                || (step != null && step.position().stack().hasHandlerFor(condition));
    }

    /** See {@link CallSegment#getStatementCount}. */
    int countSegmentStatements() {
        CallSegment segment = findSegment();
        return segment == null ? 0 : segment.getStatementCount();
    }

    private @Nullable CallSegment findSegment() {
        ProgramRunner programs = context.findPrograms();
        return programs == null ? null : programs.findSegment();
    }

    /** Undoes a failed execution within an open transaction, including its reads and the locks that it has yet to request. */
    void discardExecution() {
        rollBack();
        Transaction transaction = state.getTransaction().findTransaction();
        if (transaction != null) {
            transaction.getStatementControl().cancelStatement();
            if (savepoint != null) {
                transaction.getStatementControl().discardExecution();
            }
        }
    }

    /** Returns whether the statement uses no table, or was itself denied with {@code error}, and no stored program that it had started. */
    boolean startsNoTransaction(SqlException error) {
        return context.findPrograms() == null
                ? Failures.isAccessDenied(error)
                : request.getPlan().callsFunctionsWithoutTables();
    }

    /** Returns whether the execution has needed its snapshot for no row. */
    boolean hasReadOnlyMetadata() {
        CallResult call = context.findCallResult();
        return call != null ? !call.hasUsedData() : request.getPlan().readsOnlyMetadata();
    }

    /** Returns the error with which a procedure has ended. Its statement has succeeded, and keeps the earlier writes. */
    private @Nullable SqlException findCallError() {
        CallResult call = context.findCallResult();
        return call != null ? call.error() : null;
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        producedRowCount++;
        if (rowDigest != null && session.getRecorder().findRecord() != null) {
            rowDigest.addRow(values, columnCount);
        }
        if (!context.isReplay()) {
            prepareToSendRow();
            client.addRow(values);
        }
    }

    @Override
    public void addStoredRow(byte[] row, CellSelection cells) {
        if (rowDigest != null || context.isReplay()) {
            // Another plan of the statement must give the same digest.
            addRow(cells.decodeValues(row));
        } else {
            prepareToSendRow();
            client.addStoredRow(row, cells);
        }
    }

    @Override
    public void setUpdateResult(long affectedRowCount, long foundRowCount, long insertId, String information) {
        updateResult = new UpdateResult(
                affectedRowCount, foundRowCount, insertId != 0 ? insertId : context.getAssignedInsertId(), information);
    }

    private void prepareToSendRow() {
        if (client.isOutputFull()) {
            control.countFullOutputBuffer();
            context.preventRepetition();
            control.awaitCompletion(client.flushOutput());
        }
        sentRowCount++;
    }

    private void executePlan(Catalog catalog, @Nullable Transaction transaction) {
        CompletableFuture<?> lockMove = session.getEngine().getLocalCatalog().moveFormerLocks();
        if (lockMove != null) {
            control.requireWorkerThread();
            control.awaitCompletion(lockMove);
        }
        Plan plan = resolvePlan(catalog);
        state.getDiagnostics().clear();
        updateResult = UpdateResult.EMPTY;
        sentRowCount = 0;
        producedRowCount = 0;
        StatementTrace originalTrace = request.findOriginalTrace();
        if (originalTrace != null && originalTrace.transientError() != null) {
            throw originalTrace.transientError();
        }
        try {
            if (plan.hasResultSet()) {
                startResultSet(request.getResultDescription());
            }
            context.executePlan(plan, request.getParameters(), transaction, this);
            if (plan.syntax() instanceof ShowStatement show && show.setsFoundRows()) {
                state.setFoundRowCount(producedRowCount);
            } else if (plan.syntax() instanceof SchemaStatement) {
                // Unlike INSERT ... SELECT, CREATE TABLE ... SELECT leaves FOUND_ROWS() unchanged in MySQL.
                state.setFoundRowCount(initialFoundRowCount);
            }
            if (rowDigest != null) {
                resultSetDigest = rowDigest.finish();
            }
        } catch (Throwable failure) {
            if (failure instanceof SqlException error && keepsAssignments(error)) {
                discardResult();
            } else {
                discardEffects();
            }
            throw failure;
        } finally {
            rowDigest = null;
        }
    }

    /**
     * As in MySQL, a failed statement keeps its assignments to user variables. An interruption counts as having preceded
     * them, so that a replay has the same outcome, and a denied statement may be executed again on a newer catalog.
     */
    private static boolean keepsAssignments(SqlException error) {
        return !error.isTransient() && !Failures.isAccessDenied(error);
    }

    private void startResultSet(ResultDescription description) {
        if (isRecorded) {
            columnCount = description.getColumns().size();
            rowDigest = ResponseDigest.start();
            rowDigest.addColumns(description);
        }
        if (!context.isReplay()) {
            client.startResultSet(description);
        }
    }

    private ResponseDigest.Value computeDigest(@Nullable SqlException error) {
        return digestResult(error)
                .addStatus(
                        error == null ? state.getDiagnostics().getTotalCount() : 0,
                        state.getTransaction().isOpen(),
                        state.getVariables().isAutocommitEnabled());
    }

    private ResponseDigest.Value digestResult(@Nullable SqlException error) {
        if (error == null && request.getPlan().hasResultSet()) {
            return requireNonNull(resultSetDigest);
        }
        ResponseDigest digest = ResponseDigest.start();
        if (error != null) {
            digest.addError(error);
        } else {
            digest.addUpdateResult(
                    updateResult.affectedRowCount(),
                    updateResult.foundRowCount(),
                    updateResult.insertId(),
                    updateResult.information());
            CallResult call = context.findCallResult();
            if (call != null) {
                call.addTo(digest);
            }
        }
        return digest.finish();
    }

    private long getRowCount() {
        return request.getPlan().hasResultSet() || findCallError() != null
                ? -1
                : client.countsFoundRows() ? updateResult.foundRowCount() : updateResult.affectedRowCount();
    }

    private Plan resolvePlan(Catalog catalog) {
        try {
            return request.resolvePlan(session, catalog, control.canBlock());
        } catch (SqlException error) {
            // The statement is valid in a later catalog, so an unknown table or column would be a misleading answer.
            throw catalog.getVersion() < request.getPlan().catalogVersion()
                    ? new SqlException(ErrorCode.TABLE_DEF_CHANGED).withCause(error)
                    : error;
        }
    }
}
