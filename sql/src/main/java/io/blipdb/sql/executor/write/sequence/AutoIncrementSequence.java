package io.blipdb.sql.executor.write.sequence;

import com.google.common.primitives.UnsignedLongs;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One node's supply of AUTO_INCREMENT values for one table. It takes them from its share of the {@link Reservations},
 * above the highest value in the statement's snapshot, so ids follow real time without a message to another node. More
 * values are reserved before the share runs out. A statement waits only if the node has no share, or if it needs more
 * consecutive values than a chunk has. All values are unsigned. Thread-safe.
 */
public final class AutoIncrementSequence {
    private static final SecureRandom TOKEN_GENERATOR = new SecureRandom();
    private static final double MEAN_SMOOTHING_FACTOR = 1.0 / 16;

    /** A statement that moves past another node skips up to a chunk for each owner, so a rare size widens no chunk. */
    private static final double MAX_CHUNK_TO_MEAN_RATIO = 4;

    private final SequenceSource source;
    private final long token = TOKEN_GENERATOR.nextLong();
    private final Set<ValueClaim> waitingClaims = new LinkedHashSet<>();
    private Reservations reservations = Reservations.EMPTY;
    private CompletableFuture<?> pendingReservation = CompletableFuture.allOf();

    /** The successor of the highest value that this node has generated or seen. */
    private long minimum = 1;

    private double meanValueCount = 1;

    /** The largest usual value count since the last reservation. */
    private long chunkSize = 1;

    public AutoIncrementSequence(SequenceSource source) {
        this.source = source;
    }

    /**
     * Returns the values of {@code claim}, or none at the end of the unsigned range.
     *
     * @param maxValue the maximum of the column
     * @throws RestartStatementException if values have to be reserved first
     */
    public ValueBlock allocateValues(ValueClaim claim, Transaction transaction, long maxValue) {
        ValueBlock values = findValues(claim, source.readHighestValue(transaction), maxValue);
        return values != null ? values : findOrAwaitValues(claim, source.readReservations(transaction), maxValue);
    }

    /**
     * Ensures that this node generates only values above {@code explicitValue}, and that the counter is above it.
     *
     * @throws RestartStatementException if the counter has to be raised first
     */
    public synchronized void advancePast(long explicitValue, long maxValue) {
        long successor = ValueBlock.ofSize(explicitValue, 1).end();
        minimum = UnsignedLongs.max(minimum, successor);
        if (UnsignedLongs.compare(successor, reservations.end()) > 0) {
            throw new RestartStatementException(reserveValues(maxValue));
        }
    }

    /** Makes every node generate values above {@code value} once {@code transaction} has committed. */
    public void recordStoredValue(Transaction transaction, long value) {
        source.raiseHighestValue(transaction, value);
    }

    /** Gives up the reserved values, because one of {@code claim} is in use as an explicit value. */
    public synchronized void discardValues(ValueClaim claim) {
        claim.values = null;
        minimum = UnsignedLongs.max(minimum, reservations.end());
    }

    private synchronized @Nullable ValueBlock findValues(ValueClaim claim, long highestValue, long maxValue) {
        minimum = UnsignedLongs.max(minimum, ValueBlock.ofSize(highestValue, 1).end());
        if (claim.values != null
                && claim.isDelivered
                && UnsignedLongs.compare(claim.values.start(), highestValue) <= 0) {
            // The repeated execution has seen a later commit.
            claim.values = null;
        }
        if (claim.values == null && !waitingClaims.contains(claim)) {
            recordValueCount(claim.valueCount);
            serveClaim(claim);
        }
        return deliverValues(claim, maxValue);
    }

    private synchronized ValueBlock findOrAwaitValues(ValueClaim claim, Reservations stored, long maxValue) {
        if (claim.values == null && !waitingClaims.contains(claim) && !serveClaim(claim)) {
            waitingClaims.add(claim);
        }
        adoptReservations(stored);
        ValueBlock values = deliverValues(claim, maxValue);
        if (values == null) {
            throw new RestartStatementException(reserveValues(maxValue));
        }
        return values;
    }

    private @Nullable ValueBlock deliverValues(ValueClaim claim, long maxValue) {
        claim.isDelivered = claim.values != null;
        if (claim.isDelivered && reservations.needsRefresh(token, minimum)) {
            reserveValues(maxValue);
        }
        return claim.values;
    }

    private boolean serveClaim(ValueClaim claim) {
        ValueBlock values = reservations.findValues(token, minimum, claim.valueCount);
        if (values != null) {
            minimum = values.end();
        }
        claim.values = values == null && reservations.end() == UnsignedLongs.MAX_VALUE ? ValueBlock.EMPTY : values;
        claim.isDelivered = false;
        return claim.values != null;
    }

    private void recordValueCount(long valueCount) {
        double usualLimit = MAX_CHUNK_TO_MEAN_RATIO * meanValueCount;
        // One huge statement must not make the following large ones look usual.
        meanValueCount += (Math.min((double) valueCount, 2 * usualLimit) - meanValueCount) * MEAN_SMOOTHING_FACTOR;
        if (valueCount <= usualLimit) {
            chunkSize = Math.max(chunkSize, valueCount);
        }
    }

    private CompletableFuture<?> reserveValues(long maxValue) {
        if (pendingReservation.isDone()) {
            long requestedChunkSize = chunkSize;
            chunkSize = Math.round(meanValueCount);
            Reservations known = reservations;
            pendingReservation = source.reserveValues(() -> createRequest(requestedChunkSize, maxValue))
                    .thenApply(result -> requireSuccessor(result, known))
                    .whenComplete((result, _) -> endReservation(result));
        }
        return pendingReservation;
    }

    /**
     * DDL deletes the record of a counter that it replaces, after which the versions start again. Only a transaction with an
     * earlier definition of the table still uses that counter, and it cannot commit.
     */
    private static Reservations requireSuccessor(Reservations result, Reservations known) {
        if (result.version() <= known.version() && !result.equals(known)) {
            throw new TransactionException(
                    TransactionException.Reason.CONFLICT,
                    "The AUTO_INCREMENT counter of the table was replaced after the transaction's snapshot");
        }
        return result;
    }

    /** Includes the statements that arrived while the reservation waited for the lock, or they would queue again. */
    private synchronized Reservations.Request createRequest(long requestedChunkSize, long maxValue) {
        long valueCount =
                waitingClaims.stream().mapToLong(claim -> claim.valueCount).sum();
        return new Reservations.Request(token, minimum, waitingClaims.size(), valueCount, requestedChunkSize, maxValue);
    }

    /** A null {@code result} is a failure, which the waiting statements receive. */
    private synchronized void endReservation(@Nullable Reservations result) {
        if (result == null) {
            waitingClaims.clear();
        } else {
            adoptReservations(result);
        }
    }

    /** Waiting claims are served at once, or later statements would take the values that were reserved for them. */
    private void adoptReservations(Reservations other) {
        if (other.version() > reservations.version()) {
            reservations = other;
            waitingClaims.removeIf(this::serveClaim);
        }
    }
}
