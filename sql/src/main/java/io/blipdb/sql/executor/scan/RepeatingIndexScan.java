package io.blipdb.sql.executor.scan;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.type.codec.KeyPart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Produces the first row of each group of index entries once for each entry, for a consumer that only counts the rows
 * of a group. An index stores no character strings, so this saves a row fetch for each further entry.
 *
 * @param scan takes no locks
 * @param groupParts the leading parts of the index, whose values identify a group
 */
public record RepeatingIndexScan(IndexScan scan, List<KeyPart> groupParts) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        try (IndexCursor cursor = scan.openCursor(frame, context)) {
            KeyRange group = null;
            while (cursor.next()) {
                if ((group == null || !group.containsKey(cursor.getKey())) && scan.loadEntry(cursor, frame, context)) {
                    group = cursor.getGroupRange(groupParts);
                }
                if (!consumer.acceptRow()) {
                    return false;
                }
            }
        }
        return true;
    }
}
