package io.blipdb.sql.ddl.edit;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.SetMultimap;
import io.blipdb.replication.TransactionManager;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The pause after a failed attempt to lock a table, during which no writer waits. It lasts until the transactions that held
 * locks at the failure have ended, so an idle transaction costs the others one attempt.
 */
public final class RowLockWait {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A random number of further polls keeps the attempts from meeting periodic transactions in the same phase. */
    private static final int MAX_EXTRA_POLL_COUNT = 10;

    private final TransactionManager manager;
    private final Set<Integer> keyspaceIds;
    private final Set<Long> initialHolderIds;
    private int remainingPollCount = ThreadLocalRandom.current().nextInt(MAX_EXTRA_POLL_COUNT);

    public RowLockWait(TransactionManager manager, LockedRowsException failure) {
        this.manager = manager;
        this.keyspaceIds = failure.getKeyspaceIds();
        this.initialHolderIds = listHolderIds();
    }

    /** Returns whether the next attempt is due. The caller sleeps for {@link #POLL_INTERVAL} between calls. */
    public boolean pollEnd() {
        Set<Long> holderIds = listHolderIds();
        // The lock table of a node without a quorum never changes, and only an attempt reports that.
        return holderIds.isEmpty()
                || !manager.isPrimary()
                || (Collections.disjoint(holderIds, initialHolderIds) && --remainingPollCount < 0);
    }

    private Set<Long> listHolderIds() {
        SetMultimap<Integer, Long> holderIds = manager.getLockHolderIdsByKeyspace();
        return keyspaceIds.stream().flatMap(id -> holderIds.get(id).stream()).collect(toSet());
    }
}
