package io.blipdb.sql.executor.write.sequence;

import io.blipdb.replication.Transaction;
import java.util.concurrent.CompletableFuture;

/** The state of one table's AUTO_INCREMENT counter that all its sequences share. */
public interface SequenceSource {
    /** Applies {@code request} to the latest record. The result is durable when the future completes. */
    CompletableFuture<Reservations> reserveValues(Reservations.Request request);

    /** Returns the record at the snapshot of {@code transaction}, without certifying the read. */
    Reservations readReservations(Transaction transaction);

    /** Returns at least the highest value that {@code transaction} or a commit in its snapshot has stored, or 0. */
    long readHighestValue(Transaction transaction);

    /** Makes the commit of {@code transaction} raise the highest value to at least {@code value}. */
    void raiseHighestValue(Transaction transaction, long value);
}
