package io.blipdb.storage.buffer;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.cache.CachedSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/** The current layers of a store and the open snapshots of them, from one checkpoint installation to the next. */
final class SnapshotRegistry {
    private final Set<BufferedSnapshot> snapshots = new HashSet<>();

    /** The gaps that readers are checking against earlier writes, less the keys that were put since they began. */
    private final Map<Object, KeyGaps> candidateGapsByReader = new HashMap<>();

    private LayerStack stack;
    private KeyGaps gaps = KeyGaps.NONE;
    private boolean closed;

    /** Takes over the caller's reference to {@code base}. */
    SnapshotRegistry(WriteBuffer buffer, CachedSnapshot base) {
        this.stack = new LayerStack(new Layer[] {Layer.of(buffer)}, base);
    }

    synchronized BufferedSnapshot createSnapshot() {
        checkState(!closed, "The store is closed");
        var snapshot = new BufferedSnapshot(this, stack, gaps);
        snapshots.add(snapshot);
        return snapshot;
    }

    synchronized boolean removeSnapshot(BufferedSnapshot snapshot) {
        boolean wasOpen = snapshots.remove(snapshot);
        if (wasOpen) {
            closeBuffersIfUnused();
        }
        return wasOpen;
    }

    /** Makes {@code mutations}, which were applied to the newest buffer, visible to later snapshots. */
    synchronized void publishWrite(WriteBuffer buffer, List<Mutation> mutations) {
        stack = stack.replaceNewestLayer(Layer.of(buffer));
        gaps = gaps.applyMutations(mutations);
        candidateGapsByReader.replaceAll((_, candidates) -> candidates.applyMutations(mutations));
    }

    /** Earlier snapshots keep the empty newest buffer, which equals {@code buffer} at their version of 0. */
    synchronized void replaceEmptyBuffer(WriteBuffer buffer) {
        stack = stack.replaceNewestLayer(Layer.of(buffer));
        gaps = KeyGaps.NONE;
        candidateGapsByReader.replaceAll((_, _) -> KeyGaps.NONE);
    }

    /** Gives later snapshots what remains of {@code found}, gaps of {@code scanned}. The writer does not wait for it. */
    void recordGaps(KeyGaps found, LayerStack scanned, boolean cacheOnly) {
        var reader = new Object();
        LayerStack current;
        synchronized (this) {
            current = stack;
            candidateGapsByReader.put(reader, found);
        }
        int changedLayerCount = current.countChangedLayers(scanned);
        KeyGaps checked = KeyGaps.NONE;
        try {
            checked = changedLayerCount < 0 ? checked : current.excludeLiveKeys(found, changedLayerCount, cacheOnly);
        } finally {
            synchronized (this) {
                gaps = gaps.addGaps(checked.intersectGaps(requireNonNull(candidateGapsByReader.remove(reader))));
            }
        }
    }

    synchronized void addBuffer(WriteBuffer buffer) {
        stack = stack.addNewestLayer(Layer.of(buffer));
    }

    synchronized CachedSnapshot getBase() {
        return stack.base();
    }

    /** Returns the versions at which the oldest buffer is read. Once it is sealed, no others can appear. */
    synchronized Set<Long> listOldestBufferVersions() {
        Set<Long> versions = new HashSet<>();
        versions.add(getOldestVersion(stack));
        for (BufferedSnapshot snapshot : snapshots) {
            if (snapshot.getStack().layers().length > 0) {
                versions.add(getOldestVersion(snapshot.getStack()));
            }
        }
        return versions;
    }

    /**
     * Moves every reader of the oldest buffer to the backing snapshot of its version, so that a long transaction
     * retains no buffer. Takes over the caller's references.
     */
    void removeOldestBuffer(NavigableMap<Long, CachedSnapshot> baseByVersion) {
        CachedSnapshot previousBase = getBase();
        synchronized (this) {
            stack = stack.removeOldestLayer(baseByVersion.lastEntry().getValue().retain());
            for (BufferedSnapshot snapshot : snapshots) {
                if (snapshot.getStack().layers().length > 0) {
                    snapshot.removeOldestLayer(
                            requireNonNull(baseByVersion.get(getOldestVersion(snapshot.getStack()))));
                }
            }
        }
        baseByVersion.values().forEach(CachedSnapshot::release);
        previousBase.releaseRecentRows();
        previousBase.release();
    }

    /** No drain may be running. Open snapshots stay valid. */
    synchronized void close() {
        if (!closed) {
            closed = true;
            stack.base().closeCache();
            stack.base().release();
            closeBuffersIfUnused();
        }
    }

    private void closeBuffersIfUnused() {
        if (closed && snapshots.isEmpty()) {
            for (Layer layer : stack.layers()) {
                layer.buffer().close();
            }
        }
    }

    private static long getOldestVersion(LayerStack stack) {
        return stack.layers()[stack.layers().length - 1].version();
    }
}
