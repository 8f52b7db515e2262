package io.blipdb.storage.buffer;

import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.cache.CachedSnapshot;
import io.blipdb.storage.index.SearchKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A snapshot whose contents never change, while drains move them from its layers into its base. */
final class BufferedSnapshot implements StoreSnapshot {
    private final SnapshotRegistry registry;

    /** Includes replaced bases, which a read in progress may still use. Guarded by the registry. */
    private final List<CachedSnapshot> retainedBases = new ArrayList<>(2);

    private final CachedSnapshot firstBase;
    private volatile LayerStack stack;

    /** Updated without synchronization, because each value is correct. */
    private volatile KeyGaps gaps;

    BufferedSnapshot(SnapshotRegistry registry, LayerStack stack, KeyGaps gaps) {
        this.registry = registry;
        this.stack = stack;
        this.gaps = gaps;
        firstBase = stack.base().retain();
        retainedBases.add(firstBase);
    }

    @Override
    public byte @Nullable [] get(byte[] key, boolean cacheOnly) {
        while (true) {
            LayerStack current = stack;
            try {
                return current.findValue(SearchKey.of(key), cacheOnly);
            } catch (IllegalStateException failure) {
                checkLayerWasRemoved(current.layers().length, failure);
            }
        }
    }

    /** See {@link LayerStack#estimateBufferedKeyCount}. */
    long estimateBufferedKeyCount(SearchKey from, SearchKey to) {
        while (true) {
            LayerStack current = stack;
            try {
                return current.estimateBufferedKeyCount(from, to);
            } catch (IllegalStateException failure) {
                checkLayerWasRemoved(current.layers().length, failure);
            }
        }
    }

    /**
     * Throws {@code failure}, of a read that began with {@code layerCount} layers, unless a drain has removed one since.
     * That closes the layer's buffer, and the read must be repeated with the remaining layers.
     */
    void checkLayerWasRemoved(int layerCount, IllegalStateException failure) {
        if (stack.layers().length == layerCount) {
            throw failure;
        }
    }

    @Override
    public StoreCursor scan(byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
        return new SnapshotCursor(this, from, to, reverse, cacheOnly);
    }

    @Override
    public boolean retainsReplacedData() {
        return firstBase.retainsReplacedData();
    }

    @Override
    public void close() {
        if (registry.removeSnapshot(this)) {
            retainedBases.forEach(CachedSnapshot::release);
        }
    }

    LayerStack getStack() {
        return stack;
    }

    void removeOldestLayer(CachedSnapshot newBase) {
        retainedBases.add(newBase.retain());
        LayerStack previous = stack;
        stack = previous.removeOldestLayer(newBase);
    }

    KeyGaps getGaps() {
        return gaps;
    }

    /** Keeps {@code found}, gaps of this snapshot that a scan of {@code scanned} has passed, for this and later ones. */
    void recordGaps(KeyGaps found, LayerStack scanned, boolean cacheOnly) {
        if (!found.isEmpty()) {
            KeyGaps known = gaps;
            gaps = known.addGaps(found);
            registry.recordGaps(found, scanned, cacheOnly);
        }
    }
}
