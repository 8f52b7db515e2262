package io.blipdb.storage.buffer;

import io.blipdb.storage.Mutation;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Turns entries into batches of mutations, at the pace of a drain. */
final class EntryBatches implements Iterator<List<Mutation>> {
    private static final int BATCH_BYTES = 64 << 10;
    private static final int GROUP_SIZE = 64;

    private final EntryArena arena;
    private final AddressList addresses;
    private final DrainPacer pacer;
    private final int[] prefetchResults = new int[GROUP_SIZE];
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
        List<Mutation> batch = new ArrayList<>(4 * GROUP_SIZE);
        for (long sizeBytes = 0; hasNext() && sizeBytes < BATCH_BYTES; ) {
            int endIndex = Math.min(nextIndex + GROUP_SIZE, addresses.getAddressCount());
            prefetchEntries(endIndex);
            for (; nextIndex < endIndex && sizeBytes < 2 * BATCH_BYTES; nextIndex++) {
                Entry entry = arena.getEntry(addresses.getAddress(nextIndex));
                sizeBytes += entry.getLoadedSizeBytes();
                batch.add(entry.toMutation());
            }
        }
        pacer.finishStep();
        return batch;
    }

    /** Entries are scattered. Each of these short loops overlaps many CPU cache misses. */
    private void prefetchEntries(int endIndex) {
        for (int index = nextIndex; index < endIndex; index++) {
            prefetchResults[index - nextIndex] = arena.prefetchOwnKey(addresses.getAddress(index));
        }
        for (int index = nextIndex; index < endIndex; index++) {
            prefetchResults[index - nextIndex] +=
                    arena.getEntry(addresses.getAddress(index)).prefetchValue();
        }
    }
}
