package io.blipdb.replication.apply;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.certification.Certifier;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.codec.CapturedState;
import io.blipdb.storage.RecoveryPoint;
import java.util.List;
import java.util.function.Supplier;

/** What a flush stores with the data, and a checkpoint carries: a position in the log and the state there. */
public record PersistentState(
        DeliveryPosition position,
        List<Integer> viewMemberIds,
        Certifier certifier,
        Supplier<byte[]> lockTable,
        Supplier<byte[]> captureState) {
    /** {@code windowCapacityBytes} applies only to an empty store; afterwards it is part of the state. */
    static PersistentState decode(RecoveryPoint point, DeltaEvaluator deltaEvaluator, long windowCapacityBytes) {
        if (point.seqno() == 0) {
            return new PersistentState(
                    DeliveryPosition.INITIAL,
                    List.of(),
                    new Certifier(deltaEvaluator, windowCapacityBytes),
                    () -> new byte[0],
                    () -> new byte[0]);
        }
        var reader = new BinaryReader(point.state());
        // The cluster version also fixes the format of the rest.
        int clusterVersion = reader.readByte();
        VersionRange.checkSupported(clusterVersion);
        var position = new DeliveryPosition(point.seqno(), reader.readArray());
        List<Integer> viewMemberIds = reader.readList(reader::readByte);
        Certifier certifier = Certifier.readFrom(reader, deltaEvaluator, clusterVersion);
        boolean isVersion3 = clusterVersion >= VersionRange.VERSION_3;
        byte[] lockTable = isVersion3 ? reader.readArray() : new byte[0];
        byte[] captureState = isVersion3 ? reader.readArray() : new byte[0];
        return new PersistentState(position, viewMemberIds, certifier, () -> lockTable, () -> captureState);
    }

    /** Returns the position of the store that holds {@code point}, which must not be empty. */
    public static DeliveryPosition decodePosition(RecoveryPoint point) {
        var reader = new BinaryReader(point.state());
        VersionRange.checkSupported(reader.readByte());
        return new DeliveryPosition(point.seqno(), reader.readArray());
    }

    /** Any thread may later call the supplier, which encodes the state as it is now. That copies megabytes. */
    Supplier<RecoveryPoint> captureRecoveryPoint() {
        int estimatedBytes = certifier.estimateEncodedBytes();
        int clusterVersion = certifier.getClusterVersion();
        CapturedState certifierState = certifier.captureState();
        return () -> {
            var writer = new BinaryWriter(estimatedBytes);
            writer.writeByte(clusterVersion)
                    .writeArray(position.groupState())
                    .writeList(viewMemberIds, writer::writeByte);
            certifierState.writeTo(writer);
            if (clusterVersion >= VersionRange.VERSION_3) {
                writer.writeArray(lockTable.get()).writeArray(captureState.get());
            }
            return new RecoveryPoint(position.seqno(), writer.toByteArray(), clusterVersion >= VersionRange.VERSION_4);
        };
    }
}
