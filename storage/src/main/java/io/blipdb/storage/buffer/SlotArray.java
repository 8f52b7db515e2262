package io.blipdb.storage.buffer;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The words of a {@link KeyTrie}, in native memory. One thread writes, and others may read the slots that it has linked. */
final class SlotArray {
    private static final int CHUNK_SHIFT = ChunkPool.CHUNK_SHIFT - 3;
    private static final int SLOTS_PER_CHUNK = 1 << CHUNK_SHIFT;

    private static final byte[] EMPTY_NODE = new byte[KeyTrie.SLOT_COUNT * Long.BYTES];

    private final BufferMemory memory;
    private volatile ByteBuffer[] chunks = {};
    private int slotCount;

    SlotArray(BufferMemory memory) {
        this.memory = memory;
    }

    long getSizeBytes() {
        return (long) slotCount * Long.BYTES;
    }

    /** Appends {@link KeyTrie#SLOT_COUNT} empty slots, and returns the first. */
    int addNode() {
        int firstSlot = slotCount;
        slotCount = Math.addExact(slotCount, KeyTrie.SLOT_COUNT);
        if (firstSlot % SLOTS_PER_CHUNK == 0) {
            ByteBuffer[] extended = Arrays.copyOf(chunks, chunks.length + 1);
            extended[extended.length - 1] = memory.allocateChunk(ChunkPool.CHUNK_BYTES);
            chunks = extended;
        }
        chunks[firstSlot >>> CHUNK_SHIFT].put(getOffset(firstSlot), EMPTY_NODE);
        return firstSlot;
    }

    long readSlot(int slot) {
        long pointer = chunks[slot >>> CHUNK_SHIFT].getLong(getOffset(slot));
        VarHandle.acquireFence();
        return pointer;
    }

    /** Reads the first {@code count} of {@code slots}, so that their CPU cache misses overlap. Only the writer calls it. */
    void readSlots(int[] slots, int count, long[] pointers) {
        ByteBuffer[] table = chunks;
        for (int index = 0; index < count; index++) {
            int slot = slots[index];
            pointers[index] = table[slot >>> CHUNK_SHIFT].getLong(getOffset(slot));
        }
    }

    void writeSlot(int slot, long pointer) {
        VarHandle.releaseFence();
        chunks[slot >>> CHUNK_SHIFT].putLong(getOffset(slot), pointer);
    }

    private static int getOffset(int slot) {
        return (slot & (SLOTS_PER_CHUNK - 1)) * Long.BYTES;
    }
}
