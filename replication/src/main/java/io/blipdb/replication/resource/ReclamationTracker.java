package io.blipdb.replication.resource;

import io.blipdb.storage.DiskSpace;
import java.util.concurrent.TimeUnit;

/** Decides whether this node can expect to free disk space by itself, so that writes should wait instead of failing. */
final class ReclamationTracker {
    /** Sessions release their snapshots within this time. One that outlasts it belongs to background work, and stays. */
    private static final long SNAPSHOT_EXPIRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** Covers the time from the end of a snapshot to the start of its compaction, and from its end to the next measurement. */
    private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private long lastUpdateNanos;
    private long lastReclaimingNanos;

    /** For how long writes have waited since the last time at which no snapshot kept any data. */
    private long expiryNanos;

    ReclamationTracker(long nowNanos) {
        lastUpdateNanos = nowNanos;
        lastReclaimingNanos = nowNanos - HOLD_NANOS;
    }

    boolean detectReclamation(DiskSpace space, boolean isSpaceAwaited, long nowNanos) {
        if (!space.isRetainedBySnapshot()) {
            expiryNanos = 0;
        } else if (isSpaceAwaited) {
            expiryNanos += nowNanos - lastUpdateNanos;
        }
        lastUpdateNanos = nowNanos;
        if (space.isCompactable() || (space.isRetainedBySnapshot() && expiryNanos < SNAPSHOT_EXPIRY_TIMEOUT_NANOS)) {
            lastReclaimingNanos = nowNanos;
        }
        return nowNanos - lastReclaimingNanos < HOLD_NANOS;
    }
}
