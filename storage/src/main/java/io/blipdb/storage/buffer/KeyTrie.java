package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.EntryArena.NO_ADDRESS;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/**
 * A PATRICIA trie from each key of an {@link EntryArena} to its latest entry, with one writer and lock-free readers.
 *
 * <p>A node is 16 slots, one for each value of the symbol at the first position where the keys below it differ. The
 * pointer to a node holds that position, so each level of a search loads one word and compares nothing; only the entry
 * at its end shows whether the key matches. A node never moves, and never loses a key. See
 * {@code journal/apply-redesign.md}.
 */
final class KeyTrie {
    static final int SLOT_COUNT = 16;
    static final long EMPTY = 0;

    /** Follows every position. */
    static final int NO_MISMATCH = Integer.MAX_VALUE;

    /** The number of keys whose searches overlap their CPU cache misses. */
    private static final int GROUP_SIZE = 64;

    /** Stands for {@link #root}. */
    private static final int ROOT_SLOT = -1;

    // A pointer to a node is negative. It holds the position, and in its low half the index of an occupied slot.
    // A leaf is positive. It holds a fingerprint of the key, and the entry's address.
    private static final int ADDRESS_BITS = 40;
    private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;

    private final EntryArena arena;
    private final SlotArray slots;

    /** An empty trie has no memory, so it can be read even after its buffer is closed. */
    private volatile long root;

    // The state of the searches of one group, by the key's index in it. Only the writer uses them.
    private final byte[][] groupKeys = new byte[GROUP_SIZE][];
    private final long[] groupPointers = new long[GROUP_SIZE];
    private final long[] groupParents = new long[GROUP_SIZE];

    // The same for the searches that have not reached a leaf.
    private final int[] activeIndexes = new int[GROUP_SIZE];
    private final int[] activeSlots = new int[GROUP_SIZE];
    private final long[] loadedWords = new long[GROUP_SIZE];

    KeyTrie(BufferMemory memory, EntryArena arena) {
        this.slots = new SlotArray(memory);
        this.arena = arena;
    }

    /**
     * Returns a symbol of {@code key}. Each byte has three: whether it exists, and its two halves. Symbols therefore
     * order keys as bytes do, and no key is a prefix of another.
     */
    static int getSymbol(byte[] key, int position) {
        int index = position >>> 2;
        return selectSymbol(index < key.length ? key[index] & 0xFF : -1, position);
    }

    /** Returns the first position at which two different keys differ. */
    static int findMismatchPosition(byte[] first, byte[] second) {
        int index = Arrays.mismatch(first, second);
        return toPosition(index, index < first.length ? first[index] & 0xFF : -1, second);
    }

    static boolean isNode(long pointer) {
        return pointer < 0;
    }

    static int getPosition(long node) {
        return (int) (node >>> Integer.SIZE) & Integer.MAX_VALUE;
    }

    static long getAddress(long leaf) {
        return leaf & ADDRESS_MASK;
    }

    long getSizeBytes() {
        return (long) slots.getSlotCount() * Long.BYTES;
    }

    long getRoot() {
        return root;
    }

    long getChild(long node, int symbol) {
        return slots.readSlot(getFirstSlot(node) + symbol);
    }

    Entry getEntry(long leaf) {
        return arena.getEntry(getAddress(leaf));
    }

    /** Returns the address of the latest entry of {@code key}, or {@code NO_ADDRESS}. */
    long findAddress(byte[] key) {
        long pointer = getRoot();
        while (isNode(pointer)) {
            pointer = slots.readSlot(selectSlot(pointer, key));
        }
        return (pointer & ~ADDRESS_MASK) == createLeaf(key, 0)
                        && getEntry(pointer).findMismatchIndex(key) < 0
                ? getAddress(pointer)
                : NO_ADDRESS;
    }

    /** Returns a leaf at or below {@code pointer} whose key has the longest common prefix with {@code key}. */
    long findClosestLeaf(long pointer, byte[] key) {
        long current = pointer;
        while (isNode(current)) {
            long child = slots.readSlot(selectSlot(current, key));
            current = child != EMPTY ? child : slots.readSlot((int) current);
        }
        return current;
    }

