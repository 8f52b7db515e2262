package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.EntryArena.NO_ADDRESS;

import io.blipdb.storage.CacheMissException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Merges one layer of a {@link LayerStack} with everything older. Like {@link TrieCursor}, it retains no buffer. */
final class LayerCursor {
    private final int layerIndex;
    private final TrieCursor trieCursor;
    private final @Nullable LayerCursor olderLayer;
    private final BaseCursor baseCursor;
    private final boolean cacheOnly;
    private final boolean hasRangeTombstone;
    private long address;
    private @Nullable Entry entry;
    private byte @Nullable [] entryKey;
    private byte @Nullable [] olderKey;

    /** Negative if the current key is only in this layer, positive if it is only in older ones, else zero. */
    private int order;

    LayerCursor(
            int layerIndex,
            TrieCursor trieCursor,
            @Nullable LayerCursor olderLayer,
            BaseCursor baseCursor,
            boolean cacheOnly,
            boolean hasRangeTombstone) {
        this.layerIndex = layerIndex;
        this.trieCursor = trieCursor;
        this.olderLayer = olderLayer;
        this.baseCursor = baseCursor;
        this.cacheOnly = cacheOnly;
        this.hasRangeTombstone = hasRangeTombstone;
    }

    /** Moves {@code cursor}, or {@code baseCursor} if it is null, and returns the key, or null at the end. */
    static byte @Nullable [] findNextKey(@Nullable LayerCursor cursor, BaseCursor baseCursor, Layer[] layers) {
        return cursor == null ? baseCursor.findNextKey() : cursor.findNextKey(layers);
    }

    /** Implements {@link SnapshotCursor#skipEntries} within the one layer, or the base, that has the current key. */
    static int skipEntries(
            @Nullable LayerCursor cursor,
            BaseCursor baseCursor,
            Layer[] layers,
            byte @Nullable [] bound,
            int maxCount) {
        if (cursor == null) {
            return baseCursor.getCursor().skipEntries(bound, maxCount);
        }
        if (cursor.order == 0 || cursor.hasRangeTombstone) {
            return 0;
        }
        Layer layer = layers[cursor.layerIndex];
        return cursor.order > 0
                ? skipEntries(
                        cursor.olderLayer, baseCursor, layers, chooseLesserBound(bound, cursor.entryKey), maxCount)
                : layer.buffer()
                        .skipLiveEntries(
                                cursor.trieCursor,
                                layer.version(),
                                chooseLesserBound(bound, cursor.olderKey),
                                maxCount);
    }

    /** Returns the lesser of two bounds, of which null is the greatest. */
    private static byte @Nullable [] chooseLesserBound(byte @Nullable [] first, byte @Nullable [] second) {
        return first == null || (second != null && Arrays.compareUnsigned(second, first) < 0) ? second : first;
    }

    /** Returns the value of the key that {@link #findNextKey} returned for the same arguments. */
    static byte[] readValue(@Nullable LayerCursor cursor, BaseCursor baseCursor, boolean prefixOnly) {
        for (LayerCursor source = cursor; source != null; source = source.olderLayer) {
            if (source.order <= 0 && source.entry != null) {
                return prefixOnly ? source.entry.copyValuePrefix() : source.entry.copyValue();
            }
        }
        return prefixOnly
                ? baseCursor.getCursor().getValuePrefix()
                : baseCursor.getCursor().getValue();
    }

    private byte @Nullable [] findNextKey(Layer[] layers) {
        WriteBuffer buffer = layers[layerIndex].buffer();
        long version = layers[layerIndex].version();
        byte[] previousKey = order <= 0 ? entryKey : olderKey;
        for (int skipCount = 0; !cacheOnly || skipCount < CacheMissException.MAX_SKIPPED_KEY_COUNT; skipCount++) {
            if (order <= 0) {
                address = buffer.findNextAddress(trieCursor, version);
                entry = address == NO_ADDRESS ? null : buffer.getArena().getEntry(address);
                entryKey = entry == null ? null : entry.copyKey();
            }
            if (order >= 0) {
                olderKey = findNextKey(olderLayer, baseCursor, layers);
            }
            order = compareKeys();
            byte[] key = order <= 0 ? entryKey : olderKey;
            if (key == null || isLive(key, buffer, version)) {
                if (skipCount > 0) {
                    baseCursor.getListener().onSkippedRun(layerIndex, previousKey, key, skipCount);
                }
                return key;
            }
        }
        throw new CacheMissException();
    }

    private int compareKeys() {
        if (entryKey == null || olderKey == null) {
            return entryKey == null ? 1 : -1;
        }
        int ascendingOrder = Arrays.compareUnsigned(entryKey, olderKey);
        return trieCursor.isReverse() ? -ascendingOrder : ascendingOrder;
    }

    private boolean isLive(byte[] key, WriteBuffer buffer, long version) {
        if (order <= 0 && entry != null && entry.isTombstone()) {
            return false;
        }
        return !hasRangeTombstone || !buffer.isRangeDeleted(key, order > 0 ? NO_ADDRESS : address, version);
    }
}
