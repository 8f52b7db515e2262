package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.EntryArena.NO_ADDRESS;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.storage.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An ordered multi-version map of recent mutations, with one writer and lock-free readers. A reader at a version sees
 * the entries whose addresses are below it.
 */
final class WriteBuffer implements AutoCloseable {
    /** Bounds the time of {@link #listChanges}. */
    private static final int MAX_LISTED_BYTES = 256 << 10;

    private static final int MAX_COUNTED_KEY_COUNT = 8192;
    private static final int SAMPLED_SLOT_COUNT = 32_768;

    /** Hides the entries below {@code address}, and all older layers, in its range. */
    record RangeTombstone(Mutation.DeleteRange range, long address) {
        boolean containsKey(byte[] key) {
            return Arrays.compareUnsigned(range.key(), key) <= 0 && Arrays.compareUnsigned(key, range.end()) < 0;
        }

        boolean overlapsRange(byte[] from, byte[] to) {
            return Arrays.compareUnsigned(range.key(), to) < 0 && Arrays.compareUnsigned(from, range.end()) < 0;
        }
    }

    private final BufferMemory memory;
    private final EntryArena arena;
    private final KeyTrie latestAddresses;
    private final RangeCountCache rangeCounts = new RangeCountCache();
    private volatile ImmutableList<RangeTombstone> rangeTombstones = ImmutableList.of();

    WriteBuffer(ChunkPool pool, @Nullable SpillFile spillFile) {
        memory = new BufferMemory(pool);
        arena = new EntryArena(memory, spillFile);
        latestAddresses = new KeyTrie(memory, arena);
    }

    /** Reads that are in progress fail as {@link BufferMemory} describes. */
    @Override
    public void close() {
        memory.close();
    }

    RangeCountCache getRangeCounts() {
        return rangeCounts;
    }

    EntryArena getArena() {
        return arena;
    }

    /** Visits the address of each key's latest entry, in key order. The buffer must be sealed. */
    void forEachLatestAddress(LongConsumer consumer) {
        latestAddresses.forEachAddress(consumer);
    }

    ImmutableList<RangeTombstone> getRangeTombstones() {
        return rangeTombstones;
    }

    /** Returns the version that includes all mutations so far. Not thread-safe while the buffer is written. */
    long getVersion() {
        return arena.getEndAddress();
    }

    long getSizeBytes() {
        return arena.getSizeBytes() + latestAddresses.getSizeBytes();
    }

    /** Returns by how many the puts among {@code mutations} exceed the deletions. */
    @CanIgnoreReturnValue
    int applyMutations(List<Mutation> mutations) {
        int startIndex = 0;
        int putCount = 0;
        for (int index = 0; index < mutations.size(); index++) {
            putCount += mutations.get(index) instanceof Mutation.Put ? 1 : 0;
            if (mutations.get(index) instanceof Mutation.DeleteRange range) {
                latestAddresses.addEntries(mutations.subList(startIndex, index));
                addRangeTombstone(range);
                startIndex = index + 1;
            }
        }
        latestAddresses.addEntries(startIndex == 0 ? mutations : mutations.subList(startIndex, mutations.size()));
        return 2 * putCount - mutations.size();
    }

    /** Returns the address of the entry of {@code key} at {@code version}, or {@code NO_ADDRESS}. */
    long findAddress(byte[] key, long version) {
        return findVisibleAddress(latestAddresses.findAddress(key), version);
    }

    /** Returns the address of the entry of the next key that exists at {@code version}, or {@code NO_ADDRESS}. */
    long findNextAddress(TrieCursor cursor, long version) {
        while (true) {
            long latestAddress = cursor.findNextAddress(latestAddresses);
            long address = findVisibleAddress(latestAddress, version);
            if (address != NO_ADDRESS || latestAddress == NO_ADDRESS) {
                return address;
            }
        }
    }

    /** Counts the keys of a range at {@code version}, including tombstones, and estimates a large count. */
    long estimateKeyCount(byte[] from, byte[] to, long version) {
        var cursor = new TrieCursor(from, to, false);
        for (int keyCount = 0; keyCount < MAX_COUNTED_KEY_COUNT; keyCount++) {
            if (findNextAddress(cursor, version) == NO_ADDRESS) {
                return keyCount;
            }
        }
        return Math.max(MAX_COUNTED_KEY_COUNT, latestAddresses.estimateKeyCount(from, to, SAMPLED_SLOT_COUNT));
    }

    /** Follows a key's version chain from {@code latestAddress} to the first address below {@code version}. */
    long findVisibleAddress(long latestAddress, long version) {
        long address = latestAddress;
        while (address >= version) {
            address = arena.getEntry(address).getPreviousAddress();
        }
        return address;
    }

    /**
     * Returns whether a range that contains {@code key} was deleted after {@code address} and before {@code version}.
     */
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

    boolean hasRangeTombstone(byte[] from, byte[] to) {
        ImmutableList<RangeTombstone> tombstones = rangeTombstones;
        for (int index = 0; index < tombstones.size(); index++) {
            if (tombstones.get(index).overlapsRange(from, to)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Moves {@code cursor} over up to {@code maxCount} consecutive live keys below {@code bound}, and returns their
     * count.
     */
    int skipLiveEntries(TrieCursor cursor, long version, byte @Nullable [] bound, int maxCount) {
        for (int skipCount = 0; skipCount < maxCount; skipCount++) {
            long address = findNextAddress(cursor, version);
            if (address == NO_ADDRESS) {
                return skipCount;
            }
            Entry entry = arena.getEntry(address);
            if (entry.isTombstone() || (bound != null && entry.compareKey(bound) >= 0)) {
                cursor.unreadAddress();
                return skipCount;
            }
        }
        return maxCount;
    }

    /**
     * Returns the addresses of the entries in a key range that were written between two versions, or null unless all
     * writes between them are a few consecutive entries of one chunk.
     */
    @Nullable
    List<Long> listChanges(byte[] from, byte[] to, long fromVersion, long toVersion) {
        if (fromVersion > toVersion
                || toVersion - fromVersion > MAX_LISTED_BYTES
                || !EntryArena.isSameChunk(fromVersion, toVersion)
                || (!rangeTombstones.isEmpty() && rangeTombstones.getLast().address() >= fromVersion)) {
            return null;
        }
        List<Long> addresses = new ArrayList<>();
        for (long address = fromVersion; address < toVersion; ) {
            Entry entry = arena.getEntry(address);
            if (entry.compareKey(from) >= 0 && entry.compareKey(to) < 0) {
                addresses.add(address);
            }
            address += entry.getSizeBytes();
        }
        return addresses;
    }

    private void addRangeTombstone(Mutation.DeleteRange range) {
        ImmutableList<RangeTombstone> earlier = rangeTombstones;
        rangeTombstones = ImmutableList.<RangeTombstone>builder()
                .addAll(earlier)
                .add(new RangeTombstone(range, arena.allocateEntry(1)))
                .build();
    }
}
