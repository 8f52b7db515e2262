package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.EntryArena.NO_ADDRESS;

import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.cache.CachedSnapshot;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The immutable contents of the store at one instant: write buffers, newest first, over a backing snapshot. */
record LayerStack(Layer[] layers, CachedSnapshot base) {
    byte @Nullable [] findValue(SearchKey key, boolean cacheOnly) {
        for (Layer layer : layers) {
            WriteBuffer buffer = layer.buffer();
            long address = buffer.findAddress(key.bytes(), layer.version());
            if (buffer.isRangeDeleted(key.bytes(), address, layer.version())) {
                return null;
            }
            if (address != NO_ADDRESS) {
                Entry entry = buffer.getArena().getEntry(address);
                return entry.isTombstone() ? null : entry.copyValue();
            }
        }
        return base.findValue(key, hasWholeOldestBuffer(), cacheOnly);
    }

    StoreCursor openBaseCursor(SearchKey from, SearchKey to, boolean reverse, boolean cacheOnly) {
        return base.openCursor(from, to, hasWholeOldestBuffer(), reverse, cacheOnly);
    }

    /** A buffer is sealed before the next one is added, and the oldest one is the next to be drained. */
    private boolean hasWholeOldestBuffer() {
        return layers.length > 1;
    }

    /** Estimates the buffered entries in a range, including tombstones and overwrites of older layers. */
    long estimateBufferedKeyCount(SearchKey from, SearchKey to) {
        long keyCount = 0;
        for (Layer layer : layers) {
            keyCount += layer.buffer().estimateKeyCount(from.bytes(), to.bytes(), layer.version());
        }
        return keyCount;
    }

    /**
     * Returns {@code gaps} without the keys that the newest {@code layerCount} layers put. With {@code cacheOnly} it
     * returns no gaps rather than examine many keys.
     */
    KeyGaps excludeLiveKeys(KeyGaps gaps, int layerCount, boolean cacheOnly) {
        KeyGaps remaining = gaps;
        long remainingCount = cacheOnly ? 2 * CacheMissException.MAX_SKIPPED_KEY_COUNT : Long.MAX_VALUE;
        for (int index = 0; index < layerCount && !remaining.isEmpty(); index++) {
            WriteBuffer buffer = layers[index].buffer();
            TrieCursor cursor = remaining.createTrieCursor();
            for (long address; (address = buffer.findNextAddress(cursor, layers[index].version())) != NO_ADDRESS; ) {
                if (--remainingCount < 0) {
                    return KeyGaps.NONE;
                }
                Entry entry = buffer.getArena().getEntry(address);
                remaining = entry.isTombstone() ? remaining : remaining.excludeKey(entry.copyKey());
            }
        }
        return remaining;
    }

    /** Returns how many of the newest layers hold the writes since {@code earlier}, or -1 if some are drained. */
    int countChangedLayers(LayerStack earlier) {
        for (int index = 0; index < layers.length && earlier.layers.length > 0; index++) {
            if (layers[index].buffer().equals(earlier.layers[0].buffer())) {
                return layers[index].version() == earlier.layers[0].version() ? index : index + 1;
            }
        }
        return -1;
    }

    LayerStack addNewestLayer(Layer layer) {
        Layer[] extended = new Layer[layers.length + 1];
        extended[0] = layer;
        System.arraycopy(layers, 0, extended, 1, layers.length);
        return new LayerStack(extended, base);
    }

    LayerStack replaceNewestLayer(Layer layer) {
        Layer[] copy = layers.clone();
        copy[0] = layer;
        return new LayerStack(copy, base);
    }

    /** Returns the same contents, given that {@code newBase} equals the oldest layer applied to the current base. */
    LayerStack removeOldestLayer(CachedSnapshot newBase) {
        return new LayerStack(Arrays.copyOf(layers, layers.length - 1), newBase);
    }
}
