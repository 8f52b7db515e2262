package io.blipdb.sql.executor.write.sequence;

import com.google.common.primitives.UnsignedLongs;
import io.blipdb.replication.Transaction;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The counter of a temporary table. Its only sequence sees every value, so it needs no highest value. */
public final class MemoryCounter implements SequenceSource {
    private final long firstValue;
    private Reservations reservations = Reservations.EMPTY;

    public MemoryCounter(long firstValue) {
        this.firstValue = firstValue;
    }

    @Override
    public CompletableFuture<Reservations> reserveValues(Supplier<Reservations.Request> requestSupplier) {
        reservations = reservations.reserve(
                requestSupplier.get(), UnsignedLongs.max(firstValue, reservations.end()), 0, _ -> true);
        return CompletableFuture.completedFuture(reservations);
    }

    @Override
    public Reservations readReservations(Transaction transaction) {
        return reservations;
    }

    @Override
    public long readHighestValue(Transaction transaction) {
        return 0;
    }

    @Override
    public void raiseHighestValue(Transaction transaction, long value) {}
}
