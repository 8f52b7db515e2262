package io.blipdb.replication.lock;

import io.blipdb.group.VersionRange;

/** The cluster version by which a {@link LockTable} decides. Each rule that a version has changed tests it. */
final class RuleVersion {
    private int clusterVersion = VersionRange.CURRENT_VERSION;

    void setClusterVersion(int clusterVersion) {
        this.clusterVersion = clusterVersion;
    }

    boolean isAtLeast(int version) {
        return clusterVersion >= version;
    }
}
