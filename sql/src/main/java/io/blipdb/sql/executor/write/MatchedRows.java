package io.blipdb.sql.executor.write;

import io.blipdb.replication.RowKey;
import java.util.HashSet;
import java.util.Set;

/** The target rows that a join has produced so far; it can produce one many times, but changes it only once. */
final class MatchedRows {
    private final Set<MatchedRow> rows = new HashSet<>();

    private record MatchedRow(int keySlot, RowKey key) {}

    /** Returns false if {@code source} has already matched the row with {@code key}. */
    boolean addRow(TargetSlots source, byte[] key) {
        return rows.add(new MatchedRow(source.keySlot(), new RowKey(key)));
    }
}
