package io.blipdb.sql.ddl.online;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.ddl.edit.LockedRowsException;
import io.blipdb.sql.ddl.edit.RowLockWait;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Spaces one runner's attempts to publish a change while other sessions hold locks, and ends them at its lock wait timeout. */
final class PublicationWait {
    /** A third of the time after which {@link SchemaChangeRecovery} would add the attempts of the other nodes. */
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

    private final CatalogTransactions transactions;
    private final Stopwatch sinceFirstAttempt;
    private final Stopwatch sinceHeartbeat = Stopwatch.createStarted();
    private @Nullable RowLockWait rowLockWait;
    private boolean hasFailedAttempt;

    PublicationWait(CatalogTransactions transactions) {
        this.transactions = transactions;
        sinceFirstAttempt = Stopwatch.createUnstarted(transactions.manager().getLockWaitTicker());
    }

    /**
     * Returns whether the runner may attempt the publication now. After a failed attempt it sleeps briefly, and runs
     * {@code heartbeat} from time to time. Throws error 1205 after the timeout.
     */
    boolean pollAttempt(Runnable heartbeat) {
        if (!sinceFirstAttempt.isRunning()) {
            sinceFirstAttempt.start();
        }
        if (!hasFailedAttempt) {
            return true;
        }
        if (sinceFirstAttempt.elapsed().compareTo(transactions.lockWaitTimeout()) >= 0) {
            throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
        }
        Uninterruptibles.sleepUninterruptibly(RowLockWait.POLL_INTERVAL);
        if (rowLockWait == null || rowLockWait.pollEnd()) {
            return true;
        }
        if (sinceHeartbeat.elapsed().compareTo(HEARTBEAT_INTERVAL) >= 0) {
            heartbeat.run();
            sinceHeartbeat.reset().start();
        }
        return false;
    }

    /** {@code lockedRows} is null if the attempt has failed because of a table lock. */
    void recordFailure(@Nullable LockedRowsException lockedRows) {
        hasFailedAttempt = true;
        rowLockWait = lockedRows == null ? null : new RowLockWait(transactions.manager(), lockedRows);
    }
}
