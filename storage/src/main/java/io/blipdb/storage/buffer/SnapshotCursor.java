package io.blipdb.storage.buffer;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A cursor of a {@link BufferedSnapshot}. When a drain removes a layer, it reopens behind its current key. */
final class SnapshotCursor implements StoreCursor {
    private static final String NOT_POSITIONED = "The cursor is not positioned on an entry";

    private final BufferedSnapshot snapshot;
    private final byte[] from;
    private final byte[] to;
    private final boolean reverse;
    private final boolean cacheOnly;
    private @Nullable StoreCursor baseCursor;
    private @Nullable LayerCursor newestLayer;
    private int layerCount;

    /** Set from a skip to the next step, during which {@code key} is outdated and the cursor cannot reopen. */
    private @Nullable LayerStack pinnedStack;

    private byte @Nullable [] key;
    private boolean exhausted;
    private boolean recordsCount;
    private long entryCount;

    SnapshotCursor(BufferedSnapshot snapshot, byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
        this.snapshot = snapshot;
        this.from = from;
        this.to = to;
        this.reverse = reverse;
        this.cacheOnly = cacheOnly;
        this.exhausted = Arrays.compareUnsigned(from, to) >= 0;
    }

    @Override
    public boolean next() {
        if (exhausted) {
            return false;
        }
        LayerStack stack = pinnedStack == null ? snapshot.getStack() : pinnedStack;
        pinnedStack = null;
        if (key == null || baseCursor == null) {
            key = reverse
                    ? openRange(stack, from, to)
                    : snapshot.findFirstKey(from, to, start -> openRange(stack, start, to));
        } else if (stack.layers().length == layerCount) {
            key = LayerCursor.findNextKey(newestLayer, baseCursor, stack.layers());
        } else {
            key = reverse ? openRange(stack, from, key) : openRange(stack, Arrays.copyOf(key, key.length + 1), to);
        }
        exhausted = key == null;
        if (!exhausted) {
            entryCount++;
        } else if (recordsCount && stack.layers().length > 0) {
            Layer newest = stack.layers()[0];
            newest.buffer().getRangeCounts().recordCount(from, to, newest.version(), entryCount);
        }
        return !exhausted;
    }

    @Override
    public int skipEntries(byte @Nullable [] bound, int maxCount) {
        LayerStack stack = snapshot.getStack();
        if (exhausted || reverse || baseCursor == null || stack.layers().length != layerCount) {
            return 0;
        }
        pinnedStack = stack;
        int skipCount = LayerCursor.skipEntries(newestLayer, baseCursor, stack.layers(), bound, maxCount);
        entryCount += skipCount;
        return skipCount;
    }

    @Override
    public OptionalLong findEntryCount() {
        recordsCount = true;
        LayerStack stack = snapshot.getStack();
        return stack.layers().length == 0
                ? OptionalLong.empty()
                : stack.layers()[0].buffer().getRangeCounts().findCount(from, to, stack, cacheOnly);
    }

    @Override
    public byte[] getKey() {
        checkState(key != null, NOT_POSITIONED);
        return key;
    }

    @Override
    public byte[] getValue() {
        checkState(!exhausted && baseCursor != null, NOT_POSITIONED);
        return LayerCursor.readValue(newestLayer, baseCursor, false);
    }

    @Override
    public byte[] getValuePrefix() {
        checkState(!exhausted && baseCursor != null, NOT_POSITIONED);
        return LayerCursor.readValue(newestLayer, baseCursor, true);
    }

    @Override
    public void close() {
        exhausted = true;
        closeBaseCursor();
    }

    /** Returns the first key of the range in the cursor's direction. */
    private byte @Nullable [] openRange(LayerStack stack, byte[] rangeStart, byte[] rangeEnd) {
        closeBaseCursor();
        SearchKey start = SearchKey.of(rangeStart);
        SearchKey end = SearchKey.of(rangeEnd);
        StoreCursor base = stack.base().openCursor(start, end, reverse, cacheOnly);
        baseCursor = base;
        layerCount = stack.layers().length;
        newestLayer = null;
        for (int index = layerCount - 1; index >= 0; index--) {
            boolean hasRangeTombstone = stack.layers()[index].buffer().hasRangeTombstone(rangeStart, rangeEnd);
            newestLayer = new LayerCursor(
                    index,
                    new TrieCursor(rangeStart, rangeEnd, reverse),
                    newestLayer,
                    base,
                    cacheOnly,
                    hasRangeTombstone);
        }
        return LayerCursor.findNextKey(newestLayer, base, stack.layers());
    }

    private void closeBaseCursor() {
        if (baseCursor != null) {
            baseCursor.close();
            baseCursor = null;
        }
    }
}
