package io.blipdb.binlog.source;

import io.blipdb.sql.rowevent.RowEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a source committed at once. Without {@code definition} and {@code rowEvents} it only moves the position.
 *
 * @param definition precedes the rows; both are present for CREATE TABLE ... SELECT
 * @param isNontransactional whether the rows belong to tables of an engine without transactions
 * @param gtid empty if the source assigned none
 * @param timestampMillis 0 for an event between transactions
 * @param sizeBytes the size in the binary log
 */
public record SourceTransaction(
        @Nullable QueryEvent definition,
        List<RowEvent> rowEvents,
        boolean isNontransactional,
        String gtid,
        SourcePosition end,
        long timestampMillis,
        long sizeBytes) {
    static String describeEvent(String gtid, String file, long endOffset) {
        return (gtid.isEmpty() ? "" : "GTID " + gtid + ", ") + file + ", end_log_pos " + endOffset;
    }

    public String describe() {
        return describeEvent(gtid, end.file(), end.offset());
    }
}
