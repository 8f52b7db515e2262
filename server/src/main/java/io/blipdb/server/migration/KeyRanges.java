package io.blipdb.server.migration;

import io.blipdb.sql.parser.SqlText;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides tables into ranges of their primary keys, as threads ask for them. Thread-safe. */
final class KeyRanges {
    static final int RANGE_ROW_COUNT = 20_000;

    /** The rows of a table that match {@code condition}. */
    record Range(TableLayout layout, String condition) {}

    /** The rows whose key is above the literal {@code lowerBound}, or all if that is null. */
    private record Remainder(TableLayout layout, @Nullable String lowerBound) {}

    private final Deque<Remainder> remainders = new ArrayDeque<>();

    KeyRanges(List<TableLayout> layouts) {
        layouts.forEach(layout -> remainders.add(new Remainder(layout, null)));
    }

    /** Returns null once no range is left. Finds the range's end on {@code source}. */
    synchronized @Nullable Range takeRange(Connection source) throws SQLException {
        Remainder remainder = remainders.poll();
        if (remainder == null) {
            return null;
        }
        TableLayout layout = remainder.layout();
        TableLayout.Column column = layout.rangeColumn();
        if (column == null) {
            return new Range(layout, "TRUE");
        }
        String condition = remainder.lowerBound() == null ? "TRUE" : column.name() + " > " + remainder.lowerBound();
        try (Statement query = source.createStatement()) {
            query.setEscapeProcessing(false);
            ResultSet end = query.executeQuery(
                    "SELECT %s AS range_end FROM %s AS source WHERE %s ORDER BY source.%s LIMIT 1 OFFSET %d"
                            .formatted(
                                    column.formatSelection(),
                                    layout.table().formatName(),
                                    condition,
                                    column.name(),
                                    RANGE_ROW_COUNT - 1));
            if (!end.next()) {
                return new Range(layout, condition);
            }
            String upperBound = column.formatLiteral(end.getBytes(1));
            // A key that its literal does not denote exactly would be found again forever.
            if (upperBound.equals(remainder.lowerBound()) || SqlText.hasRawBytes(upperBound)) {
                return new Range(layout, condition);
            }
            remainders.add(new Remainder(layout, upperBound));
            return new Range(layout, condition + " AND " + column.name() + " <= " + upperBound);
        }
    }
}
