package io.blipdb.replication.resource;

import io.blipdb.replication.HeapBudget;
import io.blipdb.replication.TransactionException;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction may write so that every member can store and apply it.
 *
 * @param disk the member whose free disk space binds, and the space that new data may take there
 * @param heap the member with the smallest heap, and that heap
 * @param memberCount that of the members, and of the replicas in the view
 * @param refusal the error message for all writes of rows, if they must stop whatever their size
 */
public record WriteLimits(
        Limit disk, Limit heap, int memberCount, @Nullable String refusal) {
    /** A writeset is on the disk in the log and in the store. */
    private static final int DISK_COPY_COUNT = 2;

    /** What the store's write buffer needs for a key, beyond the bytes that the key has in a writeset. */
    private static final int HEAP_BYTES_PER_ACCESS = 64;

    /** A writeset is on the heap as fragments, as one payload and in the store's write buffer. */
    private static final int HEAP_COPY_COUNT = 3;

    /** {@code memberDescription} completes the phrase "the disk of" or "the heap of" in an error message. */
    public record Limit(String memberDescription, long sizeBytes) {}

    /** Fails a transaction that adds data, and has written {@code encodedBytes} so far, unless the disks have room. */
    public void checkDiskSpace(long encodedBytes) {
        if (refusal != null) {
            throw new TransactionException(TransactionException.Reason.DISK_FULL, refusal);
        }
        if (DISK_COPY_COUNT * encodedBytes >= disk.sizeBytes()) {
            throw new TransactionException(
                    TransactionException.Reason.DISK_FULL,
                    "The table is full: the disk of %s has %d MiB left for new data. Delete data or add disk space"
                            .formatted(disk.memberDescription(), disk.sizeBytes() >> 20));
        }
    }

    /** Returns whether a writeset must be the only one of its size in flight, because every member holds its fragments. */
    public boolean needsTurn(long encodedBytes) {
        return memberCount > 1 && encodedBytes > getConcurrentBytes() / memberCount;
    }

    /** Fails a transaction that the member with the smallest heap could not apply. */
    public void checkWritesetSize(long encodedBytes, long accessCount) {
        long maxBytes = (getHeapShareBytes() - getConcurrentBytes()) / HEAP_COPY_COUNT;
        if (encodedBytes + accessCount * HEAP_BYTES_PER_ACCESS / HEAP_COPY_COUNT > maxBytes) {
            throw new TransactionException(
                    TransactionException.Reason.TOO_LARGE,
                    "The transaction writes more than %d MiB, the limit with the %d MiB heap of %s"
                            .formatted(maxBytes >> 20, heap.sizeBytes() >> 20, heap.memberDescription()));
        }
    }

    /** Returns the heap for one writeset of each origin that needs no turn. */
    private long getConcurrentBytes() {
        return getHeapShareBytes() / 8;
    }

    private long getHeapShareBytes() {
        return new HeapBudget(heap.sizeBytes()).getWritesetBytes();
    }
}
