package io.blipdb.testkit.differential;

import com.google.common.reflect.Reflection;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.StatementControl;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.testkit.differential.FallbackSchedule.Interruption;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decorates the layers below the SQL engine, so that they cause the {@link Interruption}s of {@code schedule}. */
record InterruptingLayers(FallbackSchedule schedule) {
    Store decorateStore(Store store) {
        return Reflection.newProxy(Store.class, (_, method, arguments) -> {
            Object result = invokeMethod(store, method, arguments);
            return result instanceof StoreSnapshot snapshot ? new UncachedSnapshot(snapshot, schedule) : result;
        });
    }

    TransactionManager decorateManager(TransactionManager manager) {
        return Reflection.newProxy(
                TransactionManager.class,
                (_, method, arguments) -> decorateResult(invokeMethod(manager, method, arguments)));
    }

    private @Nullable Object decorateResult(@Nullable Object result) {
        return result instanceof Transaction transaction
                ? Reflection.newProxy(Transaction.class, new TransactionHandler(transaction, this))
                : result;
    }

    static @Nullable Object invokeMethod(Object target, Method method, Object @Nullable [] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException failure) {
            throw failure.getCause();
        }
    }

    private record UncachedSnapshot(StoreSnapshot snapshot, FallbackSchedule schedule) implements StoreSnapshot {
        @Override
        public byte @Nullable [] get(byte[] key, boolean cacheOnly) {
            injectCacheMiss(cacheOnly);
            return snapshot.get(key, cacheOnly);
        }

        @Override
        public StoreCursor scan(byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
            StoreCursor cursor = snapshot.scan(from, to, reverse, cacheOnly);
            return !cacheOnly
                    ? cursor
                    : Reflection.newProxy(StoreCursor.class, (_, method, arguments) -> {
                        injectCacheMiss(method.getName().matches("next|getValue"));
                        return invokeMethod(cursor, method, arguments);
                    });
        }

        @Override
        public void close() {
            snapshot.close();
        }

        private void injectCacheMiss(boolean canMiss) {
            if (canMiss && schedule.isForced(Interruption.CACHE_MISS)) {
                throw new CacheMissException();
            }
        }
    }

    /** Interrupts only the transactions that set the lock policy of their statements. */
    private static final class TransactionHandler implements InvocationHandler {
        private final Transaction transaction;
        private final InterruptingLayers layers;
        private boolean isRepeatable;
        private boolean keepsLocks;

        TransactionHandler(Transaction transaction, InterruptingLayers layers) {
            this.transaction = transaction;
            this.layers = layers;
        }

        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            FallbackSchedule schedule = layers.schedule();
            switch (method.getName()) {
                case "getStatementControl" -> {
                    return Reflection.newProxy(StatementControl.class, this);
                }
                case "setLockPolicy" -> {
                    StatementKind kind = ((LockPolicy) arguments[0]).kind();
                    schedule.beginStatement(kind == StatementKind.QUERY || kind == StatementKind.CONTENDED_QUERY);
                    isRepeatable = true;
                }
                case "beginQueryAfter" -> schedule.beginStatement(false);
                case "setKeepsLocksAfterFailedCommit" -> keepsLocks = (Boolean) arguments[0];
                case "disableStatementRestart" -> isRepeatable = false;
                case "get", "lockRow" -> {
                    if (isRepeatable
                            && Arrays.asList(arguments).contains(LockMode.EXCLUSIVE)
                            && schedule.isForced(Interruption.LOCK_RESTART)) {
                        throw createRestart();
                    }
                }
                case "acquireLocksAndValidate" -> {
                    if (isRepeatable && schedule.isForced(Interruption.CONFIRMATION_RESTART)) {
                        return CompletableFuture.failedFuture(createRestart());
                    }
                }
                case "commit" -> {
                    if (isRepeatable && transaction.hasWrites() && schedule.isConflictForced()) {
                        CompletableFuture<?> release =
                                keepsLocks ? CompletableFuture.completedFuture(true) : transaction.rollback();
                        return release.thenRun(() -> {
                            throw new TransactionException(TransactionException.Reason.CONFLICT, "Forced conflict");
                        });
                    }
                }
                case "tryBeginSpeculativeStatement", "tryBeginLockingStatement" -> {
                    if (schedule.isForced(Interruption.READ_BARRIER)) {
                        return false;
                    }
                }
                case "certifyReadsIfHot" -> {
                    if (schedule.isForced(Interruption.HOT_COUNTER)) {
                        return true;
                    }
                }
                default -> {}
            }
            Object target = proxy instanceof StatementControl ? transaction.getStatementControl() : transaction;
            return layers.decorateResult(invokeMethod(target, method, arguments));
        }

        private static RestartStatementException createRestart() {
            return new RestartStatementException(CompletableFuture.completedFuture(true));
        }
    }
}
