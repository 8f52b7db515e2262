package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Reads a table in a form that is equal on MySQL, MariaDB and BlipDB exactly if its columns and values are. */
final class TableContents {
    private TableContents() {}

    /** Returns a line for each column, and then the sorted rows. It sets the session's time zone. */
    static List<String> readTable(Connection connection, String database, String table) throws SQLException {
        executeSql(connection, "SET time_zone = '+00:00'");
        List<List<String>> columns = Lists.partition(executeSql(connection, """
                        SELECT column_name, data_type, is_nullable, collation_name FROM information_schema.columns
                        WHERE table_schema = '%s' AND table_name = '%s' ORDER BY ordinal_position""".formatted(database, table)), 4);
        List<String> lines = new ArrayList<>(Lists.transform(columns, List::toString));
        if (!columns.isEmpty()) {
            List<String> items = Lists.transform(columns, column -> formatItem(column.get(0), column.get(1)));
            List<String> values =
                    executeSql(connection, "SELECT %s FROM %s.%s".formatted(String.join(", ", items), database, table));
            Lists.partition(values, items.size()).stream()
                    .map(List::toString)
                    .sorted()
                    .forEach(lines::add);
        }
        return lines;
    }

    private static String formatItem(String column, String dataType) {
        String template = switch (dataType) {
            // The text of these types omits digits.
            case "float", "double" -> "CAST(`%1$s` AS DOUBLE)";
            case "json" -> "HEX(CONCAT(`%1$s`))";
            case "enum", "set" -> "CONCAT(CAST(`%1$s` + 0 AS UNSIGNED), ':', HEX(`%1$s`))";
            case "char", "varchar", "binary", "varbinary", "bit", "point" -> "HEX(`%1$s`)";
            default -> dataType.matches(".*(text|blob)") ? "HEX(`%1$s`)" : "CONCAT(`%1$s`)";
        };
        return template.formatted(column);
    }
}
