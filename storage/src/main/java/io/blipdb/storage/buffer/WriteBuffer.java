package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.EntryArena.NO_ADDRESS;

import com.google.common.collect.ImmutableList;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.index.RangeIndex;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;

/**
 * An ordered multi-version map of recent mutations, with one writer and lock-free readers. A reader at a version sees
 * the entries whose addresses are below it. A full leaf is replaced and never changes again, so a reader that still
 * holds it misses only entries that are newer than its version.
 */
final class WriteBuffer {
    /** A leaf with its start key and its share of the index. */
    private static final int LEAF_BYTES = 540;

    /** Hides the entries below {@code address}, and all older layers, in its range. */
    record RangeTombstone(Mutation.DeleteRange range, long address) {
        boolean containsKey(byte[] key) {
            return Arrays.compareUnsigned(range.key(), key) <= 0 && Arrays.compareUnsigned(key, range.end()) < 0;
        }

        boolean overlapsRange(byte[] from, byte[] to) {
            return Arrays.compareUnsigned(range.key(), to) < 0 && Arrays.compareUnsigned(from, range.end()) < 0;
        }
    }

    private final EntryArena arena = new EntryArena();
    private final RangeIndex<Leaf> leaves = new RangeIndex<>(Leaf.class, new Leaf(SearchKey.EMPTY, null));
    private volatile ImmutableList<RangeTombstone> rangeTombstones = ImmutableList.of();
    private long leafCount = 1;

    EntryArena getArena() {
        return arena;
    }

    RangeIndex<Leaf> getLeaves() {
        return leaves;
    }

    ImmutableList<RangeTombstone> getRangeTombstones() {
        return rangeTombstones;
    }

    /** Returns the version that includes all mutations so far. Not thread-safe while the buffer is written. */
    long getVersion() {
        return arena.getEndAddress();
    }

    long getSizeBytes() {
        return arena.getSizeBytes() + leafCount * LEAF_BYTES;
    }

    void applyMutation(Mutation mutation) {
        if (mutation instanceof Mutation.DeleteRange range) {
            ImmutableList<RangeTombstone> earlier = rangeTombstones;
            rangeTombstones = ImmutableList.<RangeTombstone>builder()
                    .addAll(earlier)
                    .add(new RangeTombstone(range, arena.allocateEntry(1)))
                    .build();
        } else {
            addVersion(SearchKey.of(mutation.key()), mutation);
        }
    }

    /** Returns the address of the entry of {@code key} at {@code version}, or {@code NO_ADDRESS}. */
    long findAddress(SearchKey key, long version) {
        Leaf leaf = leaves.findFloor(key);
        long permutation = leaf.getPermutation();
        int rank = leaf.findRank(permutation, key, arena);
        return rank < 0 ? NO_ADDRESS : findVisibleAddress(leaf.getAddress(permutation, rank), version);
    }

    /** Follows a key's version chain from {@code latestAddress} to the first address below {@code version}. */
    long findVisibleAddress(long latestAddress, long version) {
        long address = latestAddress;
        while (address >= version) {
            address = arena.getEntry(address).getPreviousAddress();
        }
        return address;
    }

    /** Returns whether a range that contains {@code key} was deleted after {@code address} and before {@code version}. */
    boolean isRangeDeleted(byte[] key, long address, long version) {
        ImmutableList<RangeTombstone> tombstones = rangeTombstones;
        for (int index = 0; index < tombstones.size(); index++) {
            RangeTombstone tombstone = tombstones.get(index);
            if (address < tombstone.address() && tombstone.address() < version && tombstone.containsKey(key)) {
                return true;
            }
        }
        return false;
    }

    private void addVersion(SearchKey key, Mutation mutation) {
        Leaf leaf = leaves.findFloor(key);
        long permutation = leaf.getPermutation();
        int rank = leaf.findRank(permutation, key, arena);
        if (rank >= 0) {
            leaf.setAddress(rank, appendEntry(mutation, leaf.getAddress(permutation, rank)));
        } else if (Leaf.getKeyCount(permutation) < Leaf.CAPACITY) {
            leaf.insertKey(~rank, key.high(), key.low(), appendEntry(mutation, NO_ADDRESS));
        } else {
            splitAndInsert(leaf, ~rank, key, appendEntry(mutation, NO_ADDRESS));
        }
    }

    private long appendEntry(Mutation mutation, long previousAddress) {
        long address = arena.allocateEntry(Entry.computeSizeBytes(mutation));
        arena.getEntry(address).writeMutation(mutation, previousAddress);
        return address;
    }

    private void splitAndInsert(Leaf leaf, int rank, SearchKey key, long address) {
        int splitRank = leaf.chooseSplitRank(rank);
        SearchKey separator = splitRank == Leaf.CAPACITY
                ? key
                : SearchKey.of(arena.getEntry(leaf.getAddress(leaf.getPermutation(), splitRank))
                        .copyKey());
        Leaf left = leaf.copyRange(0, splitRank, leaf.getStart(), separator);
        Leaf right = leaf.copyRange(splitRank, Leaf.CAPACITY, separator, leaf.getEnd());
        if (key.isBefore(separator)) {
            left.insertKey(rank, key.high(), key.low(), address);
        } else {
            right.insertKey(rank - splitRank, key.high(), key.low(), address);
        }
        // In this order every key is covered at every instant: the full leaf serves the left range until it is
        // replaced.
        leaves.putValue(separator, right);
        leaves.putValue(left.getStart(), left);
        leafCount++;
    }
}
