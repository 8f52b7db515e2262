package io.blipdb.sql.executor.write.sequence;

import io.blipdb.replication.Transaction;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The state of one table's AUTO_INCREMENT counter that all its sequences share. */
public interface SequenceSource {
    /**
     * Applies a request to the latest record. The result is durable when the future completes.
     *
     * @param requestSupplier called after the wait for the counter's lock, and possibly also before it
     */
    CompletableFuture<Reservations> reserveValues(Supplier<Reservations.Request> requestSupplier);

    /** Returns the record at the snapshot of {@code transaction}, without certifying the read. */
    Reservations readReservations(Transaction transaction);

    /** Returns at least the highest value that {@code transaction} or a commit in its snapshot has stored, or 0. */
    long readHighestValue(Transaction transaction);

    /** Makes the commit of {@code transaction} raise the highest value to at least {@code value}. */
    void raiseHighestValue(Transaction transaction, long value);
}
