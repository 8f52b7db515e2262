package io.blipdb.replication.lock;

import static io.blipdb.replication.lock.LockEntryFormat.readLock;
import static io.blipdb.replication.lock.LockEntryFormat.readLocks;
import static io.blipdb.replication.lock.LockEntryFormat.writeLock;
import static io.blipdb.replication.lock.LockEntryFormat.writeLocks;
import static java.util.Objects.requireNonNull;

import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.codec.CapturedState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The encoding of a {@link LockTable} in a flush: its holders, and then its escrows in the order of their grants. */
final class LockTableFormat {
    private LockTableFormat() {}

    /** It reads no lock, since the apply thread waits meanwhile. */
    static Supplier<byte[]> captureTable(LockTable table) {
        List<CapturedState> holders = new ArrayList<>(table.getHolders().size());
        table.getHolders().forEach(holder -> holders.add(captureHolder(holder)));
        List<CapturedState> escrows = table.getRules().granted().getEscrows().listReservations().stream()
                .map(LockTableFormat::captureEscrow)
                .toList();
        long arrivalCount = table.getScheduler().arrivalCount;
        return () -> {
            var writer = new BinaryWriter(64 * holders.size());
            writer.writeVarint(arrivalCount).writeList(holders, holder -> holder.writeTo(writer));
            writer.writeList(escrows, escrow -> escrow.writeTo(writer));
            return writer.toByteArray();
        };
    }

    /** Fills the empty {@code table}. An empty {@code encodedTable} has no holders. */
    static void restoreTable(LockTable table, byte[] encodedTable) {
        if (encodedTable.length == 0) {
            return;
        }
        var reader = new BinaryReader(encodedTable);
        table.getScheduler().arrivalCount = reader.readVarint();
        for (int remainingCount = reader.readLength(); remainingCount > 0; remainingCount--) {
            restoreHolder(table, reader);
        }
        EscrowIndex escrows = table.getRules().granted().getEscrows();
        for (int remainingCount = reader.readLength(); remainingCount > 0; remainingCount--) {
            LockHolder holder = requireNonNull(table.findHolder(reader.readLong()));
            Lock lock = readLock(reader);
            escrows.removeLock(holder, lock);
            escrows.addLock(holder, lock);
        }
    }

    static CapturedState captureHolder(LockHolder holder) {
        var copy = new LockHolder(holder);
        QueuedRequest request = holder.queuedRequest;
        boolean passesWaiters = request != null && request.passesWaiters;
        return writer -> {
            copy.identity.writeTo(writer.writeLong(copy.transactionId).writeVarint(copy.memberId));
            writer.writeBoolean(copy.isLatestAttempt)
                    .writeBoolean(copy.isRevoked)
                    .writeVarint(copy.grantSeqno)
                    .writeVarint(copy.firstGrantSeqno)
                    .writeVarint(copy.grantRank)
                    .writeVarint(copy.requestId)
                    .writeBoolean(copy.isInstant);
            writeLocks(writer, copy.getLocks());
            writer.writeBoolean(request != null);
            if (request != null) {
                writeRequest(writer, request, passesWaiters);
            }
        };
    }

    private static CapturedState captureEscrow(EscrowIndex.Reservation reservation) {
        long transactionId = reservation.holder().transactionId;
        return writer -> writeLock(writer.writeLong(transactionId), reservation.lock());
    }

    private static void writeRequest(BinaryWriter writer, QueuedRequest request, boolean passesWaiters) {
        writeLocks(writer, request.awaitedLocks);
        writeLocks(writer, request.remainingLocks);
        writer.writeVarint(request.rank).writeVarint(request.arrivalNumber).writeBoolean(passesWaiters);
    }

    private static void restoreHolder(LockTable table, BinaryReader reader) {
        var holder = new LockHolder(reader.readLong(), reader.readVarintAsInt(), OwnerIdentity.readFrom(reader));
        holder.isLatestAttempt = reader.readBoolean();
        holder.isRevoked = reader.readBoolean();
        holder.grantSeqno = reader.readVarint();
        holder.firstGrantSeqno = reader.readVarint();
        holder.grantRank = reader.readVarint();
        holder.requestId = reader.readVarint();
        holder.isInstant = reader.readBoolean();
        table.getRules().holders().addHolder(holder);
        readLocks(reader).forEach(lock -> table.getScheduler().addLock(holder, lock));
        if (reader.readBoolean()) {
            var request = new QueuedRequest(
                    table.getRules().version(),
                    holder,
                    readLocks(reader),
                    readLocks(reader),
                    reader.readVarint(),
                    reader.readVarint());
            table.getScheduler().addRequest(request);
            if (reader.readBoolean()) {
                table.getRules().queues().passWaiters(request);
            }
        }
    }
}
