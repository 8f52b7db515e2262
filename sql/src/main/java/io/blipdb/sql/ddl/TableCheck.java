package io.blipdb.sql.ddl;

import io.blipdb.replication.Cursor;
import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.IndexEntry;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.StatementContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * CHECK TABLE: verifies, on the statement's snapshot, that each secondary index has exactly the entries of the rows.
 */
record TableCheck(Table table, StatementContext context) {
    List<String> findProblems() {
        List<String> problems = new ArrayList<>();
        long rowCount = countEntries(table.getPrimaryIndex(), _ -> true);
        for (IndexLayout index : table.getLayout().getSecondaryLayouts()) {
            if (OutdatedValues.hasOutdatedKeys(table, index.getIndex())) {
                // Nothing reads these entries, and the migration replaces them.
                continue;
            }
            long entryCount = countEntries(index.getIndex(), _ -> true);
            long indexedCount = countEntries(table.getPrimaryIndex(), row -> hasEntry(index, row));
            if (entryCount != rowCount || indexedCount != rowCount) {
                problems.add("Index '%s' has %d entries, which match %d of %d rows"
                        .formatted(index.getIndex().name(), entryCount, indexedCount, rowCount));
            }
        }
        return problems;
    }

    private boolean hasEntry(IndexLayout index, Cursor row) {
        IndexEntry entry = index.encodeEntry(table.getLayout().decodeRow(row.getValue()), row.getKey());
        return Arrays.equals(entry.value(), context.getTransaction().getUncertified(entry.key()));
    }

    private long countEntries(Index index, Predicate<Cursor> filter) {
        long count = 0;
        try (Cursor cursor = context.getTransaction().scanKeyspace(index.keyspaceId(), false)) {
            while (cursor.next()) {
                context.countKeyedRow();
                count += filter.test(cursor) ? 1 : 0;
            }
        }
        return count;
    }
}
