package io.blipdb.replication;

import io.blipdb.storage.DiskSpace;

/** What the layers above replication must leave free on the data volume. */
public final class DiskBudget {
    private DiskBudget() {}

    /** Returns the margin that the store and the group's log have on a volume of {@code volumeBytes}. */
    public static long computeMarginBytes(long volumeBytes) {
        return DiskSpace.computeMarginBytes(volumeBytes);
    }
}
