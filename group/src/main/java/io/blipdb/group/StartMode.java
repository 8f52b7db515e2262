package io.blipdb.group;

/** The authority that a member starts with. */
public enum StartMode {
    /** With an empty disk, the member waits for a running cluster. */
    JOIN,

    /** If the disks of all members are empty, the member may found the cluster. Valid once in a cluster's life. */
    FOUND,

    /**
     * The local data becomes the origin of a cluster of the listed members with a new cluster id; the others must start
     * empty. For one start only, after the permanent loss of a quorum or to restore a backup. Commits that this member
     * does not hold are lost.
     */
    FORCE_NEW_CLUSTER
}
