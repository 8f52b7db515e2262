package io.blipdb.server.command;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Left-aligned columns for a terminal. */
final class TextTable {
    private static final int COLUMN_GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] columnWidths;

    TextTable(String... headings) {
        columnWidths = new int[headings.length];
        addRow((Object[]) headings);
    }

    void addRow(Object... cells) {
        List<String> row = Arrays.stream(cells).map(Object::toString).toList();
        Arrays.setAll(
                columnWidths,
                index -> Math.max(columnWidths[index], row.get(index).length()));
        rows.add(row);
    }

    void printRows() {
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int index = 0; index < columnWidths.length; index++) {
                line.append(Strings.padEnd(row.get(index), columnWidths[index] + COLUMN_GAP, ' '));
            }
            System.out.println(line.toString().stripTrailing());
        }
    }
}
