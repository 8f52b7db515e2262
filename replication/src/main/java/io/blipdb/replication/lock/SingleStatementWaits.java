package io.blipdb.replication.lock;

import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.Waiter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The moved autocommit statements that wait for their first attempt to lose its locks. That attempt has no identity, so
 * they wait for every single statement, also of this member, to which the session may have returned. The monitor of the
 * {@link LockManager} guards it.
 */
final class SingleStatementWaits {
    /** Suffices for a revocation. A holder that outlasts it is a long statement of a healthy member. */
    private static final long TIMEOUT_NANOS = 6 * HolderMonitor.TIMEOUT_NANOS;

    private record Wait(List<Long> transactionIds, long deadlineNanos, Waiter waiter) {}

    private final LockTableReader table;
    private final List<Wait> waits = new ArrayList<>();

    SingleStatementWaits(LockTableReader table) {
        this.table = table;
    }

    /** Returns null if no single statement has locks. */
    @Nullable
    CompletableFuture<@Nullable Void> addWait(LockOwner owner, long nowNanos) {
        List<Long> transactionIds = table.readTable(current -> current.getHolders().stream()
                .filter(holder -> holder.identity.isSingleStatement())
                .map(holder -> holder.transactionId)
                .toList());
        if (transactionIds.isEmpty()) {
            return null;
        }
        waits.add(new Wait(transactionIds, nowNanos + TIMEOUT_NANOS, new Waiter(owner.executor)));
        return waits.getLast().waiter().future();
    }

    boolean hasWaits() {
        return !waits.isEmpty();
    }

    void completeEndedWaits(long nowNanos, CompletionBatch completions) {
        List<Wait> endedWaits = waits.stream()
                .filter(wait -> nowNanos - wait.deadlineNanos() >= 0
                        || wait.transactionIds().stream().noneMatch(id -> table.hasHolder(id, _ -> true)))
                .toList();
        waits.removeAll(endedWaits);
        endedWaits.forEach(wait -> completions.addCompletion(wait.waiter(), null));
    }
}
