package io.blipdb.testkit.simulation.workload;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.testkit.simulation.cluster.NodeProcess;
import io.blipdb.testkit.simulation.cluster.SimulationContext;
import io.blipdb.testkit.simulation.invariant.FreshReads;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import io.blipdb.testkit.simulation.model.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Drives one attempt of a transaction through barriers, statements, restarts and commit, as a SQL session does. */
final class ClientTransaction {
    private static final int MAX_RETRY_COUNT = 5;

    private final SimulationContext context;
    private final NodeProcess process;
    private final Transaction transaction;
    private final Operation operation;
    private final List<Statement> statements;
    private final TransactionRecord record;
    private final int retryCount;

    /** The savepoint before each statement so far. */
    private final List<Savepoint> savepoints = new ArrayList<>();

    private long deliveredSeqnoAtStart;
    private boolean isSpeculative;

    ClientTransaction(
            SimulationContext context,
            NodeProcess process,
            Operation operation,
            List<Statement> statements,
            TransactionRecord record,
            int retryCount) {
        this.context = context;
        this.process = process;
        this.transaction = context.variant()
                .decorateTransaction(
                        process.getTransactionManager().begin(record.getIsolationLevel(), process.getClientThread()));
        this.operation = operation;
        this.statements = statements;
        this.record = record;
        this.retryCount = retryCount;
    }

    void start() {
        record.discardAttempt();
        transaction.getStatementControl().setUpdateLocksAllowed(true);
        transaction
                .getStatementControl()
                .updateLockPolicy(policy -> policy.withKind(
                                isAutocommit() ? StatementKind.AUTOCOMMIT : StatementKind.QUERY)
                        .withChaining(operation.kind() == Operation.Kind.CHAINED && retryCount < MAX_RETRY_COUNT - 1));
        isSpeculative = isAutocommit()
                && retryCount == 0
                && transaction.getStatementControl().tryBeginSpeculativeStatement();
        beginStatement();
    }

    private void beginStatement() {
        Statement statement = statements.get(savepoints.size());
        boolean takesSnapshot = savepoints.isEmpty() || record.getIsolationLevel() == IsolationLevel.READ_COMMITTED;
        savepoints.add(transaction.createSavepoint());
        deliveredSeqnoAtStart = context.invariants().oneOrder().getHighestSeqno();
        if (statement instanceof Statement.RollbackTo(int statementIndex)) {
            transaction.rollbackTo(savepoints.get(statementIndex));
            endStatement(statement, Statement.Result.NONE);
            return;
        }
        if (!isAutocommit()) {
            // The key of a marker is generated, so an insert of that alone claims nothing. Every second has a weak
            // lock.
            StatementKind appendKind = record.getId() % 2 == 0 ? StatementKind.APPEND : StatementKind.COUNTED_APPEND;
            StatementKind writeKind = operation.kind() == Operation.Kind.INSERT ? appendKind : StatementKind.WRITE;
            transaction
                    .getStatementControl()
                    .updateLockPolicy(policy ->
                            policy.withKind(statement instanceof Statement.Read ? StatementKind.QUERY : writeKind));
        }
        // Any first statement may skip the barrier, although only one that takes a lock gains by it.
        boolean skipsBarrier = isSpeculative
                || (!isAutocommit()
                        && record.getId() % 2 == 0
                        && transaction.getStatementControl().tryBeginLockingStatement());
        continueAfter(
                skipsBarrier
                        ? CompletableFuture.allOf()
                        : transaction.getStatementControl().beginStatement(),
                () -> executeStatement(statement, takesSnapshot));
    }

    private void executeStatement(Statement statement, boolean takesSnapshot) {
        Statement.Result result;
        try {
            result = new StatementExecutor(transaction).executeStatement(statement);
            if (isLastStatement() && (operation.kind() == Operation.Kind.INSERT || transaction.hasWrites())) {
                insertMarker();
            }
        } catch (RestartStatementException restart) {
            restartStatement(restart, statement, takesSnapshot);
            return;
        }
        CompletableFuture<?> confirmation = transaction.getStatementControl().acquireLocksAndValidate();
        continueAfter(confirmation.handle((_, _) -> true), () -> {
            try {
                BlockingTransactions.awaitCompletion(confirmation);
            } catch (RestartStatementException restart) {
                restartStatement(restart, statement, takesSnapshot);
                return;
            }
            if (isSpeculative && !transaction.hasWrites()) {
                isSpeculative = false;
                context.trace().getCounts().add("speculative statement without writes");
            }
            if (takesSnapshot && !isSpeculative) {
                checkFreshness();
            }
            endStatement(statement, result);
        });
    }

