package io.blipdb.storage.buffer;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.cache.CachedSnapshot;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/** The current layers of a store and the open snapshots of them, from one checkpoint installation to the next. */
final class SnapshotRegistry {
    private final Set<BufferedSnapshot> snapshots = new HashSet<>();
    private final ScanStartCache scanStarts = new ScanStartCache();
    private LayerStack stack;
    private long scanStartVersion;
    private boolean closed;

    /** Takes over the caller's reference to {@code base}. */
    SnapshotRegistry(WriteBuffer buffer, CachedSnapshot base) {
        this.stack = new LayerStack(new Layer[] {Layer.of(buffer)}, base);
    }

    synchronized BufferedSnapshot createSnapshot() {
        checkState(!closed, "The store is closed");
        var snapshot = new BufferedSnapshot(this, stack, scanStarts, scanStartVersion);
        snapshots.add(snapshot);
        return snapshot;
    }

    synchronized boolean removeSnapshot(BufferedSnapshot snapshot) {
        return snapshots.remove(snapshot);
    }

    /** Makes {@code mutations}, which were applied to the newest buffer, visible to later snapshots. */
    void publishWrite(WriteBuffer buffer, List<Mutation> mutations) {
        long version = scanStarts.recordWrite(mutations);
        synchronized (this) {
            scanStartVersion = version;
            stack = stack.replaceNewestLayer(Layer.of(buffer));
        }
    }

    /** Earlier snapshots keep the empty newest buffer, which equals {@code buffer} at their version of 0. */
    void replaceEmptyBuffer(WriteBuffer buffer) {
        long version = scanStarts.recordUnknownWrite();
        synchronized (this) {
            scanStartVersion = version;
            stack = stack.replaceNewestLayer(Layer.of(buffer));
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
     * retains no heap. Takes over the caller's references.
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
        retireBase(previousBase);
    }

    /** No drain may be running. Open snapshots stay valid. */
    synchronized void close() {
        if (!closed) {
            closed = true;
            retireBase(stack.base());
        }
    }

    private static void retireBase(CachedSnapshot base) {
        base.disableCache();
        base.release();
    }

    private static long getOldestVersion(LayerStack stack) {
        return stack.layers()[stack.layers().length - 1].version();
    }
}
