package io.blipdb.replication.lock;

import io.blipdb.replication.certification.Access;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** One granted or awaited lock of the {@link LockTable}, on a key or a range. */
final class Lock {
    /** The rank of a lock that was granted without a wait. */
    static final long FIRST_RANK = 0;

    static final Comparator<Lock> QUEUE_ORDER = (first, second) -> first.rank != second.rank
            ? Long.compare(first.rank, second.rank)
            : Long.compare(first.arrivalNumber, second.arrivalNumber);

    final LockHolder holder;
    final Access access;
    final RowLockMode mode;

    /** Nodes take turns in a queue: the waiters of one node have consecutive ranks. */
    final long rank;

    final long arrivalNumber;
    boolean isGranted;

    /** Set where waiting behind the other waiters would be a deadlock, as for the upgrade of a shared lock. */
    boolean passesWaiters;

    /** Where it is in the {@link HashedLocks}. */
    int bucketIndex;

    /** Where a lock on a single key is in the {@link OrderedLocks}. */
    LockBounds.@Nullable Bound bound;

    Lock(LockHolder holder, Access access, long rank, long arrivalNumber) {
        this.holder = holder;
        this.access = access;
        this.mode = RowLockMode.of(access);
        this.rank = rank;
        this.arrivalNumber = arrivalNumber;
    }

    /** {@code other} overlaps this lock. */
    boolean waitsFor(Lock other) {
        return !other.holder.equals(holder)
                && !mode.isCompatibleWith(other.mode)
                && (other.isGranted
                        ? !LockUpgrades.passesLock(this, other)
                        : !passesWaiters && QUEUE_ORDER.compare(other, this) < 0);
    }

    void writeTo(BinaryWriter writer) {
        access.writeTo(writer);
        writer.writeVarint(rank)
                .writeVarint(arrivalNumber)
                .writeBoolean(isGranted)
                .writeBoolean(passesWaiters);
    }

    static Lock readFrom(BinaryReader reader, LockHolder holder) {
        var lock = new Lock(holder, Access.readFrom(reader), reader.readVarint(), reader.readVarint());
        lock.isGranted = reader.readBoolean();
        lock.passesWaiters = reader.readBoolean();
        return lock;
    }
}