    private void restartStatement(RestartStatementException restart, Statement statement, boolean takesSnapshot) {
        transaction.rollbackTo(savepoints.getLast());
        continueAfter(restart.getReadyFuture(), () -> {
            transaction.getStatementControl().restartStatement();
            executeStatement(statement, takesSnapshot);
        });
    }

    private void insertMarker() {
        checkState(
                transaction.insert(EventSchema.encodeMarkerKey(record.getId()), new byte[operation.paddingBytes()]),
                "the marker of transaction %s exists",
                record.getId());
    }

    private void endStatement(Statement statement, Statement.Result result) {
        if (!isAutocommit()
                && statement instanceof Statement.Read read
                && (read.mode() == LockMode.SHARED || read.mode() == LockMode.EXCLUSIVE)) {
            long nowNanos = context.scheduler().getNowNanos();
            result.valuesById()
                    .keySet()
                    .forEach(id -> record.getRowLocks().add(new TransactionRecord.RowLock(id, read.mode(), nowNanos)));
        }
        record.addObservation(new TransactionRecord.Observation(statement, result, transaction.getSnapshotSeqno()));
        if (operation.kind() == Operation.Kind.CHAINED && transaction.hasWrites()) {
            record.markChained();
        }
        if (isLastStatement()) {
            continueAfterDelay(operation.commitDelayNanos(), this::commit);
        } else {
            boolean pauses = operation.kind() == Operation.Kind.MIXED;
            continueAfterDelay(pauses ? context.scheduler().drawNanos(0.1, 50) : 0, this::beginStatement);
        }
    }

    private void commit() {
        record.recordCommitStart(context.scheduler().getNowNanos());
        if (transaction.hasWrites()) {
            record.markWriter();
        }
        if (isSpeculative) {
            context.trace().getCounts().add("speculative commit");
        }
        continueAfter(transaction.commit(), () -> finishWith(TransactionRecord.Outcome.COMMITTED));
    }

    private void checkFreshness() {
        FreshReads.checkSnapshot(record.getNodeId(), transaction.getSnapshotSeqno(), deliveredSeqnoAtStart);
    }

    private boolean isAutocommit() {
        return operation.kind() == Operation.Kind.AUTOCOMMIT || operation.kind() == Operation.Kind.CHAINED;
    }

    private boolean isLastStatement() {
        return savepoints.size() == statements.size();
    }

    private void continueAfterDelay(long delayNanos, Runnable step) {
        record.recordPause(context.scheduler().getNowNanos() + delayNanos);
        context.scheduler().scheduleAfter(delayNanos, () -> continueAfter(CompletableFuture.allOf(), step));
    }

    /** Runs {@code step} as a task of its own, so that an unexpected exception ends the simulation. */
    private void continueAfter(CompletableFuture<?> future, Runnable step) {
        future.whenComplete((_, _) -> process.getClientThread().execute(() -> {
            try {
                BlockingTransactions.awaitCompletion(future);
                step.run();
            } catch (TransactionException failure) {
                handleFailure(failure.getReason());
            }
        }));
    }

    private void handleFailure(TransactionException.Reason reason) {
        if (reason == TransactionException.Reason.CONFLICT && isAutocommit() && retryCount < MAX_RETRY_COUNT) {
            transaction.close();
            context.trace().getCounts().add("autocommit retry");
            new ClientTransaction(context, process, operation, statements, record, retryCount + 1).start();
        } else {
            if (reason == TransactionException.Reason.LOCK_LOST) {
                context.trace().getCounts().add("lost lock");
            }
            boolean unknown = reason == TransactionException.Reason.OUTCOME_UNKNOWN;
            finishWith(unknown ? TransactionRecord.Outcome.UNKNOWN : TransactionRecord.Outcome.FAILED);
        }
    }

    private void finishWith(TransactionRecord.Outcome outcome) {
        record.recordOutcome(outcome, context.scheduler().getNowNanos());
        transaction.close();
    }
}
