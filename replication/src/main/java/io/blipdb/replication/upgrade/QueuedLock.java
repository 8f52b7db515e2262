package io.blipdb.replication.upgrade;

import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.util.Comparator;

/** One granted or awaited lock. */
final class QueuedLock {
    static final Comparator<QueuedLock> QUEUE_ORDER =
            Comparator.<QueuedLock>comparingLong(lock -> lock.rank).thenComparingLong(lock -> lock.arrivalNumber);

    final Holder holder;
    final LockTarget target;
    final LockMode mode;

    /** It is 0 for a lock that was granted without a wait. */
    final long rank;

    final long arrivalNumber;
    boolean isGranted;
    boolean passesWaiters;

    QueuedLock(Holder holder, LockTarget target, long rank, long arrivalNumber) {
        this.holder = holder;
        this.target = target;
        this.mode = target.getMode();
        this.rank = rank;
        this.arrivalNumber = arrivalNumber;
    }

    /** {@code other} overlaps this lock. */
    boolean waitsFor(QueuedLock other) {
        return !other.holder.equals(holder)
                && !mode.isCompatibleWith(other.mode)
                && (other.isGranted || (!passesWaiters && QUEUE_ORDER.compare(other, this) < 0));
    }

    boolean isTableReadLock() {
        return target.isTableLock() && mode == LockMode.SHARED;
    }

    void writeTo(BinaryWriter writer) {
        target.writeTo(writer);
        writer.writeVarint(rank).writeVarint(arrivalNumber);
        writer.writeBoolean(isGranted).writeBoolean(passesWaiters);
    }

    static QueuedLock readFrom(BinaryReader reader, Holder holder) {
        var lock = new QueuedLock(holder, LockTarget.readFrom(reader), reader.readVarint(), reader.readVarint());
        lock.isGranted = reader.readBoolean();
        lock.passesWaiters = reader.readBoolean();
        return lock;
    }
}