    /** Returns the first position at which the key of {@code leaf} differs from {@code key}, or NO_MISMATCH. */
    int findMismatchPosition(long leaf, byte[] key) {
        Entry entry = getEntry(leaf);
        int index = entry.findMismatchIndex(key);
        return index < 0 ? NO_MISMATCH : toPosition(index, entry.getKeyByte(index), key);
    }

    int getSymbol(long leaf, int position) {
        return selectSymbol(getEntry(leaf).getKeyByte(position >>> 2), position);
    }

    /** Extrapolates the keys of a range from {@code sampleCount} random slots. Each key is the leaf in one slot. */
    long estimateKeyCount(byte[] from, byte[] to, int sampleCount) {
        int slotCount = slots.getSlotCount();
        long matchCount = new SplittableRandom(slotCount)
                .ints(sampleCount, 0, slotCount)
                .mapToLong(slots::readSlot)
                .filter(pointer -> pointer != EMPTY && !isNode(pointer))
                .mapToObj(this::getEntry)
                .filter(entry -> entry.compareKey(from) >= 0 && entry.compareKey(to) < 0)
                .count();
        return matchCount * slotCount / sampleCount;
    }

    /** Visits the address of each key's latest entry, in key order. No write or closing may run concurrently. */
    void forEachAddress(LongConsumer consumer) {
        var pending = new PointerStack();
        pending.push(getRoot());
        while (!pending.isEmpty()) {
            long pointer = pending.pop();
            if (isNode(pointer)) {
                int startIndex = pending.getSize();
                for (int symbol = SLOT_COUNT - 1; symbol >= 0; symbol--) {
                    pending.push(slots.readOwnSlot(getFirstSlot(pointer) + symbol));
                }
                for (int index = startIndex; index < pending.getSize(); index++) {
                    loadedWords[index - startIndex] = prefetchNode(pending.getPointer(index));
                }
            } else {
                consumer.accept(getAddress(pointer));
            }
        }
    }

    /** Appends an entry for each of {@code mutations}, which are point mutations, and makes it the key's latest. */
    void addEntries(List<Mutation> mutations) {
        for (int startIndex = 0; startIndex < mutations.size(); startIndex += GROUP_SIZE) {
            int keyCount = Math.min(GROUP_SIZE, mutations.size() - startIndex);
            for (int index = 0; index < keyCount; index++) {
                groupKeys[index] = mutations.get(startIndex + index).key();
            }
            findClosestLeaves(keyCount);
            for (int index = 0; index < keyCount; index++) {
                addEntry(
                        mutations.get(startIndex + index), groupKeys[index], groupPointers[index], groupParents[index]);
            }
        }
    }

    /** Moves all keys down one level at a time. The loads have a loop of their own, where no branch waits for them. */
    private void findClosestLeaves(int keyCount) {

        Arrays.fill(groupPointers, 0, keyCount, root);
        Arrays.fill(groupParents, 0, keyCount, EMPTY);
        int activeCount = isNode(root) ? keyCount : 0;
        for (int index = 0; index < activeCount; index++) {
            activeIndexes[index] = index;
            activeSlots[index] = selectSlot(root, groupKeys[index]);
        }
        while (activeCount > 0) {
            for (int rank = 0; rank < activeCount; rank++) {
                loadedWords[rank] = slots.readOwnSlot(activeSlots[rank]);
            }
            activeCount = advanceSearches(activeCount);
        }
        for (int index = 0; index < keyCount && root != EMPTY; index++) {
            loadedWords[index] = arena.prefetchOwnKey(getAddress(groupPointers[index]));
        }
    }

    /** Returns the number of searches that remain active. */
    private int advanceSearches(int activeCount) {
        int remainingCount = 0;
        for (int rank = 0; rank < activeCount; rank++) {
            int index = activeIndexes[rank];
            long word = loadedWords[rank];
            long parent = groupPointers[index];
            long pointer = word == EMPTY ? parent : word;
            int keySlot = selectSlot(pointer, groupKeys[index]);
            groupParents[index] = parent;
            groupPointers[index] = pointer;
            activeIndexes[remainingCount] = index;
            activeSlots[remainingCount] = word == EMPTY ? (int) pointer : keySlot;
            remainingCount += (int) (pointer >>> (Long.SIZE - 1));
        }
        return remainingCount;
    }

