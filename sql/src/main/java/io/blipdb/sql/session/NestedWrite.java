package io.blipdb.sql.session;

import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.LockedSourceException;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.PlanRequest;
import org.jspecify.annotations.Nullable;

/** Executes a write statement within another statement on the current worker, as CREATE TABLE ... SELECT needs. */
final class NestedWrite implements ResultSink {
    private final Session session;
    private final ExecutionControl control;
    private final @Nullable Object[] parameters;
    private long rowCount;

    NestedWrite(Session session, ExecutionControl control, @Nullable Object[] parameters) {
        this.parameters = parameters;
        this.session = session;
        this.control = control;
    }

    /** Returns the number of rows that {@code statement} affects in {@code newTable}, which no catalog has yet. */
    long fillTable(Transaction transaction, Table newTable, Statement statement) {
        Catalog catalog =
                session.getEngine().getLocalCatalog().getAtSnapshot(transaction).withTable(newTable);
        Plan plan = planStatement(catalog, statement);
        try {
            executePlan(plan, session.getState().getTemporaryTables().attachTo(transaction), this);
        } catch (RestartStatementException restart) {
            throw usesLockedTable(plan) ? new LockedSourceException() : restart;
        }
        return rowCount;
    }

    void executeIn(Transaction transaction, Statement statement, ResultSink sink) {
        Catalog catalog = session.getEngine().getLocalCatalog().getAtSnapshot(transaction);
        executePlan(planStatement(catalog, statement), transaction, sink);
    }

    private boolean usesLockedTable(Plan plan) {
        Catalog catalog = session.getEngine().getLocalCatalog().getLatest(true);
        return plan.tableUses().stream()
                .anyMatch(use -> session.getTableLocks().findExcludingLock(catalog, use) != null);
    }

    private Plan planStatement(Catalog catalog, Statement statement) {
        SqlEngine engine = session.getEngine();
        control.checkInterruption();
        PlanRequest request =
                new PlanRequest(catalog, session.getState(), session.getAccount(catalog), true, System.nanoTime());
        CallStep step = session.getState().findProgramScope() == null
                ? null
                : session.getRequest().findCallStep();
        if (step != null && !(step.syntax() instanceof SessionStatement.Execute)) {
            return engine.getPlanCache().createUncachedPlan(statement, step.getVariableTypes(), request);
        }
        return engine.getPlanCache().createUncachedPlan(statement, parameters, request);
    }

    private void executePlan(Plan plan, Transaction transaction, ResultSink sink) {
        session.getState().getUserVariables().undoAssignments();
        control.getNestedContext(session).executePlan(plan, parameters, transaction, sink);
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        throw new IllegalStateException("A write statement has no result set");
    }

    @Override
    public void setUpdateResult(long affectedRowCount, long foundRowCount, long insertId, String information) {
        rowCount = affectedRowCount;
    }
}
