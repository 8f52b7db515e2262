package io.blipdb.group.format;

/** What is known about the disk that holds a voter's promises and acknowledgements. */
public enum DiskState {
    /** It has forgotten nothing. */
    CONFIRMED,
    /** It may have been rolled back. */
    UNCONFIRMED,
    /** The member runs with another incarnation, so the voter's disk is known to have failed. */
    REPLACED
}
