package io.blipdb.replication.transaction;

import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.resource.DeletionAdmission;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The wait of one statement, in all its executions, for the disk space to record the rows that it deletes. */
final class DeletionWait {
    /** A snapshot retains what others delete after it, so a waiting statement restarts on a later one if it can. */
    private static final long RESTART_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final DeletionAdmission admission;
    private final TransactionSettings settings;
    private final long initialBytes;
    private long waitedNanos;

    /** {@code initialBytes} is the size of the transaction's writes before the statement's first deletion. */
    DeletionWait(DeletionAdmission admission, TransactionSettings settings, long initialBytes) {
        this.admission = admission;
        this.settings = settings;
        this.initialBytes = initialBytes;
    }

    /** The result fails with a restart, or with DISK_FULL after the lock wait timeout. */
    CompletableFuture<@Nullable Void> awaitSpace(long transactionBytes, boolean isRestartable) {
        if (transactionBytes <= initialBytes) {
            return ReplicatedTransaction.COMPLETED;
        }
        long remainingNanos = settings.getLockWaitTimeoutNanos() - waitedNanos;
        boolean restarts = isRestartable
                && settings.getPolicy().kind() == StatementKind.AUTOCOMMIT
                && remainingNanos > RESTART_INTERVAL_NANOS;
        long timeoutNanos = restarts ? RESTART_INTERVAL_NANOS : remainingNanos;
        return admission
                .reserveSpace(transactionBytes, transactionBytes - initialBytes, timeoutNanos)
                .thenCompose(isReserved -> {
                    if (isReserved) {
                        return ReplicatedTransaction.COMPLETED;
                    }
                    waitedNanos += timeoutNanos;
                    throw restarts
                            ? new RestartStatementException(ReplicatedTransaction.COMPLETED)
                            : admission.createDiskFullError();
                });
    }
}
