package io.blipdb.group.log;

/**
 * The result of opening a log.
 *
 * @param metadata the last durable value of {@link Log#writeMetadata}; empty if there is none or it is unreadable
 * @param detail the reason for {@code verdict}, for the operator
 */
public record LogRecovery(Verdict verdict, byte[] metadata, String detail) {
    /**
     * Whether the log still holds everything that was synced. A verdict other than {@link #INTACT} is repeated at
     * every start until a {@link Log#writeMetadata} is durable, so a second crash cannot hide it.
     */
    public enum Verdict {
        /** Everything that was synced is present. An unsynced tail may have been dropped. */
        INTACT,
        /** No metadata was ever written. */
        EMPTY,
        /** Synced data is lost. The remaining entries are a valid prefix, possibly empty. */
        DAMAGED,
        /** The files are valid but are copies, so they may be older than what this member acknowledged. */
        RESTORED_COPY
    }
}
