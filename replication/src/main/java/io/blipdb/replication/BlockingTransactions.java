package io.blipdb.replication;

import io.blipdb.replication.TransactionException.Reason;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Drives the asynchronous steps of a {@link Transaction} from a thread that may block. */
public final class BlockingTransactions {
    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final int INTERRUPT_CHECK_INTERVAL_MILLIS = 20;

    private BlockingTransactions() {}

    /** Executes {@code body} as one statement of {@code transaction}, restarting it as often as required. */
    public static <T extends @Nullable Object> T executeStatement(
            Transaction transaction, Function<Transaction, T> body) {
        return executeStatement(transaction, BlockingTransactions::awaitCompletion, body);
    }

    /** {@code waiter} replaces {@link #awaitCompletion}. If it throws, the caller must close {@code transaction}. */
    public static <T extends @Nullable Object> T executeStatement(
            Transaction transaction, Consumer<CompletableFuture<?>> waiter, Function<Transaction, T> body) {
        waiter.accept(transaction.getStatementControl().beginStatement());
        Savepoint savepoint = transaction.createSavepoint();
        while (true) {
            try {
                T result = body.apply(transaction);
                waiter.accept(transaction.getStatementControl().acquireLocksAndValidate());
                return result;
            } catch (RestartStatementException restart) {
                transaction.rollbackTo(savepoint);
                waiter.accept(restart.getReadyFuture());
                transaction.getStatementControl().restartStatement();
            }
        }
    }

    /** Waits for {@code future}, and throws the cause of its failure without a wrapper. */
    public static void awaitCompletion(CompletableFuture<?> future) {
        try {
            future.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }

    /** Like {@link #awaitCompletion}, but runs {@code interruptCheck}, which may throw, during and after the wait. */
    public static void awaitInterruptibly(CompletableFuture<?> future, Runnable interruptCheck) {
        while (!future.isDone()) {
            interruptCheck.run();
            awaitCompletion(CompletableFuture.anyOf(
                    future,
                    new CompletableFuture<Boolean>()
                            .completeOnTimeout(true, INTERRUPT_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)));
        }
        awaitCompletion(future);
        interruptCheck.run();
    }

    /** Executes {@code body} as a transaction of one statement, and repeats it after a conflict. */
    public static <T extends @Nullable Object> T executeTransaction(
            TransactionManager manager, IsolationLevel isolationLevel, Function<Transaction, T> body) {
        return executeStatements(manager, isolationLevel, transaction -> executeStatement(transaction, body));
    }

    /** Like {@link #executeTransaction}, for a {@code body} that calls {@link #executeStatement} itself. */
    public static <T extends @Nullable Object> T executeStatements(
            TransactionManager manager, IsolationLevel isolationLevel, Function<Transaction, T> body) {
        Transaction transaction = manager.begin(isolationLevel, Runnable::run);
        transaction.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.AUTOCOMMIT));
        try {
            for (int attemptCount = 1; ; attemptCount++) {
                try {
                    T result = body.apply(transaction);
                    transaction.setKeepsLocksAfterFailedCommit(true);
                    awaitCompletion(transaction.commit());
                    return result;
                } catch (TransactionException failure) {
                    if (failure.getReason() == Reason.CONFLICT && attemptCount < MAX_ATTEMPT_COUNT) {
                        transaction = transaction.beginRetry();
                    } else if (failure.getReason() == Reason.DEADLOCK && attemptCount < MAX_ATTEMPT_COUNT) {
                        transaction.close();
                        transaction = manager.begin(isolationLevel, Runnable::run);
                        transaction
                                .getStatementControl()
                                .updateLockPolicy(policy -> policy.withKind(StatementKind.AUTOCOMMIT));
                    } else {
                        throw failure;
                    }
                }
            }
        } finally {
            transaction.close();
        }
    }
}
