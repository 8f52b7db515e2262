package io.blipdb.replication.resource;

import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one member tells the others about its resources.
 *
 * @param headroomBytes the disk space that new data may take; 0 while the disk is full
 * @param isVolumeUsedByStore whether the store, rather than other files, is what takes the space of the volume
 * @param heapBytesByMember the sender's maximum heap, and those that it knows of other members
 * @param deletionBytes the disk space that deletions may take
 */
record ResourceReport(
        long headroomBytes,
        boolean isVolumeUsedByStore,
        Map<Integer, Long> heapBytesByMember,
        long deletionBytes,
        MemberDisk disk) {
    private static final int FORMAT_VERSION = 1;

    byte[] encode() {
        var writer = new BinaryWriter(64).writeByte(FORMAT_VERSION).writeVarint(headroomBytes);
        writer.writeByte(isVolumeUsedByStore ? 1 : 0);
        writer.writeList(
                heapBytesByMember.entrySet(),
                entry -> writer.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
        writer.writeVarint(deletionBytes);
        disk.writeTo(writer);
        return writer.toByteArray();
    }

    static ResourceReport decode(byte[] payload) {
        var reader = new BinaryReader(payload);
        reader.requireVersion("resource report", FORMAT_VERSION);
        long headroomBytes = reader.readVarint();
        boolean isVolumeUsedByStore = reader.readByte() != 0;
        Map<Integer, Long> heapBytesByMember = new TreeMap<>();
        for (int remainingCount = reader.readLength(); remainingCount > 0; remainingCount--) {
            heapBytesByMember.put(reader.readVarintAsInt(), reader.readVarint());
        }
        long deletionBytes = reader.readVarint();
        MemberDisk disk = reader.hasRemaining() ? MemberDisk.readFrom(reader) : MemberDisk.UNKNOWN;
        return new ResourceReport(headroomBytes, isVolumeUsedByStore, heapBytesByMember, deletionBytes, disk);
    }
}
