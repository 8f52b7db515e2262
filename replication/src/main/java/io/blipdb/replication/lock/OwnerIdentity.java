package io.blipdb.replication.lock;

import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;

/** Names one attempt of a transaction that can move between nodes. An {@code ownerId} of 0 means that it cannot. */
record OwnerIdentity(long ownerId, int attempt) {
    static final OwnerIdentity NONE = new OwnerIdentity(0, 0);

    /** Of a transaction that ends with its only statement. No client sees its locks, so other nodes may revoke them. */
    static final OwnerIdentity SINGLE_STATEMENT = new OwnerIdentity(0, 1);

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
