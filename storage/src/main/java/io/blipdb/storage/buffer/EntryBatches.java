package io.blipdb.storage.buffer;

import io.blipdb.storage.Mutation;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Turns entries into batches of mutations, at the pace of a drain. */
final class EntryBatches implements Iterator<List<Mutation>> {
    private static final int BATCH_BYTES = 64 << 10;

    private final EntryArena arena;
    private final AddressList addresses;
    private final DrainPacer pacer;
    private int nextIndex;

    EntryBatches(EntryArena arena, AddressList addresses, DrainPacer pacer) {
        this.arena = arena;
        this.addresses = addresses;
        this.pacer = pacer;
    }

    @Override
    public boolean hasNext() {
        return nextIndex < addresses.getAddressCount();
    }

    @Override
    public List<Mutation> next() {
        int startIndex = nextIndex;
        long sizeBytes = 0;
        // Entries are scattered. This short loop loads many of them into the CPU cache at once.
        for (; hasNext() && sizeBytes < BATCH_BYTES; nextIndex++) {
            sizeBytes += arena.getEntry(addresses.getAddress(nextIndex)).getSizeBytes();
        }
        List<Mutation> batch = new ArrayList<>(nextIndex - startIndex);
        for (int index = startIndex; index < nextIndex; index++) {
            batch.add(arena.getEntry(addresses.getAddress(index)).toMutation());
        }
        pacer.finishStep();
        return batch;
    }
}
