package io.blipdb.storage.buffer;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicInteger;

/** The words of a {@link KeyTrie}, in native memory. One thread writes, and others may read the slots that it has linked. */
final class SlotArray {
    private static final int CHUNK_SHIFT = ChunkPool.CHUNK_SHIFT - 3;
    private static final int SLOTS_PER_CHUNK = 1 << CHUNK_SHIFT;
    private static final byte[] EMPTY_NODE = new byte[KeyTrie.SLOT_COUNT * Long.BYTES];

    private final ChunkTable chunks;

    /** Of the slots that are initialized. */
    private final AtomicInteger slotCount = new AtomicInteger();

    SlotArray(BufferMemory memory) {
        chunks = new ChunkTable(memory);
    }

    int getSlotCount() {
        return slotCount.getAcquire();
    }

    /** Appends {@link KeyTrie#SLOT_COUNT} empty slots, and returns the first. */
    int addNode() {
        int firstSlot = slotCount.getPlain();
        if (firstSlot % SLOTS_PER_CHUNK == 0) {
            chunks.addChunk(ChunkPool.CHUNK_BYTES);
        }
        chunks.getChunk(firstSlot >>> CHUNK_SHIFT).put(getOffset(firstSlot), EMPTY_NODE);
        slotCount.setRelease(Math.addExact(firstSlot, KeyTrie.SLOT_COUNT));
        return firstSlot;
    }

    long readSlot(int slot) {
        long pointer = chunks.getChunk(slot >>> CHUNK_SHIFT).getLong(getOffset(slot));
        VarHandle.acquireFence();
        return pointer;
    }

    /** See {@link ChunkTable#readOwnWord}. */
    long readOwnSlot(int slot) {
        return chunks.readOwnWord(slot >>> CHUNK_SHIFT, getOffset(slot));
    }

    void writeSlot(int slot, long pointer) {
        VarHandle.releaseFence();
        chunks.getChunk(slot >>> CHUNK_SHIFT).putLong(getOffset(slot), pointer);
    }

    private static int getOffset(int slot) {
        return (slot & (SLOTS_PER_CHUNK - 1)) * Long.BYTES;
    }
}
