package io.blipdb.replication.resource;

import io.blipdb.replication.HeapBudget;
import io.blipdb.replication.TransactionException;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction may write so that every member can store and apply it.
 *
 * @param disk the member whose free disk space binds, and the space that new data may take there
 * @param deletions the same for the space that deletions may take
 * @param heap the member with the smallest heap, and that heap
 * @param memberCount that of the members, and of the replicas in the view
 * @param refusal the error message for all writes of rows, if they must stop whatever their size
 */
public record WriteLimits(
        Limit disk,
        Limit deletions,
        Limit heap,
        int memberCount,
        @Nullable String refusal) {
    /** A writeset is on the disk in the log and in the store. */
    static final int DISK_COPY_COUNT = 2;

    /** A deleted key is on the disk in the log, in the store, and in the output of a compaction. */
    static final int DELETION_COPY_COUNT = 3;

    /** A commit that exceeds the headroom may take the space for deletions divided by this. */
    private static final int OVERCOMMIT_DIVISOR = 8;

    /** What the store's write buffer needs for a key, beyond the bytes that the key has in a writeset. */
    private static final int HEAP_BYTES_PER_ACCESS = 64;

    /** A writeset is on the heap as fragments, as one payload and in the store's write buffer. */
    private static final int HEAP_COPY_COUNT = 3;

    /**
     * One member's limit.
     *
     * @param memberDescription completes the phrase "the disk of" or "the heap of" in an error message
     * @param isReclaiming whether the member expects to free more space by itself
     */
    public record Limit(String memberDescription, long sizeBytes, boolean isReclaiming) {
        public Limit(String memberDescription, long sizeBytes) {
            this(memberDescription, sizeBytes, false);
        }
    }

    /** Returns whether the disks have room for a transaction that adds data and has written {@code encodedBytes}. */
    public boolean hasDiskSpace(long encodedBytes) {
        return DISK_COPY_COUNT * encodedBytes < disk.sizeBytes();
    }

    /** Fails a transaction that adds data, and has written {@code encodedBytes} so far, unless it fits or may wait for space. */
    public void checkDiskSpace(long encodedBytes) {
        if (refusal != null) {
            throw new TransactionException(TransactionException.Reason.DISK_FULL, refusal);
        }
        if (!hasDiskSpace(encodedBytes) && !disk.isReclaiming()) {
            throw createDiskFullError(disk);
        }
    }

    /** Like {@link #checkDiskSpace}, for a commit. It does not wait, so a small one may take space that is yet to be freed. */
    public void checkCommitSpace(long encodedBytes) {
        checkDiskSpace(encodedBytes);
        if (!hasDiskSpace(encodedBytes) && encodedBytes > deletions.sizeBytes() / OVERCOMMIT_DIVISOR) {
            throw createDiskFullError(disk);
        }
    }

    static TransactionException createDiskFullError(Limit limit) {
        return new TransactionException(
                TransactionException.Reason.DISK_FULL,
                "The table is full: the disk of %s has %d MiB left for new data. Delete data or add disk space"
                        .formatted(limit.memberDescription(), limit.sizeBytes() >> 20));
    }

    static TransactionException createDeletionError(Limit limit) {
        return new TransactionException(
                TransactionException.Reason.DISK_FULL,
                ("The table is full: the disk of %s has %d MiB left to record deletions. Delete fewer rows at once,"
                                + " drop or truncate a table, or add disk space")
                        .formatted(limit.memberDescription(), limit.sizeBytes() >> 20));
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
