package io.blipdb.binlog.source;

import io.blipdb.replication.MemoryPool;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.io.IOException;
import java.io.InterruptedIOException;

/** Charges the transactions of one connection to the node's client memory, until they are applied. Thread-safe. */
final class ReaderMemory {
    /** The other half is for the writes that apply the rows. */
    private static final MemoryPool POOL = new MemoryPool(MemoryPool.TOTAL_LIMIT_BYTES / 2);

    private long currentBytes;
    private long finishedBytes;
    private boolean isClosed;

    /**
     * Adds {@code sizeBytes} to the transaction that is being read, and waits while finished ones need the space.
     *
     * @throws SqlException if that transaction can never fit
     * @throws IOException if it may fit later
     */
    synchronized void reserveBytes(long sizeBytes) throws IOException {
        if (currentBytes + sizeBytes > POOL.getLimitBytes()) {
            throw SqlException.withMessage(
                    ErrorCode.TRANS_CACHE_FULL,
                    "The decoded transaction exceeds the limit of %d bytes; increase the heap size"
                            .formatted(POOL.getLimitBytes()));
        }
        while (!isClosed && !POOL.tryResize(getUsedBytes(), getUsedBytes() + sizeBytes)) {
            if (finishedBytes == 0) {
                throw new IOException("Clients hold the memory that the next transaction needs");
            }
            try {
                wait();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
        if (isClosed) {
            throw new IOException("The connection was closed");
        }
        currentBytes += sizeBytes;
    }

    /** Returns the size of the transaction that was being read, which stays charged until {@link #releaseBytes}. */
    synchronized long finishTransaction() {
        long sizeBytes = currentBytes;
        finishedBytes += sizeBytes;
        currentBytes = 0;
        return sizeBytes;
    }

    synchronized void releaseBytes(long sizeBytes) {
        if (!isClosed) {
            POOL.resize(getUsedBytes(), getUsedBytes() - sizeBytes);
            finishedBytes -= sizeBytes;
            notifyAll();
        }
    }

    synchronized void close() {
        releaseBytes(getUsedBytes());
        isClosed = true;
    }

    private long getUsedBytes() {
        return currentBytes + finishedBytes;
    }
}
