package io.blipdb.replication.lock;

import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.Writeset;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads the parts of the {@link LockTable} that the next commands or commits will use. Each loop follows one pointer of
 * every item, so that their cache misses overlap. Only the table's writer uses it.
 */
final class LockPrefetcher {
    /** The further locks of a large transaction would leave the cache before their use. */
    private static final int MAX_LOCKS_PER_TRANSACTION = 8;

    private final List<LockHolder> holders = new ArrayList<>();
    private final List<Lock> locks = new ArrayList<>();

    /** Java has no prefetch, and the compiler removes a load whose result is not stored. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    void prefetchCommits(LockTable table, List<Writeset> writesets) {
        for (int index = 0; index < writesets.size(); index++) {
            LockHolder holder = table.findHolder(writesets.get(index).transactionId());
            if (holder != null) {
                holders.add(holder);
            }
        }
        int sum = 0;
        for (int index = 0; index < holders.size(); index++) {
            sum += holders.get(index).grantedLocks.size();
        }
        for (int index = 0; index < holders.size(); index++) {
            LockHolder holder = holders.get(index);
            sum += table.findLatestAttempt(holder.identity) == null ? 0 : 1;
            int lockCount = Math.min(holder.grantedLocks.size(), MAX_LOCKS_PER_TRANSACTION);
            for (int lockIndex = 0; lockIndex < lockCount; lockIndex++) {
                locks.add(holder.grantedLocks.get(lockIndex));
            }
        }
        for (int index = 0; index < locks.size(); index++) {
            Lock lock = locks.get(index);
            sum += table.getQueues().prefetchBucket(lock.bucketIndex) + lock.access.key().length;
        }
        checksum = sum;
        holders.clear();
        locks.clear();
    }

    void prefetchRequests(LockTable table, List<LockCommand> commands) {
        int sum = 0;
        for (int index = 0; index < commands.size(); index++) {
            if (commands.get(index) instanceof LockCommand.Acquire request) {
                sum += table.findHolder(request.transactionId()) == null ? 0 : 1;
                sum += table.findLatestAttempt(request.identity()) == null ? 0 : 1;
                List<Access> keys = request.locks();
                for (int keyIndex = 0; keyIndex < Math.min(keys.size(), MAX_LOCKS_PER_TRANSACTION); keyIndex++) {
                    sum += table.getQueues().prefetchKey(keys.get(keyIndex).key());
                }
            }
        }
        checksum = sum;
    }
}
