package io.blipdb.replication.lock;

import io.blipdb.replication.certification.Writeset;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads the parts of the {@link LockTable} that the next commands or commits will use. Each loop follows one pointer of
 * every item, so that their cache misses overlap. Only the table's writer uses it.
 */
final class LockPrefetcher {
    /** The further locks of a large transaction would leave the cache before their use. */
    private static final int MAX_LOCKS_PER_TRANSACTION = 16;

    private final List<LockHolder> holders = new ArrayList<>();

    /** Java has no prefetch, and the compiler removes a load whose result is not stored. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    void prefetchCommits(LockRules table, List<Writeset> writesets) {
        for (int index = 0; index < writesets.size(); index++) {
            addHolder(table, writesets.get(index).transactionId());
        }
        long sum = prefetchHolders();
        KeyLocks keys = table.granted().getKeyLocks();
        for (int index = 0; index < holders.size(); index++) {
            LockHolder holder = holders.get(index);
            sum += table.holders().findLatestAttempt(holder.identity) == null ? 0 : 1;
            for (int lockIndex = Math.min(holder.getLockCount(), MAX_LOCKS_PER_TRANSACTION); lockIndex > 0; ) {
                sum += keys.prefetchBucket(holder.getKeyHash(--lockIndex));
            }
        }
        checksum = sum;
        holders.clear();
    }

    void prefetchRequests(LockRules table, List<LockCommand> commands) {
        long sum = 0;
        KeyLocks keys = table.granted().getKeyLocks();
        for (int index = 0; index < commands.size(); index++) {
            if (commands.get(index) instanceof LockCommand.Acquire request) {
                addHolder(table, request.transactionId());
                sum += table.holders().findLatestAttempt(request.identity()) == null ? 0 : 1;
                List<Lock> locks = request.locks();
                for (int lockIndex = Math.min(locks.size(), MAX_LOCKS_PER_TRANSACTION); lockIndex > 0; ) {
                    sum += keys.prefetchBucket(locks.get(--lockIndex).keyHash());
                }
            }
        }
        checksum = sum + prefetchHolders();
        holders.clear();
    }

    private void addHolder(LockRules table, long transactionId) {
        LockHolder holder = table.holders().findHolder(transactionId);
        if (holder != null) {
            holders.add(holder);
        }
    }

    private long prefetchHolders() {
        long sum = 0;
        for (int index = 0; index < holders.size(); index++) {
            LockHolder holder = holders.get(index);
            sum += holder.identity.ownerId() + (holder.hasLocks() ? holder.getKeyHash(0) : 0);
        }
        return sum;
    }
}
