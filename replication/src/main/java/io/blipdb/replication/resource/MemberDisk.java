package io.blipdb.replication.resource;

import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.storage.DiskSpace;

/**
 * The part of a {@link ResourceReport} that releases before 0.5.0 do not send.
 *
 * @param dataBytes the size of the store, including its write buffers
 * @param capacityBytes the size of the store plus the free space
 * @param isPrimary whether the sender is in the primary component
 * @param isReclaiming whether the sender expects to free space by itself
 * @param awaitedHeadroomBytes the headroom for which a statement of the sender waits, or 0
 * @param awaitedDeletionBytes the same for the space of deletions
 */
record MemberDisk(
        long volumeBytes,
        long dataBytes,
        long capacityBytes,
        boolean isPrimary,
        boolean isReclaiming,
        long awaitedHeadroomBytes,
        long awaitedDeletionBytes) {
    static final MemberDisk UNKNOWN = new MemberDisk(0, 0, 0, false, false, 0, 0);

    long getMarginBytes() {
        return DiskSpace.computeMarginBytes(volumeBytes);
    }

    void writeTo(BinaryWriter writer) {
        writer.writeVarint(volumeBytes).writeVarint(dataBytes).writeVarint(capacityBytes);
        writer.writeByte(isPrimary ? 1 : 0).writeByte(isReclaiming ? 1 : 0);
        writer.writeVarint(awaitedHeadroomBytes).writeVarint(awaitedDeletionBytes);
    }

    static MemberDisk readFrom(BinaryReader reader) {
        return new MemberDisk(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readByte() != 0,
                reader.readByte() != 0,
                reader.readVarint(),
                reader.readVarint());
    }
}
