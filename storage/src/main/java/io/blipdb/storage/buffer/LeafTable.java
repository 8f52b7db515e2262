package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.KeyTrie.EMPTY;

import java.lang.invoke.VarHandle;

/**
 * The leaves of a {@link KeyTrie} by the hashes of their keys, so that a point read takes one CPU cache miss instead of
 * one for each level. It has one writer and does not grow: a key whose slots are all taken is left out, and they stay
 * taken, which tells a reader to search the trie.
 */
final class LeafTable {
    /** The slots that a key can take. */
    static final int PROBE_COUNT = 8;

    /** Keeps a chunk below 256 KiB, the limit of ZGC's small pages. */
    private static final int MAX_SLOTS_PER_CHUNK = 1 << 14;

    /** The bits of a hash that select a chunk. They follow those that select a slot. */
    private static final int CHUNK_SELECTOR_MASK = 0xFFFF;

    private final long[][] chunks;
    private final int slotMask;

    LeafTable(long sizeBytes) {
        long slotCount = sizeBytes / Long.BYTES;
        int slotsPerChunk = Integer.highestOneBit(Math.clamp(slotCount, PROBE_COUNT, MAX_SLOTS_PER_CHUNK));
        chunks = new long[Math.clamp(slotCount / slotsPerChunk, 1, CHUNK_SELECTOR_MASK)][slotsPerChunk];
        slotMask = slotsPerChunk - 1;
    }

    /** Returns the leaf in one of the slots of {@code hash}, or EMPTY. */
    long getLeaf(long hash, int probeIndex) {
        long leaf = getChunk(hash)[((int) hash + probeIndex) & slotMask];
        VarHandle.acquireFence();
        return leaf;
    }

    /** {@code previousLeaf} is EMPTY for a new key. */
    void replaceLeaf(long hash, long previousLeaf, long leaf) {
        long[] chunk = getChunk(hash);
        for (int probeIndex = 0; probeIndex < PROBE_COUNT; probeIndex++) {
            int index = ((int) hash + probeIndex) & slotMask;
            if (chunk[index] == previousLeaf) {
                VarHandle.releaseFence();
                chunk[index] = leaf;
                return;
            }
        }
    }

    private long[] getChunk(long hash) {
        return chunks[(int) (((hash >>> Short.SIZE) & CHUNK_SELECTOR_MASK) * chunks.length >>> Short.SIZE)];
    }
}
