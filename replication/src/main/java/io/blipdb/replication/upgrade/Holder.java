package io.blipdb.replication.upgrade;

import com.google.common.collect.Iterables;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The locks of one transaction. */
final class Holder {
    /** One attempt of a transaction that can move between nodes. An {@code ownerId} of 0 means that it cannot. */
    record Attempt(long ownerId, int number) {
        static Attempt readFrom(BinaryReader reader) {
            return new Attempt(reader.readLong(), reader.readVarintAsInt());
        }

        boolean isSingleStatement() {
            return ownerId == 0 && number == 1;
        }
    }

    final List<QueuedLock> grantedLocks = new ArrayList<>(2);
    long transactionId;
    int memberId;
    Attempt attempt;
    long grantSeqno;
    long firstGrantSeqno;
    boolean isRevoked;
    long requestId;
    boolean isInstant;

    @Nullable
    QueuedLock awaitedLock;

    /** The rest of the latest request, after {@code awaitedLock}. */
    List<LockTarget> remainingTargets = List.of();

    Holder(long transactionId, int memberId, Attempt attempt) {
        this.transactionId = transactionId;
        this.memberId = memberId;
        this.attempt = attempt;
    }

    boolean hasMovableLocks() {
        return attempt.ownerId() != 0 && !grantedLocks.isEmpty();
    }

    /** Returns whether it awaits a table read lock, and has only such locks and their markers. */
    boolean isWaitingTableReader() {
        return awaitedLock != null
                && awaitedLock.isTableReadLock()
                && grantedLocks.stream()
                        .allMatch(lock -> lock.isTableReadLock()
                                || lock.target.getKeyspaceId() == LockTarget.RESERVATION_KEYSPACE_ID);
    }

    Iterable<QueuedLock> getLocks() {
        return awaitedLock == null ? grantedLocks : Iterables.concat(grantedLocks, List.of(awaitedLock));
    }

    void writeTo(BinaryWriter writer) {
        writer.writeLong(transactionId).writeByte(memberId);
        writer.writeLong(attempt.ownerId()).writeVarint(attempt.number());
        writer.writeVarint(grantSeqno).writeVarint(firstGrantSeqno).writeBoolean(isRevoked);
        writer.writeVarint(requestId).writeBoolean(isInstant);
        writer.writeList(remainingTargets, target -> target.writeTo(writer));
        writer.writeList(grantedLocks, lock -> lock.writeTo(writer));
        writer.writeBoolean(awaitedLock != null);
        if (awaitedLock != null) {
            awaitedLock.writeTo(writer);
        }
    }

    static Holder readFrom(BinaryReader reader) {
        var holder = new Holder(reader.readLong(), reader.readByte(), Attempt.readFrom(reader));
        holder.grantSeqno = reader.readVarint();
        holder.firstGrantSeqno = reader.readVarint();
        holder.isRevoked = reader.readBoolean();
        holder.requestId = reader.readVarint();
        holder.isInstant = reader.readBoolean();
        holder.remainingTargets = LockTarget.readList(reader);
        holder.grantedLocks.addAll(reader.readList(() -> QueuedLock.readFrom(reader, holder)));
        holder.awaitedLock = reader.readBoolean() ? QueuedLock.readFrom(reader, holder) : null;
        return holder;
    }
}