    /**
     * {@code candidate}, a child of {@code parent}, was the closest leaf before the earlier keys of the group were added.
     * Most keys belong below that node, and need no second descent from the root.
     */
    private void addEntry(Mutation mutation, byte[] key, long candidate, long parent) {
        long closest = candidate;
        int position = candidate == EMPTY ? 0 : findMismatchPosition(candidate, key);
        int slot = ROOT_SLOT;
        if (isNode(parent) && getPosition(parent) <= position) {
            slot = selectSlot(parent, key);
            closest = getPosition(parent) == position ? EMPTY : candidate;
        }
        long pointer = slot == ROOT_SLOT ? root : slots.readOwnSlot(slot);
        while (pointer != EMPTY) {
            if (closest == EMPTY) {
                closest = findClosestLeaf(pointer, key);
                position = findMismatchPosition(closest, key);
            }
            while (isNode(pointer) && getPosition(pointer) < position) {
                slot = selectSlot(pointer, key);
                pointer = slots.readOwnSlot(slot);
            }
            if (position == NO_MISMATCH) {
                writeSlot(slot, (pointer & ~ADDRESS_MASK) | arena.addEntry(mutation, getAddress(pointer)));
                return;
            }
            if (!isNode(pointer) || getPosition(pointer) > position) {
                long node = createNode(position, getSymbol(key, position));
                writeSlot(getFirstSlot(node) + getSymbol(closest, position), pointer);
                writeSlot((int) node, createLeaf(key, arena.addEntry(mutation, NO_ADDRESS)));
                writeSlot(slot, node);
                return;
            }
            slot = selectSlot(pointer, key);
            pointer = slots.readOwnSlot(slot);
            closest = EMPTY;
        }
        writeSlot(slot, createLeaf(key, arena.addEntry(mutation, NO_ADDRESS)));
    }

    private long createNode(int position, int occupiedSymbol) {
        int firstSlot = slots.addNode();
        return Long.MIN_VALUE | ((long) position << Integer.SIZE) | (firstSlot + occupiedSymbol);
    }

    /** Loads a node into the CPU cache, and ignores a leaf without a branch. The caller must store the result. */
    private long prefetchNode(long pointer) {
        int slot = getFirstSlot(pointer) & (int) (pointer >> (Long.SIZE - 1));
        return slots.readOwnSlot(slot) + slots.readOwnSlot(slot + SLOT_COUNT - 1);
    }

    private void writeSlot(int slot, long pointer) {
        if (slot == ROOT_SLOT) {
            root = pointer;
        } else {
            slots.writeSlot(slot, pointer);
        }
    }

    /** The fingerprint saves most searches for an absent key the load of an entry. */
    private static long createLeaf(byte[] key, long address) {
        long fingerprint = (SearchKey.hashPrefix(key, key.length) >>> (ADDRESS_BITS + 1)) | 1;
        return (fingerprint << ADDRESS_BITS) | address;
    }

    private static int getFirstSlot(long node) {
        return (int) node & -SLOT_COUNT;
    }

    private static int selectSlot(long node, byte[] key) {
        return getFirstSlot(node) + getSymbol(key, getPosition(node));
    }

    /** {@code keyByte} is unsigned, or -1 beyond the end of the key. */
    private static int selectSymbol(int keyByte, int position) {
        int extendedByte = (keyByte | 0x100) & ~(keyByte >> (Integer.SIZE - 1));
        return (extendedByte >>> (8 - 4 * (position & 3))) & (SLOT_COUNT - 1);
    }

    /** {@code keyByte} differs from the byte of {@code other} at {@code index}. */
    private static int toPosition(int index, int keyByte, byte[] other) {
        if (keyByte < 0 || index == other.length) {
            return index << 2;
        }
        return (index << 2) + (((keyByte ^ other[index]) & 0xF0) != 0 ? 1 : 2);
    }
}
