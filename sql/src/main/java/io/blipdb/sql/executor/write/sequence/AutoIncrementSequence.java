package io.blipdb.sql.executor.write.sequence;

import io.blipdb.replication.RestartStatementException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One node's supply of AUTO_INCREMENT values for one table. Blocks double in size as they are used, and the next one is
 * reserved when half of the current one is left, so a busy table does not wait. Thread-safe.
 */
public final class AutoIncrementSequence {
    private static final long INITIAL_BLOCK_SIZE = 16;
    private static final long MAX_BLOCK_SIZE = 16_384;

    /** A block is lost when its node stops, so it may be at most this fraction of the column's range. */
    private static final long MIN_BLOCKS_PER_RANGE = 4096;

    private final BlockSource source;
    private ValueBlock current = ValueBlock.EMPTY;
    private @Nullable ValueBlock prefetched;
    private @Nullable CompletableFuture<?> reservation;
    private long nextBlockSize = INITIAL_BLOCK_SIZE;
    private long prefetchThreshold;

    /** The successor of the highest explicit value. It also applies to a block that is still being reserved. */
    private long minimum;

    public AutoIncrementSequence(BlockSource source) {
        this.source = source;
    }

    /**
     * Takes {@code valueCount} consecutive values, or fewer at the end of the unsigned range.
     *
     * @param maxValue the unsigned maximum of the column
     * @throws RestartStatementException if a block has to be reserved first
     */
    public synchronized ValueBlock allocateValues(long valueCount, long maxValue) {
        if (current.getSize() < valueCount) {
            switchToPrefetched();
        }
        if (current.getSize() < valueCount && !current.isLast()) {
            throw new RestartStatementException(reserveBlock(valueCount, maxValue));
        }
        ValueBlock values = ValueBlock.ofSize(current.start(), valueCount);
        current = current.skipTo(values.end());
        if (prefetched == null && current.getSize() < prefetchThreshold) {
            reserveBlock(valueCount, maxValue);
        }
        return values;
    }

    /** Takes back {@code values}, which no client has seen, unless later values have been allocated. */
    public synchronized void releaseValues(ValueBlock values) {
        if (values.end() == current.start()) {
            current = new ValueBlock(values.start(), current.end()).skipTo(minimum);
        }
    }

    /**
     * Ensures that this node, and every block reserved from now on, generates only values above {@code explicitValue}.
     *
     * @throws RestartStatementException if the cluster-wide counter has to be raised first
     */
    public synchronized void advancePast(long explicitValue, long maxValue) {
        long successor = ValueBlock.ofSize(explicitValue, 1).end();
        if (Long.compareUnsigned(successor, minimum) > 0) {
            minimum = successor;
        }
        if (Long.compareUnsigned(minimum, current.end()) > 0) {
            discardBlock();
            switchToPrefetched();
        }
        current = current.skipTo(minimum);
        if (Long.compareUnsigned(successor, current.end()) > 0) {
            throw new RestartStatementException(reserveBlock(1, maxValue));
        }
    }

    /**
     * Gives up the rest of the current block because of explicit values. Blocks start small again, or a workload that
     * mixes explicit and generated values would soon exhaust the column's range.
     */
    public synchronized void discardBlock() {
        if (current.getSize() != 0) {
            nextBlockSize = INITIAL_BLOCK_SIZE;
        }
        current = current.skipTo(current.end());
    }

    private void switchToPrefetched() {
        if (prefetched != null) {
            current = prefetched.skipTo(minimum);
            prefetched = null;
        }
    }

    private CompletableFuture<?> reserveBlock(long valueCount, long maxValue) {
        if (reservation == null || reservation.isDone()) {
            long blockSize = Math.min(nextBlockSize, Long.divideUnsigned(maxValue, MIN_BLOCKS_PER_RANGE));
            nextBlockSize = Math.min(2 * Math.max(nextBlockSize, valueCount), MAX_BLOCK_SIZE);
            prefetchThreshold = blockSize / 2;
            reservation = source.reserveBlock(minimum, Math.max(blockSize, valueCount))
                    .thenAccept(this::addBlock);
        }
        return reservation;
    }

    private synchronized void addBlock(ValueBlock block) {
        if (block.start() == current.end()) {
            current = new ValueBlock(current.start(), block.end()).skipTo(minimum);
        } else {
            prefetched = block;
        }
    }
}
