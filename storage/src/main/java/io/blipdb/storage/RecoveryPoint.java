package io.blipdb.storage;

/**
 * The position in the caller's log that a flush covers, and the caller's opaque state at that position.
 *
 * @param isIncremental whether the store may write only the changed parts of {@code state}, in a format that release
 *     0.2.0 cannot read
 */
public record RecoveryPoint(long seqno, byte[] state, boolean isIncremental) {
    /** The recovery point of a store that has never been flushed. */
    public static final RecoveryPoint EMPTY = new RecoveryPoint(0, new byte[0]);

    public RecoveryPoint(long seqno, byte[] state) {
        this(seqno, state, false);
    }
}
