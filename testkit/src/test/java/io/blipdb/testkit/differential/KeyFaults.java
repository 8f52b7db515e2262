package io.blipdb.testkit.differential;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import com.google.common.reflect.Reflection;
import io.blipdb.replication.StatementControl;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes the statements that use one key fail, in the phase in which the real error would occur. Thread-safe. */
final class KeyFaults {
    enum Phase {
        EXECUTION,
        /** The request for the locks of all statements that were executed together. */
        LOCKING,
        COMMIT
    }

    enum Fault {
        LOCK_WAIT_TIMEOUT(1205, Phase.LOCKING, Reason.LOCK_WAIT_TIMEOUT),
        DEADLOCK(1213, Phase.LOCKING, Reason.DEADLOCK),
        NOWAIT(3572, Phase.LOCKING, Reason.LOCK_NOT_AVAILABLE),
        DISK_FULL(1114, Phase.EXECUTION, Reason.DISK_FULL),
        OUT_OF_MEMORY(1038, Phase.EXECUTION, () -> SqlException.withMessage(ErrorCode.OUT_OF_SORTMEMORY, "Forced")),
        NEWER_TABLE(1412, Phase.EXECUTION, () -> new SqlException(ErrorCode.TABLE_DEF_CHANGED)),
        FENCE(1317, Phase.LOCKING, Reason.FENCED),
        CACHE_MISS(0, Phase.EXECUTION, WouldBlockException::new),
        STATEMENT_CONFLICT(0, Phase.LOCKING, Reason.CONFLICT),
        COMMIT_CONFLICT(0, Phase.COMMIT, Reason.CONFLICT);

        /** 0 for a fault that must have no visible effect. */
        final int errorNumber;

        private final Phase phase;

        @SuppressWarnings("ImmutableEnumChecker")
        private final Supplier<RuntimeException> failureFactory;

        Fault(int errorNumber, Phase phase, Reason reason) {
            this(errorNumber, phase, () -> new TransactionException(reason, "Forced"));
        }

        Fault(int errorNumber, Phase phase, Supplier<RuntimeException> failureFactory) {
            this.errorNumber = errorNumber;
            this.phase = phase;
            this.failureFactory = failureFactory;
        }
    }

    /** A conflict recurs, so that it also meets the stepwise repetition and the replay that it causes. */
    private static final int MAX_CONFLICT_COUNT = 3;

    private @Nullable Fault fault;
    private byte[] keyPart = {};
    private int failureCount;

    /** From now on, {@code newFault} affects the keys that contain {@code key}. */
    synchronized void startFault(Fault newFault, String key) {
        fault = newFault;
        keyPart = key.getBytes(US_ASCII);
        failureCount = 0;
    }

    /** Returns how often the fault has occurred. */
    synchronized int endFault() {
        fault = null;
        return failureCount;
    }

    TransactionManager decorateManager(TransactionManager manager) {
        return Reflection.newProxy(
                TransactionManager.class,
                (_, method, arguments) -> decorateResult(InterruptingLayers.invokeMethod(manager, method, arguments)));
    }

    private @Nullable Object decorateResult(@Nullable Object result) {
        return result instanceof Transaction transaction
                ? Reflection.newProxy(Transaction.class, new TransactionHandler(transaction))
                : result;
    }

    private synchronized boolean isAffected(Object @Nullable [] arguments) {
        return fault != null
                && arguments != null
                && arguments[0] instanceof byte[] key
                && Bytes.indexOf(key, keyPart) >= 0;
    }

    private synchronized @Nullable RuntimeException takeFailure(Phase phase, boolean canBlock) {
        if (fault == null
                || fault.phase != phase
                || (fault == Fault.CACHE_MISS
                        ? canBlock
                        : fault.errorNumber == 0 && failureCount == MAX_CONFLICT_COUNT)) {
            return null;
        }
        failureCount++;
        return fault.failureFactory.get();
    }

    private final class TransactionHandler implements InvocationHandler {
        private final Transaction transaction;
        private boolean canBlock;
        private boolean isStatementAffected;
        private boolean isTransactionAffected;

        TransactionHandler(Transaction transaction) {
            this.transaction = transaction;
        }

        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            RuntimeException failure = null;
            switch (method.getName()) {
                case "getStatementControl" -> {
                    return Reflection.newProxy(StatementControl.class, this);
                }
                case "setBlockingAllowed" -> canBlock = (Boolean) arguments[0];
                case "setLockPolicy", "restartStatement" -> isStatementAffected = false;
                case "acquireLocksAndValidate" ->
                    failure = isStatementAffected ? takeFailure(Phase.LOCKING, canBlock) : null;
                case "commit" ->
                    failure = isTransactionAffected && transaction.hasWrites()
                            ? takeFailure(Phase.COMMIT, canBlock)
                            : null;
                default -> recordAccess(arguments);
            }
            Object target = proxy instanceof StatementControl ? transaction.getStatementControl() : transaction;
            return failure != null
                    ? CompletableFuture.failedFuture(failure)
                    : decorateResult(InterruptingLayers.invokeMethod(target, method, arguments));
        }

        private void recordAccess(Object[] arguments) {
            if (isAffected(arguments)) {
                isStatementAffected = true;
                isTransactionAffected = true;
                RuntimeException failure = takeFailure(Phase.EXECUTION, canBlock);
                if (failure != null) {
                    throw failure;
                }
            }
        }
    }
}
