package io.blipdb.replication.metrics;

import java.util.Locale;

/** A part of the wait of a read, a lock request or a commit. It is timed once for all requests that pass it together. */
public enum Stage {
    /** From the first request for a barrier until a round is free for it. */
    BARRIER_QUEUE,
    /** Until a quorum has replied to the round. */
    BARRIER_ROUND,
    /** Until the local commit position reaches the replies. */
    BARRIER_COMMIT,
    /** Until a snapshot with that position is published. */
    BARRIER_APPLY,
    /** From the broadcast of an entry of lock requests until its delivery at the origin. */
    LOCK_ORDER,
    /** The same for a writeset. */
    COMMIT_ORDER,
    /** From a delivery until its certification starts. */
    APPLY_QUEUE,
    /** The apply thread's work on one batch. */
    CERTIFICATION,
    /** From the end of a batch's certification until its snapshot is published. */
    STORE_WRITE,
    /** From the end of any of these waits until the event loop continues. */
    WAKE_UP;

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the name in the status of the number of times that the stage was timed. */
    public String getCountName() {
        return "stage_" + getName() + "_count";
    }

    /** Returns the name in the status of the sum of the stage's times. */
    public String getMicrosName() {
        return "stage_" + getName() + "_micros";
    }
}
