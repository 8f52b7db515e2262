package io.blipdb.sql.session;

import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.LockPrefetch;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.state.SessionTransaction;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive statements of a transaction that the client has sent together, in one request or in pipelined ones. A dry run
 * predicts their locks, which one {@link LockPrefetch} takes. Each is then executed and answered as if it had come alone.
 */
final class StatementBatch {
    /** Their dry run takes about a millisecond of an event loop. */
    private static final int MAX_STATEMENT_COUNT = 64;

    private final Session session;
    private final StatementRequest firstStatement;
    private final List<QueuedRequest> queuedRequests;
    private final int transactionNumber;
    private @Nullable LockPrefetch prefetch;
    private int remainingStatementCount = 1;

    private StatementBatch(Session session, StatementRequest firstStatement, List<QueuedRequest> queuedRequests) {
        this.session = session;
        this.firstStatement = firstStatement;
        this.queuedRequests = queuedRequests;
        transactionNumber = session.getState().getTransaction().getNumber();
    }

    /** Returns null unless {@code statement}, which has begun, claims rows and has others behind it. Call it on the event loop. */
    static @Nullable StatementBatch findBatch(Session session, StatementRequest statement) {
        Client client = session.getClient();
        return (statement.hasNextStatement() || client.hasQueuedRequest())
                        && statement.getPlan().claimsRows()
                        && !statement.isReplay()
                        && statement.findCallStep() == null
                        && session.getState().getTemporaryTables().getSchema().equals(TemporarySchema.EMPTY)
                ? new StatementBatch(session, statement, client.listQueuedRequests(MAX_STATEMENT_COUNT - 1))
                : null;
    }

    /** Returns the wait for the locks, or null. On an event loop it may throw {@code WouldBlockException}. */
    @Nullable
    CompletableFuture<?> prefetchLocks(ExecutionControl control) {
        Transaction transaction = session.getState().getTransaction().getTransaction();
        LockPrefetch locks = transaction.getStatementControl().beginLockPrefetch();
        try (Transaction dryRun = locks.getDryRun()) {
            dryRun.getStatementControl().setBlockingAllowed(control.canBlock());
            remainingStatementCount = Math.max(1, addStatements(locks, dryRun, control));
        } finally {
            session.getState().getUserVariables().undoAssignments();
        }
        prefetch = locks;
        return locks.requestLocks();
    }

    /** Follows each statement, and returns whether the batch has ended. */
    boolean finishStatement(boolean cancelsRest) {
        SessionTransaction transaction = session.getState().getTransaction();
        if (transaction.getNumber() == transactionNumber && --remainingStatementCount > 0 && !cancelsRest) {
            return false;
        }
        if (prefetch != null) {
            prefetch.releaseUnusedLocks();
        }
        return true;
    }

    /** Returns the number of leading statements whose locks {@code locks} has accepted. */
    private int addStatements(LockPrefetch locks, Transaction dryRun, ExecutionControl control) {
        Catalog catalog = session.getEngine().getLocalCatalog().getAtSnapshot(dryRun);
        var context = new DryRunContext(session, control);
        Iterator<QueuedRequest> requests = queuedRequests.iterator();
        StatementRequest statement = firstStatement.createRepetition(0);
        int count = 0;
        while (statement != null
                && count < MAX_STATEMENT_COUNT
                && tryAddStatement(statement, catalog, context, dryRun, locks, control)) {
            count++;
            statement = statement.hasNextStatement()
                    ? statement.createNextRequest()
                    : requests.hasNext() ? requests.next().getFirstStatement() : null;
        }
        return count;
    }

    private boolean tryAddStatement(
            StatementRequest statement,
            Catalog catalog,
            DryRunContext context,
            Transaction dryRun,
            LockPrefetch locks,
            ExecutionControl control) {
        try {
            if (statement.isLarge()) {
                control.requireWorkerThread();
            }
            Plan plan = statement.resolvePlan(session, catalog, control.canBlock());
            if (!plan.claimsRows() || statement.isLarge()) {
                return plan.onlyAppendsRows();
            }
            dryRun.getStatementControl().setLockPolicy(LockPolicy.DEFAULT.withKind(plan.getStatementKind(false)));
            context.executePlan(plan, statement.getParameters(), dryRun, context);
            return locks.tryAddStatement();
        } catch (SqlException
                | TransactionException
                | RestartStatementException
                | StackOverflowError
                | DryRunContext.UnpredictableException _) {
            // The statement's own execution decides its outcome.
            return false;
        } finally {
            statement.releaseMemory();
        }
    }
}
