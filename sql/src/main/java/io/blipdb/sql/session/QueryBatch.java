package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.StatementControl;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.audit.AuditedUsers;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.parser.StatementShape;
import io.blipdb.sql.session.digest.StatementDigest;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.TemplatePlan;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.session.variable.SystemVariable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Executes the autocommit queries of many sessions on one snapshot, which follows their shared read barrier. A query needs no
 * transaction, no {@link StatementPipeline} and only an {@link IdleSession}. Anything unusual leaves it to its session, without
 * an effect. Only one event loop uses it. See {@code journal/query-batches.md}.
 */
public final class QueryBatch implements AutoCloseable {
    private record Execution(
            BatchedQuery query, IdleSession session, Plan plan, StatementDigest digest, BatchedQueryContext context) {}

    private final SqlEngine engine;
    private final Transaction transaction;

    /** Null if the batch can execute no query. */
    private final @Nullable Catalog catalog;

    private final AuditedUsers auditedUsers;
    private final List<Execution> executions = new ArrayList<>();

    /** {@code barrier} has completed, or the batch executes no query. */
    public QueryBatch(SqlEngine engine, Executor eventLoop, CompletableFuture<@Nullable Void> barrier) {
        this.engine = engine;
        transaction = engine.getTransactionManager().begin(IsolationLevel.READ_COMMITTED, eventLoop);
        StatementControl control = transaction.getStatementControl();
        control.declareSingleQuery();
        control.setBlockingAllowed(false);
        Catalog loaded = engine.getLocalCatalog().findLastLoaded();
        boolean isUsable = control.beginQueryAfter(barrier).state() == Future.State.SUCCESS
                && loaded != null
                && isSnapshotCatalog(loaded)
                && !loaded.hasTableLocks();
        catalog = isUsable ? loaded : null;
        auditedUsers =
                (AuditedUsers) requireNonNull(engine.getGlobalVariables().getValue(SystemVariable.BLIPDB_AUDIT_USERS));
    }

    /**
     * Adds the rows of {@code query}, whose barrier is that of this batch, to {@code output}. After false, the caller discards
     * the output and calls {@link Session#executeQuery}.
     */
    public boolean tryExecuteQuery(BatchedQuery query, IdleSession session, RowOutput output) {
        Account account = catalog == null ? null : session.findAccount(catalog);
        return catalog != null
                && account != null
                && !auditedUsers.containsUser(account.name().user())
                && tryExecuteQuery(query, session, account, catalog, output);
    }

    /** It records all statistics, because each atomic instruction and clock reading waits for the CPU's pending cache misses. */
    @Override
    public void close() {
        transaction.close();
        if (executions.isEmpty()) {
            return;
        }
        engine.getCounter(StatusCounter.STATEMENTS).add(executions.size());
        engine.getCounter(StatusCounter.BATCHED_QUERIES).add(executions.size());
        long endNanos = System.nanoTime();
        for (Execution execution : executions) {
            recordStatistics(execution, endNanos);
        }
    }

    private boolean isSnapshotCatalog(Catalog candidate) {
        try {
            return candidate.getVersion() == transaction.getCatalogVersion();
        } catch (TransactionException _) {
            // The node has stopped, which each session reports.
            return false;
        }
    }

    private boolean tryExecuteQuery(
            BatchedQuery query, IdleSession session, Account account, Catalog snapshotCatalog, RowOutput output) {
        PlanningSettings settings = session.getPlanningSettings();
        StatementShape shape = engine.getPlanCache().getShapes().findShape(query.getText(), settings.parserOptions());
        Plan plan =
                shape == null ? null : TemplatePlan.findPlan(shape, settings, snapshotCatalog, query.getArrivalNanos());
        StatementDigest digest = plan == null ? null : plan.workHistory().findDigest();
        if (shape == null
                || plan == null
                || digest == null
                || !isEligible(plan)
                || query.getText()
                        .needsTranscoding(session.getStatementSettings().clientCharacterSet(), settings.collation())) {
            return false;
        }
        var control = new ExecutionControl(engine.getWorkers());
        var context = new BatchedQueryContext(session, control, engine.getForcedFallbacks(), output);
        try {
            PlanPrivileges.checkInCatalog(plan, account, snapshotCatalog);
            control.startPhase(false);
            control.admitExecution(plan.workHistory(), true);
            output.startResultSet(plan.description());
            context.executePlan(plan, shape.getParameterValues(), transaction);
        } catch (WouldBlockException _) {
            query.setBlockedControl(control);
            return false;
        } catch (RuntimeException | StackOverflowError | AssertionError _) {
            // The session's own execution reports an error. The other executions of this plan would probably be
            // discarded too.
            plan.workHistory().recordSessionUse();
            return false;
        }
        control.recordCompletion();
        session.recordQuery(context.getFoundRowCount());
        executions.add(new Execution(query, session, plan, digest, context));
        return true;
    }

    private static boolean isEligible(Plan plan) {
        return plan.isSnapshotQuery()
                && plan.hasResultSet()
                && plan.ignoredHints().isEmpty()
                && plan.workHistory().predictsShortExecution()
                && !plan.workHistory().predictsSlowExecution()
                && !plan.workHistory().usesSession();
    }

    private static void recordStatistics(Execution execution, long endNanos) {
        BatchedQuery query = execution.query();
        IdleSession session = execution.session();
        long elapsedNanos = endNanos - query.getArrivalNanos();
        execution.digest().recordExecution(query.getArrivalNanos(), endNanos);
        execution
                .digest()
                .recordResult(
                        0,
                        execution.context().getSentRowCount(),
                        execution.context().getExaminedRowCount(),
                        0);
        session.getSession().setIdleSinceNanos(endNanos);
        if (SlowQueryLog.isSlow(session.getStatementSettings(), elapsedNanos)) {
            SlowQueryLog.recordStatement(session.getSession(), query.getText(), 0, execution.plan(), elapsedNanos);
        }
    }
}
