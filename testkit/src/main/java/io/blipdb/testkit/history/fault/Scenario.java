package io.blipdb.testkit.history.fault;

/** The faults of a history check. None exceeds what the guarantees assume: a majority always keeps its disks. */
public enum Scenario {
    /** Any fault of the matrix, for up to 8 s. */
    BLIP,
    /** Each new sequencer is paused or cut off for a fraction of a second. */
    REPEATED_HANDOVERS,
    /** A different random set of one-way links is cut every fraction of a second. */
    RANDOM_CUTS,
    /** Any fault of the matrix, for about the eviction timeout or longer. */
    LONG_FAULT,
    /** A minority is isolated beyond the eviction timeout. */
    LONG_PARTITION,
    /** An isolated minority misses more than log_retention. Sometimes a node is killed during its recovery. */
    FULL_COPY,
    /** Any number of nodes get SIGKILL. */
    KILL,
    KILL_ALL,
    /** A minority gets SIGTERM. */
    GRACEFUL_RESTART,
    /** Any number of nodes are killed during random cuts, when their logs differ. */
    KILL_DURING_CUTS,
    /** A minority is killed while its commits wait for the stalled disks of all other nodes. */
    KILL_DURING_DISK_STALL,
    /** All nodes lose their unsynced writes, and a bare quorum has to resume before the others start. */
    POWER_LOSS,
    /** A minority restarts with empty data directories. */
    WIPED_DISK,
    /** A minority restarts from earlier copies of its files. */
    RESTORED_DISK,
    /** A minority restarts from earlier images of its volumes, so the files keep their identity. */
    ROLLED_BACK_DISK,
    /** A bare quorum commits, all nodes are killed, one of that quorum is wiped, and the rest of it starts last. */
    WIPED_QUORUM_MEMBER,
    /** All nodes lose their unsynced writes and their witnesses, and as few as can prove every commit have to resume. */
    REBOOT_ALL,
    /** Like {@link #WIPED_QUORUM_MEMBER}, but that member reboots from an earlier image of its volume. */
    ROLLED_BACK_QUORUM_MEMBER,
    /** Any number of replicas and standbys are paused, starved, stalled or isolated for up to 8 s. */
    REPLICA_BLIP,
    /** Any number of them are isolated beyond the eviction timeout, and sometimes miss more than log_retention. */
    REPLICA_EVICTION,
    /** Any number of them get SIGKILL, and restart with their data, an empty directory or an earlier image of their volumes. */
    REPLICA_RESTART;

    /** Returns whether the cluster needs a replica or standby for it. */
    public boolean needsLearner() {
        return this == REPLICA_BLIP || this == REPLICA_EVICTION || this == REPLICA_RESTART;
    }

    /** Returns whether clients may notice nothing but latency. */
    public boolean isBlip() {
        return this == BLIP || this == REPEATED_HANDOVERS || this == RANDOM_CUTS || this == REPLICA_BLIP;
    }
}
