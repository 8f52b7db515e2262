package io.blipdb.replication.certification;

import io.blipdb.storage.Mutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The catalog keys that were written most recently, so that a node reads only those to build its next catalog. It affects no
 * verdict and is not stored. Thread-safe.
 */
public final class CatalogHistory {
    private static final int MAX_CHANGE_COUNT = 4096;

    private record Change(long version, byte[] key) {}

    private final Deque<Change> changes = new ArrayDeque<>();

    /** Every change after this version is in {@link #changes}. */
    private long oldestVersion;

    synchronized void restartAt(long version) {
        changes.clear();
        oldestVersion = version;
    }

    synchronized void recordMutation(long version, Mutation mutation) {
        if (mutation instanceof Mutation.DeleteRange) {
            restartAt(version);
            return;
        }
        changes.addLast(new Change(version, mutation.key()));
        if (changes.size() > MAX_CHANGE_COUNT) {
            oldestVersion = changes.removeFirst().version();
        }
    }

    /** Returns the keys written after the version {@code from} up to {@code to}, or null if they are not known. */
    public synchronized @Nullable List<byte[]> findChangedKeys(long from, long to) {
        if (from < oldestVersion) {
            return null;
        }
        List<byte[]> keys = new ArrayList<>();
        for (Change change : changes.reversed()) {
            if (change.version() <= from) {
                break;
            }
            if (change.version() <= to) {
                keys.add(change.key());
            }
        }
        return keys;
    }
}
