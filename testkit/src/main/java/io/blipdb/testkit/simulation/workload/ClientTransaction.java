package io.blipdb.testkit.simulation.workload;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.testkit.simulation.cluster.NodeProcess;
import io.blipdb.testkit.simulation.cluster.SimulationContext;
import io.blipdb.testkit.simulation.invariant.FreshReads;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Drives one transaction through barrier, statement, restarts and commit, as a SQL session does. */
final class ClientTransaction {
    private final SimulationContext context;
    private final Executor clientThread;
    private final Transaction transaction;
    private final Operation operation;
    private final TransactionRecord record;
    private Map<Integer, Long> reads = Map.of();

    ClientTransaction(SimulationContext context, NodeProcess process, Operation operation, TransactionRecord record) {
        this.context = context;
        this.clientThread = process.getClientThread();
        this.transaction = context.variant()
                .decorateTransaction(process.getTransactionManager().begin(IsolationLevel.SERIALIZABLE, clientThread));
        this.operation = operation;
        this.record = record;
    }

    void start() {
        transaction.setUpdateLocksAllowed(true);
        long deliveredSeqno = context.invariants().oneOrder().getHighestSeqno();
        continueAfter(transaction.beginStatement(), () -> {
            FreshReads.checkSnapshot(record.getNodeId(), transaction.getSnapshotSeqno(), deliveredSeqno);
            executeOperation();
        });
    }

    /** Every second writer reads in a statement of its own, which a later snapshot advance has to validate. */
    private void executeOperation() {
        Runnable read = () -> reads = operation.readRegisters(transaction);
        Runnable write = () -> record.recordEffects(operation.writeRegisters(transaction, record.getId(), reads));
        if (record.getId() % 2 == 0 && operation.writesReadRegister()) {
            executeStatement(
                    read,
                    () -> continueAfter(
                            transaction.beginStatement(), () -> executeStatement(write, this::scheduleCommit)));
        } else {
            executeStatement(() -> List.of(read, write).forEach(Runnable::run), this::scheduleCommit);
        }
    }

    private void executeStatement(Runnable statement, Runnable nextStep) {
        Savepoint savepoint = transaction.createSavepoint();
        try {
            statement.run();
        } catch (RestartStatementException restart) {
            transaction.rollbackTo(savepoint);
            continueAfter(restart.getReadyFuture(), () -> {
                transaction.restartStatement();
                executeStatement(statement, nextStep);
            });
            return;
        }
        nextStep.run();
    }

    private void scheduleCommit() {
        context.scheduler().scheduleAfter(operation.commitDelayNanos(), () -> clientThread.execute(this::commit));
    }

    private void commit() {
        continueAfter(transaction.commit(), () -> finishWith(TransactionRecord.Outcome.COMMITTED));
    }

    /** Runs {@code step} as a task of its own, so that an unexpected exception ends the simulation. */
    private void continueAfter(CompletableFuture<?> future, Runnable step) {
        future.whenComplete((_, _) -> clientThread.execute(() -> {
            try {
                BlockingTransactions.awaitCompletion(future);
                step.run();
            } catch (TransactionException failure) {
                boolean unknown = failure.getReason() == TransactionException.Reason.OUTCOME_UNKNOWN;
                finishWith(unknown ? TransactionRecord.Outcome.UNKNOWN : TransactionRecord.Outcome.FAILED);
            }
        }));
    }

    private void finishWith(TransactionRecord.Outcome outcome) {
        record.recordOutcome(outcome, context.scheduler().getNowNanos());
        transaction.close();
    }
}
