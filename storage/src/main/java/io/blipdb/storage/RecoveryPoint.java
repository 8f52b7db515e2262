package io.blipdb.storage;

/** The position in the caller's log that a flush covers, and the caller's opaque state at that position. */
public record RecoveryPoint(long seqno, byte[] state) {
    /** The recovery point of a store that has never been flushed. */
    public static final RecoveryPoint EMPTY = new RecoveryPoint(0, new byte[0]);
}
