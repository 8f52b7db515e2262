package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.EntryArena.NO_ADDRESS;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.cache.ChangeSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The last mutation of each key of a sealed buffer, at the pace of its drain. It seeks only over keys that nobody takes. */
final class BufferChanges implements ChangeSource {
    private static final byte[] FIRST_RESERVED_KEY = {-1, -1, -1, -1};
    private static final int KEYS_PER_STEP = 64;

    private final WriteBuffer buffer;
    private final DrainPacer pacer;
    private TrieCursor cursor = new TrieCursor(new byte[0], FIRST_RESERVED_KEY, false);

    /** The first entry that is not taken yet, or null at the end. */
    private @Nullable Entry entry;

    private byte[] changedKey = {};
    private int keyCount;

    BufferChanges(WriteBuffer buffer, DrainPacer pacer) {
        this.buffer = buffer;
        this.pacer = pacer;
        moveCursor();
    }

    @Override
    public byte @Nullable [] findChangedKey(byte[] from) {
        if (entry != null && entry.compareKey(from) < 0) {
            cursor = new TrieCursor(from, FIRST_RESERVED_KEY, false);
            moveCursor();
        }
        byte[] key = entry == null ? null : entry.copyKey();
        for (WriteBuffer.RangeTombstone tombstone : buffer.getRangeTombstones()) {
            if (tombstone.overlapsRange(from, key == null ? FIRST_RESERVED_KEY : key)) {
                byte[] start = tombstone.range().key();
                key = Arrays.compareUnsigned(start, from) < 0 ? from : start;
            }
        }
        changedKey = key == null ? FIRST_RESERVED_KEY : key;
        return key;
    }

    @Override
    public @Nullable List<Mutation> takeMutations(byte[] to, int maxCount) {
        if (buffer.hasRangeTombstone(changedKey, to)) {
            return null;
        }
        List<Mutation> mutations = new ArrayList<>();
        for (; entry != null && entry.compareKey(to) < 0; moveCursor()) {
            if (mutations.size() == maxCount || entry.isSpilled()) {
                return null;
            }
            mutations.add(entry.toMutation());
        }
        return mutations;
    }

    @Override
    public byte @Nullable [] findLastChangedKey(byte[] from, byte[] to) {
        long address = buffer.findNextAddress(new TrieCursor(from, to, true), buffer.getVersion());
        return address == NO_ADDRESS || buffer.hasRangeTombstone(from, to)
                ? null
                : buffer.getArena().getEntry(address).copyKey();
    }

    private void moveCursor() {
        if (++keyCount % KEYS_PER_STEP == 0) {
            pacer.finishStep();
        }
        long address = buffer.findNextAddress(cursor, buffer.getVersion());
        entry = address == NO_ADDRESS ? null : buffer.getArena().getEntry(address);
    }
}
