package io.blipdb.replication.certification;

import io.blipdb.storage.Mutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The catalog keys that were written most recently, so that a node reads only those to build its next catalog. It affects no
 * verdict and is not stored. It also knows when each existing key was last put, which a comparison of values cannot tell.
 * Thread-safe.
 */
public final class CatalogHistory {
    private static final int MAX_CHANGE_COUNT = 4096;

    private record Change(long version, byte[] key) {}

    private final Deque<Change> changes = new ArrayDeque<>();

    /** Every change after this version is in {@link #changes}. */
    private long oldestVersion;

    /** Has no deleted key, so the size of the catalog bounds it. */
    private final NavigableMap<byte[], Long> lastPutVersions = new TreeMap<>(Arrays::compareUnsigned);

    /** {@link #lastPutVersions} covers the versions after this one. */
    private long startVersion;

    synchronized void restartAt(long version) {
        clearChanges(version);
        lastPutVersions.clear();
        startVersion = version;
    }

    synchronized void recordMutation(long version, Mutation mutation) {
        if (mutation instanceof Mutation.DeleteRange range) {
            lastPutVersions.subMap(range.key(), range.end()).clear();
            clearChanges(version);
            return;
        }
        if (mutation instanceof Mutation.Delete) {
            lastPutVersions.remove(mutation.key());
        } else {
            lastPutVersions.put(mutation.key(), version);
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

    /** Returns false only if no existing key of {@code access} was put after {@code version}. */
    public synchronized boolean mayHavePutAfter(Access access, long version) {
        return version < startVersion
                || lastPutVersions.subMap(access.key(), access.getExclusiveEnd()).values().stream()
                        .anyMatch(putVersion -> putVersion > version);
    }

    private void clearChanges(long version) {
        changes.clear();
        oldestVersion = version;
    }
}
