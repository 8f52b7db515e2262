package io.blipdb.replication.lock;

import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;

/**
 * Names one attempt of a transaction that can move between nodes. An {@code ownerId} of 0 means that it cannot.
 *
 * @param channelId with {@code streamId}, the stream whose fence ends the attempt's requests, or 0. The table ignores both.
 */
record OwnerIdentity(long ownerId, int attempt, long channelId, int streamId) {
    static final OwnerIdentity NONE = new OwnerIdentity(0, 0);

    /** Of a transaction that ends with its only statement. No client sees its locks, so other nodes may revoke them. */
    static final OwnerIdentity SINGLE_STATEMENT = new OwnerIdentity(0, 1);

    /** Of a single statement that is the victim of any deadlock. */
    static final OwnerIdentity YIELDING_STATEMENT = new OwnerIdentity(0, 2);

    /** Of a single statement that has lost a deadlock. From version 6 on, it waits for its row locks together. */
    static final OwnerIdentity REPEATED_STATEMENT = new OwnerIdentity(0, 3);

    OwnerIdentity(long ownerId, int attempt) {
        this(ownerId, attempt, 0, 0);
    }

    OwnerIdentity withStream(long newChannelId, int newStreamId) {
        return new OwnerIdentity(ownerId, attempt, newChannelId, newStreamId);
    }

    boolean hasStream() {
        return channelId != 0;
    }

    boolean isSingleStatement() {
        return ownerId == SINGLE_STATEMENT.ownerId && attempt >= SINGLE_STATEMENT.attempt;
    }

    boolean isYielding() {
        return ownerId == YIELDING_STATEMENT.ownerId && attempt == YIELDING_STATEMENT.attempt;
    }

    boolean isRepeated() {
        return ownerId == REPEATED_STATEMENT.ownerId && attempt == REPEATED_STATEMENT.attempt;
    }

    boolean isMovable() {
        return ownerId != 0;
    }

    boolean precedes(OwnerIdentity other) {
        return ownerId == other.ownerId && attempt < other.attempt;
    }

    void writeTo(BinaryWriter writer) {
        writer.writeLong(ownerId).writeVarint(attempt);
    }

    static OwnerIdentity readFrom(BinaryReader reader) {
        return new OwnerIdentity(reader.readLong(), reader.readVarintAsInt());
    }
}
