package io.blipdb.sql.executor.write.sequence;

import com.google.common.primitives.Longs;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CatalogKeys;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A counter in the replicated store. Each reservation is a transaction of its own, so that inserting transactions do
 * not conflict on the counter, and a range is durable before any of its values is used.
 */
public final class StoredCounter implements SequenceSource {
    private final TransactionManager manager;
    private final Executor reservationExecutor;
    private final byte[] counterKey;
    private final byte[] reservationsKey;
    private final byte[] highestValueKey;

    public StoredCounter(TransactionManager manager, int autoIncrementId, Executor reservationExecutor) {
        this.manager = manager;
        this.reservationExecutor = reservationExecutor;
        counterKey = CatalogKeys.encodeAutoIncrementKey(autoIncrementId);
        reservationsKey = CatalogKeys.encodeReservationsKey(autoIncrementId);
        highestValueKey = CatalogKeys.encodeHighestValueKey(autoIncrementId);
    }

    @Override
    public CompletableFuture<Reservations> reserveValues(Supplier<Reservations.Request> requestSupplier) {
        return CompletableFuture.supplyAsync(() -> commitReservation(requestSupplier), reservationExecutor);
    }

    @Override
    public Reservations readReservations(Transaction transaction) {
        return decodeReservations(transaction.getUncertified(reservationsKey));
    }

    @Override
    public long readHighestValue(Transaction transaction) {
        return transaction.getMaximum(highestValueKey);
    }

    @Override
    public void raiseHighestValue(Transaction transaction, long value) {
        transaction.raiseMaximum(highestValueKey, value);
    }

    private Reservations commitReservation(Supplier<Reservations.Request> requestSupplier) {
        try {
            return manager.executeBlocking(transaction -> applyRequest(transaction, requestSupplier));
        } catch (TransactionException failure) {
            // The outcome of the waiting statement is known, whatever became of the reservation.
            throw failure.getReason() == Reason.OUTCOME_UNKNOWN
                    ? new TransactionException(
                            Reason.NOT_PRIMARY,
                            "The node left the primary component while it reserved AUTO_INCREMENT values")
                    : failure;
        }
    }

    private Reservations applyRequest(Transaction transaction, Supplier<Reservations.Request> requestSupplier) {
        byte[] counter = transaction.get(counterKey, ColumnMask.ALL, LockMode.EXCLUSIVE);
        Reservations previous = decodeReservations(transaction.get(reservationsKey, ColumnMask.ALL, LockMode.PLAIN));
        Reservations next = previous.reserve(
                requestSupplier.get(),
                counter == null ? 1 : Longs.fromByteArray(counter),
                manager.getLocalMemberId(),
                manager::isMemberInView);
        if (next.version() != previous.version()) {
            transaction.put(reservationsKey, CatalogCodec.encodeRecord(next), ColumnMask.ALL);
        }
        if (next.end() != previous.end()) {
            transaction.put(counterKey, Longs.toByteArray(next.end()), ColumnMask.ALL);
        }
        return next;
    }

    private static Reservations decodeReservations(byte @Nullable [] stored) {
        return stored == null ? Reservations.EMPTY : CatalogCodec.decodeRecord(stored, Reservations.class);
    }
}
