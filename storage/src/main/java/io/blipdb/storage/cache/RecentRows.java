package io.blipdb.storage.cache;

import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last rows that point reads fetched from one snapshot. A transaction that reads a cold row usually reads it again
 * to update it. Thread-safe, because a row has only final fields.
 */
final class RecentRows {
    private static final int SLOT_COUNT = 1024;
    private static final int MAX_ROW_BYTES = 4096;

    private record Row(long keyHash, byte[] key, byte[] value) {}

    private final Row[] rows = new Row[SLOT_COUNT];

    /** Returns null if the row is not among them. */
    byte @Nullable [] findValue(byte[] key) {
        long hash = SearchKey.hashPrefix(key, key.length);
        Row row = rows[getSlot(hash)];
        return row != null && row.keyHash() == hash && Arrays.equals(row.key(), key)
                ? row.value().clone()
                : null;
    }

    void addRow(byte[] key, byte[] value) {
        if (key.length + value.length <= MAX_ROW_BYTES) {
            long hash = SearchKey.hashPrefix(key, key.length);
            rows[getSlot(hash)] = new Row(hash, key.clone(), value.clone());
        }
    }

    private static int getSlot(long keyHash) {
        return (int) keyHash & (SLOT_COUNT - 1);
    }
}
