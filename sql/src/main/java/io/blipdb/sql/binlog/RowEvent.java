package io.blipdb.sql.binlog;

import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes of one kind to the rows of one table. An image has one cell for each of its columns; see {@link SourceColumn}.
 *
 * @param beforeColumns empty for an insert
 * @param afterColumns empty for a delete
 */
public record RowEvent(
        TableMapEventData table,
        Kind kind,
        boolean isFromMariaDb,
        boolean checksForeignKeys,
        BitSet beforeColumns,
        BitSet afterColumns,
        List<Change> changes)
        implements EventData {
    public enum Kind {
        INSERT,
        UPDATE,
        DELETE
    }

    public record Change(
            @Nullable Object[] before, @Nullable Object[] after) {}
}
