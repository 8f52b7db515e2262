package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.EntryArena.NO_ADDRESS;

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
        return base.findValue(key, cacheOnly);
    }

    /** Counts the buffered entries in a range, including tombstones and overwrites of older layers. */
    long countBufferedKeys(SearchKey from, SearchKey to) {
        long keyCount = 0;
        for (Layer layer : layers) {
            var cursor = new TrieCursor(from.bytes(), to.bytes(), false);
            while (layer.buffer().findNextAddress(cursor, layer.version()) != NO_ADDRESS) {
                keyCount++;
            }
        }
        return keyCount;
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
