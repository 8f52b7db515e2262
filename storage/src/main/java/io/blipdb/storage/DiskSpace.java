package io.blipdb.storage;

/**
 * One measurement of the volume that holds a store.
 *
 * @param freeBytes includes the unfinished output of compactions, which replaces their input
 * @param compactionBytes the temporary space that the pending compactions can need
 * @param recoveryPointBytes what each flush writes besides its data; it grows with the length of recently written keys
 * @param unflushedBytes what the flushes of the write buffers will write
 * @param unreclaimedBytes the growth of the store on a full volume, since its deleted data was last freed
 * @param isCompactable whether compaction is freeing space, or would start to for a write that waits
 * @param isRetainedBySnapshot whether an open snapshot keeps data that has since been deleted or overwritten
 */
public record DiskSpace(
        long volumeBytes,
        long storeBytes,
        long freeBytes,
        long compactionBytes,
        long recoveryPointBytes,
        long unflushedBytes,
        long unreclaimedBytes,
        boolean isCompactable,
        boolean isRetainedBySnapshot,
        State state) {
    public enum State {
        AMPLE,
        /** The operator is warned, and deleted data is freed at once. */
        LOW,
        /** Writes that add data must be refused. */
        FULL
    }

    /** The space of a store that has no volume. */
    public static final DiskSpace UNLIMITED = new DiskSpace(1L << 60, 0, 1L << 60, 0, State.AMPLE);

    private static final long MIN_MARGIN_BYTES = 32L << 20;
    private static final long MAX_MARGIN_BYTES = 3L << 30;

    /** The active write buffer and two sealed ones. */
    private static final int PENDING_FLUSH_COUNT = 3;

    public DiskSpace(long volumeBytes, long storeBytes, long freeBytes, long compactionBytes, State state) {
        this(volumeBytes, storeBytes, freeBytes, compactionBytes, 0, 0, 0, false, false, state);
    }

    /** Returns the space for what is accepted but not yet in the store: write buffers, their log, and deletions. */
    public long getMarginBytes() {
        return computeMarginBytes(volumeBytes);
    }

    public static long computeMarginBytes(long volumeBytes) {
        return Math.clamp(volumeBytes / 16, MIN_MARGIN_BYTES, MAX_MARGIN_BYTES);
    }

    /** Returns the space that new data may take. It is negative once the reserve is in use. */
    public long getHeadroomBytes() {
        return freeBytes - compactionBytes - getMarginBytes() - PENDING_FLUSH_COUNT * recoveryPointBytes;
    }

    /**
     * Returns the space that further deletions may take. A deletion makes the store grow until it is compacted, and that
     * compaction needs twice the growth. The reserve is no limit here, since other files may have taken most of it.
     */
    public long getDeletionBytes() {
        // freeBytes omits a deleted ballast file whose blocks the file system reserves for root.
        long availableBytes = Math.max(freeBytes - recoveryPointBytes, BallastFile.computeSizeBytes(volumeBytes) / 4);
        return Math.max(0, availableBytes - 2 * (unflushedBytes + unreclaimedBytes));
    }

    public DiskSpace addUnflushedBytes(long sizeBytes) {
        return new DiskSpace(
                volumeBytes,
                storeBytes,
                freeBytes,
                compactionBytes,
                recoveryPointBytes,
                unflushedBytes + sizeBytes,
                unreclaimedBytes,
                isCompactable,
                isRetainedBySnapshot,
                state);
    }

    public boolean isLow() {
        return state != State.AMPLE;
    }

    public boolean isFull() {
        return state == State.FULL;
    }

    /** Returns this measurement with the state that follows its own. Headroom varies with the compaction backlog. */
    public DiskSpace withNextState() {
        State nextState = State.AMPLE;
        if (getHeadroomBytes() < (isFull() ? getMarginBytes() / 4 : 0)) {
            nextState = State.FULL;
        } else if (getHeadroomBytes() < volumeBytes / (isLow() ? 4 : 10)) {
            nextState = State.LOW;
        }
        return new DiskSpace(
                volumeBytes,
                storeBytes,
                freeBytes,
                compactionBytes,
                recoveryPointBytes,
                unflushedBytes,
                unreclaimedBytes,
                isCompactable,
                isRetainedBySnapshot,
                nextState);
    }
}
