package io.blipdb.sql.executor.write.sequence;

import com.google.common.primitives.Longs;
import com.google.common.primitives.UnsignedLongs;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.TransactionManager;
import java.util.concurrent.CompletableFuture;

/**
 * A counter in the replicated store. Each reservation is a transaction of its own, so that inserting transactions do
 * not conflict on the counter, and a block is durable before any of its values is used.
 */
public record StoredCounter(TransactionManager transactionManager, byte[] key) implements BlockSource {
    @Override
    public CompletableFuture<ValueBlock> reserveBlock(long minimum, long valueCount) {
        return CompletableFuture.supplyAsync(() -> commitReservation(minimum, valueCount), Thread::startVirtualThread);
    }

    private ValueBlock commitReservation(long minimum, long valueCount) {
        try {
            return transactionManager.executeBlocking(transaction -> {
                byte[] stored = transaction.get(key, ColumnMask.ALL, LockMode.EXCLUSIVE);
                ValueBlock block = ValueBlock.ofSize(
                        UnsignedLongs.max(minimum, stored == null ? 1 : Longs.fromByteArray(stored)), valueCount);
                transaction.put(key, Longs.toByteArray(block.end()), ColumnMask.ALL);
                return block;
            });
        } catch (TransactionException failure) {
            // The outcome of the waiting statement is known, whatever became of the reservation.
            throw failure.getReason() == Reason.OUTCOME_UNKNOWN
                    ? new TransactionException(
                            Reason.NOT_PRIMARY,
                            "The node left the primary component while it reserved AUTO_INCREMENT values")
                    : failure;
        }
    }
}
