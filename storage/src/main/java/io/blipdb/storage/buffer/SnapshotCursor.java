package io.blipdb.storage.buffer;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A cursor of a {@link BufferedSnapshot}. It opens the layers for one section of its range at a time, which ends at the
 * next of the snapshot's {@link KeyGaps}. When a drain removes a layer, it reopens behind its current key.
 */
final class SnapshotCursor implements StoreCursor, BaseCursor.SkipListener {
    private static final String NOT_POSITIONED = "The cursor is not positioned on an entry";

    /** Stepping over this many deleted keys takes longer than opening a section. */
    private static final int MIN_GAP_KEY_COUNT = 64;

    private final BufferedSnapshot snapshot;
    private final byte[] from;
    private final byte[] to;
    private final boolean reverse;
    private final boolean cacheOnly;
    private byte[] sectionFrom;
    private byte[] sectionTo;

    /** The gap at which the section ends, or null if it is the last one. */
    private @Nullable KeyGap nextGap;

    private @Nullable BaseCursor baseCursor;
    private @Nullable LayerCursor newestLayer;
    private int layerCount;

    /** Set during a step. */
    private @Nullable LayerStack currentStack;

    /** The entries that were skipped after {@code key}, which a reopened cursor must pass again. */
    private int skippedCount;

    /** A shorter run is not recorded, so that a long scan does not replace all gaps. */
    private long minRecordedKeyCount = MIN_GAP_KEY_COUNT;

    /** Whether live keys may lie between a cursor's previous key and its next one. */
    private boolean hasSkippedEntries;

    private byte @Nullable [] key;
    private boolean exhausted;
    private boolean recordsCount;
    private long entryCount;

    SnapshotCursor(BufferedSnapshot snapshot, byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
        this.snapshot = snapshot;
        this.from = from;
        this.to = to;
        this.sectionFrom = from;
        this.sectionTo = to;
        this.reverse = reverse;
        this.cacheOnly = cacheOnly;
        this.exhausted = Arrays.compareUnsigned(from, to) >= 0;
    }

