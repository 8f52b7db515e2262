package io.blipdb.replication.transaction;

import static java.util.Objects.requireNonNull;

import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A hash table whose nodes are the entries themselves, so that a lookup allocates nothing and loads one object. */
final class EntryIndex {
    private static final int INITIAL_BUCKET_COUNT = 16;

    private @Nullable TableEntry[] buckets = new TableEntry[INITIAL_BUCKET_COUNT];
    private int entryCount;

    static int computeHash(byte[] key, byte @Nullable [] end) {
        long hash = SearchKey.hashPrefix(key, key.length);
        return (int) (end == null ? hash : 31 * hash + SearchKey.hashPrefix(end, end.length));
    }

    /** Returns the array only for a prefetch. */
    Object getBuckets() {
        return buckets;
    }

    int getEntryCount() {
        return entryCount;
    }

    @Nullable
    TableEntry findEntry(byte[] key, byte @Nullable [] end, int hash) {
        TableEntry entry = buckets[getBucketIndex(hash)];
        while (entry != null
                && !(entry.hash == hash && Arrays.equals(entry.key, key) && Arrays.equals(entry.end, end))) {
            entry = entry.nextInBucket;
        }
        return entry;
    }

    void addEntry(TableEntry entry) {
        if (entryCount++ == buckets.length) {
            @Nullable TableEntry[] oldBuckets = buckets;
            buckets = new TableEntry[2 * oldBuckets.length];
            for (TableEntry head : oldBuckets) {
                for (TableEntry next = head; next != null; ) {
                    TableEntry moved = next;
                    next = moved.nextInBucket;
                    linkEntry(moved);
                }
            }
        }
        linkEntry(entry);
    }

    @SuppressWarnings("ReferenceEquality")
    void removeEntry(TableEntry entry) {
        entryCount--;
        TableEntry predecessor = requireNonNull(buckets[getBucketIndex(entry.hash)]);
        if (predecessor == entry) {
            buckets[getBucketIndex(entry.hash)] = entry.nextInBucket;
            return;
        }
        while (predecessor.nextInBucket != entry) {
            predecessor = requireNonNull(predecessor.nextInBucket);
        }
        predecessor.nextInBucket = entry.nextInBucket;
    }

    private void linkEntry(TableEntry entry) {
        entry.nextInBucket = buckets[getBucketIndex(entry.hash)];
        buckets[getBucketIndex(entry.hash)] = entry;
    }

    private int getBucketIndex(int hash) {
        return hash & (buckets.length - 1);
    }
}
