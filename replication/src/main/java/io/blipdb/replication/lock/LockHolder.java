package io.blipdb.replication.lock;

import com.google.common.collect.Iterables;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The state of one transaction, of any node, in the {@link LockTable}. */
final class LockHolder {
    long transactionId;
    int memberId;
    OwnerIdentity identity;
    final List<Lock> grantedLocks = new ArrayList<>(2);
    long grantSeqno;

    /** When it came to hold a lock after holding none. */
    long firstGrantSeqno;

    /** Whether its locks were revoked. Its writeset is rejected until its node releases it. */
    boolean isRevoked;

    @Nullable
    Lock awaitedLock;

    /** The rest of the latest {@link LockCommand.Acquire}, after {@code awaitedLock}. */
    List<Access> remainingLocks = List.of();

    long requestId;
    boolean isInstant;

    LockHolder(long transactionId, int memberId, OwnerIdentity identity) {
        this.transactionId = transactionId;
        this.memberId = memberId;
        this.identity = identity;
    }

    /** Returns whether it holds locks that a later attempt on another node may take over. */
    boolean hasMovableLocks() {
        return identity.isMovable() && !grantedLocks.isEmpty();
    }

    /** Returns the first granted lock that matches {@code predicate}, or null. */
    @Nullable
    Access findLock(Predicate<Access> predicate) {
        for (Lock lock : grantedLocks) {
            if (predicate.test(lock.access)) {
                return lock.access;
            }
        }
        return null;
    }

    Iterable<Lock> getLocks() {
        return awaitedLock == null ? grantedLocks : Iterables.concat(grantedLocks, List.of(awaitedLock));
    }

    void writeTo(BinaryWriter writer) {
        identity.writeTo(writer.writeLong(transactionId).writeByte(memberId));
        writer.writeVarint(grantSeqno)
                .writeVarint(firstGrantSeqno)
                .writeBoolean(isRevoked)
                .writeVarint(requestId)
                .writeBoolean(isInstant);
        LockEntryFormat.writeLocks(writer, remainingLocks);
        writer.writeList(grantedLocks, lock -> lock.writeTo(writer));
        writer.writeBoolean(awaitedLock != null);
        if (awaitedLock != null) {
            awaitedLock.writeTo(writer);
        }
    }

    static LockHolder readFrom(BinaryReader reader) {
        var holder = new LockHolder(reader.readLong(), reader.readByte(), OwnerIdentity.readFrom(reader));
        holder.grantSeqno = reader.readVarint();
        holder.firstGrantSeqno = reader.readVarint();
        holder.isRevoked = reader.readBoolean();
        holder.requestId = reader.readVarint();
        holder.isInstant = reader.readBoolean();
        holder.remainingLocks = LockEntryFormat.readLocks(reader);
        holder.grantedLocks.addAll(reader.readList(() -> Lock.readFrom(reader, holder)));
        holder.awaitedLock = reader.readBoolean() ? Lock.readFrom(reader, holder) : null;
        return holder;
    }
}
