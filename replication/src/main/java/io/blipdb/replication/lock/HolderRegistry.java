package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.LongObjectHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds a {@link LockHolder} by its transaction, its owner or its slot. The iteration order differs between nodes. */
final class HolderRegistry {
    /** Ids are consecutive, and would form one long run in an open-addressing table. An odd factor keeps them distinct. */
    private static final long ID_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final int INITIAL_SLOT_COUNT = 64;

    private final LongObjectHashMap<LockHolder> holdersByTransactionId = new LongObjectHashMap<>();
    private final LongObjectHashMap<LockHolder> latestAttemptsByOwnerId = new LongObjectHashMap<>();
    private final NavigableSet<LockHolder> rankedHolders = new TreeSet<>(
            Comparator.<LockHolder>comparingLong(holder -> -holder.grantRank).thenComparingInt(holder -> holder.slot));
    private @Nullable LockHolder[] holdersBySlot = new LockHolder[INITIAL_SLOT_COUNT];
    private int[] freeSlots = new int[INITIAL_SLOT_COUNT];
    private int freeSlotCount;

    /** No holder has slot 0. */
    private int maxSlot;

    boolean isEmpty() {
        return holdersByTransactionId.isEmpty();
    }

    Collection<LockHolder> getHolders() {
        return holdersByTransactionId.values();
    }

    /** Returns the holders above {@link LockHolder#INITIAL_GRANT_RANK}, highest first. */
    Iterable<LockHolder> getRankedHolders() {
        return rankedHolders;
    }

    void raiseGrantRank(LockHolder holder, long rank) {
        if (rank > holder.grantRank) {
            rankedHolders.remove(holder);
            holder.grantRank = rank;
            rankedHolders.add(holder);
        }
    }

    /** It needs no synchronization, but may then miss a holder that is being added, or test one that is being changed or removed. */
    boolean mayHaveHolder(Predicate<LockHolder> predicate) {
        for (LockHolder holder : holdersBySlot) {
            if (holder != null && predicate.test(holder)) {
                return true;
            }
        }
        return false;
    }

    LockHolder getHolder(int slot) {
        return requireNonNull(holdersBySlot[slot]);
    }

    @Nullable
    LockHolder findHolder(long transactionId) {
        return holdersByTransactionId.get(transactionId * ID_MULTIPLIER);
    }

    @Nullable
    LockHolder findLatestAttempt(OwnerIdentity identity) {
        return identity.isMovable() ? latestAttemptsByOwnerId.get(identity.ownerId() * ID_MULTIPLIER) : null;
    }

    void addHolder(LockHolder holder) {
        holder.slot = freeSlotCount > 0 ? freeSlots[--freeSlotCount] : ++maxSlot;
        if (holder.slot == holdersBySlot.length) {
            holdersBySlot = Arrays.copyOf(holdersBySlot, 2 * holder.slot);
            freeSlots = Arrays.copyOf(freeSlots, 2 * holder.slot);
        }
        holdersBySlot[holder.slot] = holder;
        if (holder.grantRank > LockHolder.INITIAL_GRANT_RANK) {
            rankedHolders.add(holder);
        }
        holdersByTransactionId.put(holder.transactionId * ID_MULTIPLIER, holder);
        if (holder.isLatestAttempt) {
            LockHolder superseded = latestAttemptsByOwnerId.put(holder.identity.ownerId() * ID_MULTIPLIER, holder);
            if (superseded != null) {
                superseded.isLatestAttempt = false;
            }
        }
    }

    void changeTransactionId(LockHolder holder, long newId) {
        holder.detachSnapshot();
        holdersByTransactionId.remove(holder.transactionId * ID_MULTIPLIER);
        holder.transactionId = newId;
        holdersByTransactionId.put(newId * ID_MULTIPLIER, holder);
    }

    void removeHolder(LockHolder holder) {
        holder.recordRemoval();
        holdersByTransactionId.remove(holder.transactionId * ID_MULTIPLIER);
        if (holder.isLatestAttempt) {
            latestAttemptsByOwnerId.remove(holder.identity.ownerId() * ID_MULTIPLIER);
        }
        if (holder.grantRank > LockHolder.INITIAL_GRANT_RANK) {
            rankedHolders.remove(holder);
        }
        holdersBySlot[holder.slot] = null;
        freeSlots[freeSlotCount++] = holder.slot;
    }
}
