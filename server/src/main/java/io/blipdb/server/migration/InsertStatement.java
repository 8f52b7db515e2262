package io.blipdb.server.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Utf8;
import io.blipdb.server.migration.TableLayout.Column;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Builds the INSERT of rows that start with the values of {@link Column#formatSelection}. */
final class InsertStatement {
    private InsertStatement() {}

    /** {@code suffix} follows the last row. */
    static PreparedStatement prepareInsert(
            Connection target, TableLayout layout, List<List<byte @Nullable []>> rows, String suffix)
            throws SQLException {
        List<Column> columns = layout.columns();
        List<Object> parameters = new ArrayList<>();
        var rowList = new StringJoiner(",");
        for (List<byte @Nullable []> row : rows) {
            var valueList = new StringJoiner(",", "(", ")");
            for (int index = 0; index < columns.size(); index++) {
                valueList.add(formatValue(columns.get(index), row.get(index), parameters));
            }
            rowList.add(valueList.toString());
        }
        PreparedStatement insert = target.prepareStatement("INSERT INTO %s (%s) VALUES %s%s"
                .formatted(
                        layout.table().formatName(),
                        columns.stream().map(Column::name).collect(joining(",")),
                        rowList,
                        suffix));
        for (int index = 0; index < parameters.size(); index++) {
            insert.setObject(index + 1, parameters.get(index));
        }
        return insert;
    }

    private static String formatValue(Column column, byte @Nullable [] value, List<Object> parameters)
            throws SQLException {
        if (column.isGenerated()) {
            return "DEFAULT";
        }
        if (value == null) {
            return "NULL";
        }
        if (column.isBinary()) {
            parameters.add(value);
            return "?";
        }
        if (!Utf8.isWellFormed(value)) {
            throw new SQLException(
                    column.name() + " holds malformed text, whose rows `blipdb migrate check` names", "HY000", 1300);
        }
        String text = new String(value, UTF_8);
        if (column.isJson()) {
            return JsonDocuments.formatExpression(text);
        }
        parameters.add(text);
        return "?";
    }
}
