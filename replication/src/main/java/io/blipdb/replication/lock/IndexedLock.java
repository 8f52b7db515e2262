package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A granted or awaited lock in a {@link LockIndex}, with the state that its request had when it was added. Immutable. */
final class IndexedLock {
    private static final int PASSES_WAITERS = 1;
    private static final int IS_UPGRADE = 2;
    private static final int HAS_LOCKS = 4;
    private static final int HAS_ESCROW = 8;
    private static final int AWAITS_SEVERAL_LOCKS = 16;

    /** Bounds the number of categories. */
    private static final int MAX_COMMON_BYTES = 64;

    /** After ROLLBACK TO SAVEPOINT, reservations of one transaction can differ only in their amounts. */
    private static final Comparator<@Nullable Escrow> ESCROW_ORDER =
            Comparator.nullsFirst(Comparator.comparingInt(Escrow::writeIndex).thenComparing(Escrow::amount));

    final LockHolder holder;
    final Lock lock;

    /** Null for a granted lock. */
    final @Nullable QueuedRequest request;

    /** The locks of one category differ only in their keys, escrows, holders and queue positions. */
    final int category;

    IndexedLock(LockHolder holder, Lock lock, @Nullable QueuedRequest request) {
        this.holder = holder;
        this.lock = lock;
        this.request = request;
        this.category = (request == null ? 0 : computeCommonBitCount(lock)) << 20
                | lock.resource().ordinal() << 16
                | lock.mode().ordinal() << 12
                | lock.flag().ordinal() << 8
                | (lock.escrow() == null ? 0 : HAS_ESCROW)
                | (request != null && holder.hasLocks() ? HAS_LOCKS : 0)
                | (request != null && request.awaitedLocks.size() > 1 ? AWAITS_SEVERAL_LOCKS : 0)
                | (request != null && request.isUpgrade ? IS_UPGRADE : 0)
                | (request != null && request.passesWaiters ? PASSES_WAITERS : 0);
    }

    /**
     * Ranges whose bounds share equally many bits either contain a common key or are disjoint. Mixed with long ranges, short ones
     * would make a search by queue position descend into every subtree.
     */
    private static int computeCommonBitCount(Lock lock) {
        byte[] start = lock.key();
        byte[] end = lock.end();
        int index = end == null ? 0 : Arrays.mismatch(start, end);
        if (end == null || index >= Math.min(start.length, MAX_COMMON_BYTES)) {
            return Byte.SIZE * Math.min(index, MAX_COMMON_BYTES);
        }
        return Byte.SIZE * index + Integer.numberOfLeadingZeros((start[index] ^ end[index]) << 24);
    }

    QueuedRequest getRequest() {
        return requireNonNull(request);
    }

    boolean isKeyLock() {
        return lock.end() == null;
    }

    boolean passesWaiters() {
        return (category & PASSES_WAITERS) != 0;
    }

    boolean isUpgrade() {
        return (category & IS_UPGRADE) != 0;
    }

    /** Returns whether the transaction of the request holds a lock. */
    boolean hasGrantedLocks() {
        return (category & HAS_LOCKS) != 0;
    }

    boolean awaitsSeveralLocks() {
        return (category & AWAITS_SEVERAL_LOCKS) != 0;
    }

    /** A request for a reservation stays in queue order. */
    boolean isOrderedByEscrow() {
        return lock.escrow() != null && (request == null || lock.awaitsEscrow());
    }

    /** Returns the transaction of its escrow if it {@link #isOrderedByEscrow}, and otherwise 0. */
    long getEscrowId() {
        return isOrderedByEscrow() ? requireNonNull(lock.escrow()).transactionId() : 0;
    }

    /**
     * Orders the locks of one category. The requests for equal keys are in queue order, unless they await escrows. Only equal locks
     * of one holder may compare as equal, since a removal takes any such entry.
     */
    static int compare(IndexedLock first, IndexedLock second) {
        int order = compareKeys(first.lock, second.lock);
        order = order != 0 ? order : Long.compare(first.getEscrowId(), second.getEscrowId());
        if (order != 0) {
            return order;
        }
        if (first.request != null) {
            return QueuedRequest.QUEUE_ORDER.compare(first.request, second.getRequest());
        }
        order = Integer.compare(first.holder.slot, second.holder.slot);
        return order != 0 ? order : ESCROW_ORDER.compare(first.lock.escrow(), second.lock.escrow());
    }

    static int compareKeys(Lock first, Lock second) {
        int order = Arrays.compareUnsigned(first.key(), second.key());
        return order != 0 ? order : Arrays.compareUnsigned(first.end(), second.end());
    }
}
