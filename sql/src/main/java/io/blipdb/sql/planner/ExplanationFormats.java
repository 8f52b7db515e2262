package io.blipdb.sql.planner;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.planner.optimizer.Explanation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Renders the rows of the traditional EXPLAIN as the single value of FORMAT=TREE or FORMAT=JSON. */
final class ExplanationFormats {
    private static final List<String> COLUMN_NAMES = Lists.transform(Explanation.COLUMNS, ResultColumn::name);

    private ExplanationFormats() {}

    /** Returns one line for each query block, and below it one for each of its tables in join order. The lines of the first tables end with {@code measurements}. */
    static String formatTree(List<@Nullable Object[]> rows, List<String> measurements) {
        Iterator<String> remainingMeasurements = measurements.iterator();
        StringBuilder text = new StringBuilder();
        for (List<@Nullable Object[]> block : groupByBlock(rows)) {
            text.append("-> Select #%s (%s)\n"
                    .formatted(getCell(block.getFirst(), "id"), getCell(block.getFirst(), "select_type")));
            for (@Nullable Object[] row : block) {
                text.append("    -> ")
                        .append(Joiner.on(", ").withKeyValueSeparator('=').join(describeTable(row)))
                        .append(remainingMeasurements.hasNext() ? " " + remainingMeasurements.next() : "")
                        .append('\n');
            }
        }
        return text.toString();
    }

    static String formatJson(List<@Nullable Object[]> rows) {
        List<Map<String, Object>> blocks = new ArrayList<>();
        for (List<@Nullable Object[]> block : groupByBlock(rows)) {
            blocks.add(new LinkedHashMap<>(ImmutableMap.of(
                    "select_id",
                    Objects.requireNonNull(getCell(block.getFirst(), "id")),
                    "nested_loop",
                    block.stream()
                            .map(row -> Map.of("table", describeTable(row)))
                            .toList())));
        }
        Map<String, Object> outermost = blocks.removeFirst();
        if (!blocks.isEmpty()) {
            outermost.put(
                    "attached_subqueries",
                    blocks.stream().map(block -> Map.of("query_block", block)).toList());
        }
        return JsonMapper.shared()
                .writerWithDefaultPrettyPrinter()
                .writeValueAsString(Map.of("query_block", outermost));
    }

    private static Collection<List<@Nullable Object[]>> groupByBlock(List<@Nullable Object[]> rows) {
        Map<String, List<@Nullable Object[]>> blocks = new LinkedHashMap<>();
        rows.forEach(row -> blocks.computeIfAbsent(String.valueOf(getCell(row, "id")), _ -> new ArrayList<>())
                .add(row));
        return blocks.values();
    }

    private static Map<String, Object> describeTable(@Nullable Object[] row) {
        Map<String, Object> properties = new LinkedHashMap<>();
        ImmutableMap.of(
                        "table_name",
                        "table",
                        "access_type",
                        "type",
                        "key",
                        "key",
                        "rows_examined_per_scan",
                        "rows",
                        "message",
                        "Extra")
                .forEach((name, column) -> properties.computeIfAbsent(name, _ -> getCell(row, column)));
        return properties;
    }

    private static @Nullable Object getCell(@Nullable Object[] row, String columnName) {
        return row[COLUMN_NAMES.indexOf(columnName)];
    }
}