    @Override
    public boolean next() {
        if (exhausted) {
            return false;
        }
        LayerStack stack = snapshot.getStack();
        while (!tryStep(stack)) {
            stack = snapshot.getStack();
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
        try {
            int skipCount = LayerCursor.skipEntries(newestLayer, baseCursor, stack.layers(), bound, maxCount);
            hasSkippedEntries |= skipCount > 0;
            entryCount += skipCount;
            skippedCount += skipCount;
            return skipCount;
        } catch (IllegalStateException failure) {
            snapshot.checkLayerWasRemoved(layerCount, failure);
            return 0;
        }
    }

    @Override
    public OptionalLong findEntryCount() {
        recordsCount = true;
        LayerStack stack = snapshot.getStack();
        try {
            return stack.layers().length == 0
                    ? OptionalLong.empty()
                    : stack.layers()[0].buffer().getRangeCounts().findCount(from, to, stack, cacheOnly);
        } catch (IllegalStateException failure) {
            snapshot.checkLayerWasRemoved(stack.layers().length, failure);
            return OptionalLong.empty();
        }
    }

    @Override
    public byte[] getKey() {
        checkState(key != null, NOT_POSITIONED);
        return key;
    }

    @Override
    public byte[] getValue() {
        return readValue(false);
    }

    @Override
    public byte[] getValuePrefix() {
        return readValue(true);
    }

    @Override
    public void close() {
        exhausted = true;
        closeBaseCursor();
    }

    @Override
    public void onSkippedRun(int layerIndex, byte @Nullable [] previousKey, byte @Nullable [] nextKey, long keyCount) {
        if (keyCount >= minRecordedKeyCount && !hasSkippedEntries) {
            minRecordedKeyCount = keyCount + 1;
            byte[] lowerKey = reverse ? nextKey : previousKey;
            byte[] upperKey = reverse ? previousKey : nextKey;
            recordGap(
                    layerIndex,
                    lowerKey == null ? sectionFrom : KeyGap.getSuccessor(lowerKey),
                    upperKey == null ? sectionTo : upperKey);
        }
    }

    private byte[] readValue(boolean prefixOnly) {
        checkState(!exhausted && baseCursor != null, NOT_POSITIONED);
        try {
            return LayerCursor.readValue(newestLayer, baseCursor, prefixOnly);
        } catch (IllegalStateException failure) {
            snapshot.checkLayerWasRemoved(layerCount, failure);
            return requireNonNull(snapshot.get(getKey(), cacheOnly));
        }
    }

    /** Returns false if a drain has closed a buffer of {@code stack}. {@code key} is then still a position to reopen at. */
    private boolean tryStep(LayerStack stack) {
        currentStack = stack;
        try {
            if (stack.layers().length != layerCount) {
                for (; skippedCount > 0; skippedCount--) {
                    key = requireNonNull(findNextKey(stack));
                }
            }
            key = findNextKey(stack);
            skippedCount = 0;
            return true;
        } catch (IllegalStateException failure) {
            snapshot.checkLayerWasRemoved(stack.layers().length, failure);
            return false;
        } finally {
            currentStack = null;
        }
    }

    private byte @Nullable [] findNextKey(LayerStack stack) {
        byte[] nextKey;
        if (key == null) {
            nextKey = openSection(stack, from, to);
        } else if (baseCursor != null && stack.layers().length == layerCount) {
            nextKey = LayerCursor.findNextKey(newestLayer, baseCursor, stack.layers());
        } else {
            nextKey = reverse ? openSection(stack, from, key) : openSection(stack, KeyGap.getSuccessor(key), to);
        }
        while (nextKey == null && nextGap != null) {
            nextKey = reverse
                    ? openSection(stack, from, nextGap.getStart().bytes())
                    : openSection(stack, nextGap.getEnd().bytes(), to);
        }
        return nextKey;
    }

    /** Opens the first section of a range, and returns its first key in the cursor's direction. */
    private byte @Nullable [] openSection(LayerStack stack, byte[] rangeFrom, byte[] rangeTo) {
        closeBaseCursor();
        hasSkippedEntries = false;
        SearchKey start = SearchKey.of(rangeFrom);
        SearchKey end = SearchKey.of(rangeTo);
        nextGap = start.isBefore(end) ? snapshot.getGaps().findFirstGap(start, end, reverse) : null;
        if (nextGap != null && reverse) {
            start = nextGap.getEnd();
        } else if (nextGap != null) {
            end = nextGap.getStart();
        }
        if (!start.isBefore(end)) {
            return null;
        }
        sectionFrom = start.bytes();
        sectionTo = end.bytes();
        byte[] firstKey = openLayers(stack, start, end);
        if (firstKey == null && nextGap != null) {
            // Extends the gap, whose parts would otherwise stay apart after the key between them is deleted.
            recordGap(0, sectionFrom, sectionTo);
        }
        return firstKey;
    }

    private byte @Nullable [] openLayers(LayerStack stack, SearchKey start, SearchKey end) {
        layerCount = stack.layers().length;
        var base = new BaseCursor(stack.openBaseCursor(start, end, reverse, cacheOnly), layerCount, this);
        baseCursor = base;
        newestLayer = null;
        for (int index = layerCount - 1; index >= 0; index--) {
            boolean hasRangeTombstone = stack.layers()[index].buffer().hasRangeTombstone(sectionFrom, sectionTo);
            newestLayer = new LayerCursor(
                    index,
                    new TrieCursor(sectionFrom, sectionTo, reverse),
                    newestLayer,
                    base,
                    cacheOnly,
                    hasRangeTombstone);
        }
        return LayerCursor.findNextKey(newestLayer, base, stack.layers());
    }

    /** The layers from {@code layerIndex} on have no key in the range. The newer ones may have some. */
    private void recordGap(int layerIndex, byte[] start, byte[] end) {
        LayerStack stack = requireNonNull(currentStack);
        snapshot.recordGaps(
                stack.excludeLiveKeys(KeyGaps.ofRange(start, end), layerIndex, cacheOnly), stack, cacheOnly);
    }

    private void closeBaseCursor() {
        if (baseCursor != null) {
            baseCursor.getCursor().close();
            baseCursor = null;
        }
    }
}
