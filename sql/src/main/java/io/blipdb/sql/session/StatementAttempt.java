package io.blipdb.sql.session;

import io.blipdb.replication.Savepoint;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.ShowStatement;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.variable.SystemVariable;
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

    /** Stays boxed: an earlier statement allocated it, so reading the number would be a cache miss. */
    private final @Nullable Object initialLastInsertId;

    private final boolean initialAutocommit;
    private UpdateResult updateResult = UpdateResult.EMPTY;

    StatementAttempt(Session session, StatementRequest request, ExecutionControl control) {
        this.session = session;
        this.state = session.getState();
        this.client = session.getClient();
        this.request = request;
        this.control = control;
        context = new ExecutionContext(session, control);
        initialAutocommit = state.getVariables().isEnabled(SystemVariable.AUTOCOMMIT);
        initialLastInsertId = state.getVariables().getValue(SystemVariable.LAST_INSERT_ID);
    }

    boolean isRepeatable() {
        return context.isRepeatable();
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
        state.getTransaction().confirmSnapshot();
        Transaction transaction = state.getTransaction().getTransaction();
        transaction.setBlockingAllowed(control.canBlock());
        Savepoint savepoint = transaction.createSavepoint();
        try {
            executePlan(catalogs.getAtSnapshot(transaction), transaction);
        } catch (Throwable failure) {
            transaction.rollbackTo(savepoint);
            throw failure;
        }
    }

    /** Undoes the effects of the last execution on the session and on the client's buffer. */
    void discardEffects() {
        client.discardResultSet();
        state.getUserVariables().undoAssignments();
        state.getVariables().setValue(SystemVariable.LAST_INSERT_ID, initialLastInsertId);
    }

    /** If the commit of {@code SET autocommit = 1} fails, the client's retry must again be a single transaction. */
    void restoreAutocommit() {
        state.getVariables().setValue(SystemVariable.AUTOCOMMIT, initialAutocommit);
    }

    /** Answers the client, and goes on to the next statement of its request. */
    void sendResult() {
        Plan plan = request.getPlan();
        boolean hasMoreResults = request.hasNextStatement() && !context.isDisconnectRequested();
        if (plan.syntax() instanceof ShowStatement.ShowWarnings) {
            state.swapDiagnostics();
        }
        state.setRowCount(plan.hasResultSet() ? -1 : updateResult.affectedRowCount());
        if (plan.hasResultSet()) {
            client.finishResultSet(hasMoreResults);
        } else {
            client.finishUpdate(updateResult, hasMoreResults);
        }
        if (context.isDisconnectRequested()) {
            client.disconnect();
        } else if (hasMoreResults) {
            CompletableFuture<?> writable =
                    client.isOutputFull() ? client.flushOutput() : CompletableFuture.completedFuture(true);
            writable.thenRun(
                    () -> client.getEventLoop().execute(() -> session.startStatement(request.createNextRequest())));
        }
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        if (client.isOutputFull()) {
            context.preventRepetition();
            control.awaitCompletion(client.flushOutput());
        }
        client.addRow(values);
    }

    @Override
    public void setUpdateResult(long affectedRowCount, long foundRowCount, long insertId, String information) {
        updateResult = new UpdateResult(
                affectedRowCount, foundRowCount, insertId != 0 ? insertId : context.getAssignedInsertId(), information);
    }

    private void executePlan(Catalog catalog, @Nullable Transaction transaction) {
        Plan plan = resolvePlan(catalog);
        state.getDiagnostics().clear();
        updateResult = UpdateResult.EMPTY;
        try {
            if (plan.hasResultSet()) {
                client.startResultSet(request.getResultDescription());
            }
            context.executePlan(plan, request.getParameters(), transaction, this);
        } catch (Throwable failure) {
            discardEffects();
            throw failure;
        }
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
