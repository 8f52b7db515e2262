package io.blipdb.sql.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the rows of a system table. */
final class RowList {
    private final List<@Nullable Object[]> rows = new ArrayList<>();

    /** Adds a row of {@code values}, in which an Integer becomes a Long and a Boolean becomes YES or NO. */
    void addRow(@Nullable Object... values) {
        for (int i = 0; i < values.length; i++) {
            if (values[i] instanceof Integer number) {
                values[i] = number.longValue();
            } else if (values[i] instanceof Boolean flag) {
                values[i] = flag ? "YES" : "NO";
            }
        }
        rows.add(values);
    }

    /** Adds a row that has the values of all {@code parts}. */
    void addJoinedRow(List<?>... parts) {
        addRow(Stream.of(parts).flatMap(List::stream).toArray());
    }

    List<@Nullable Object[]> getRows() {
        return rows;
    }
}
