package io.blipdb.sql.catalog;

import static java.util.stream.Collectors.joining;

import io.blipdb.sql.parser.tree.Partitioning;
import java.util.List;

/**
 * The RANGE or LIST partitions that a table was declared with.
 *
 * @param method such as {@code RANGE} or {@code LIST COLUMNS}
 * @param key the expression or the columns, as SQL text
 */
public record PartitionScheme(String method, List<String> key, List<Partitioning.Partition> partitions) {
    public boolean isList() {
        return method.startsWith("LIST");
    }

    /** Returns the clause that ends SHOW CREATE TABLE. */
    public String formatClause() {
        return partitions.stream()
                .map(partition -> "PARTITION " + SqlQuoting.quoteIdentifier(partition.name()) + " VALUES "
                        + formatValues(partition.values()))
                .collect(joining(",\n ", "\n/*!50100 PARTITION BY " + method + " " + formatRow(key) + "\n(", ") */"));
    }

    public static String formatRow(List<String> elements) {
        return "(" + String.join(", ", elements) + ")";
    }

    private String formatValues(List<List<String>> tuples) {
        return isList()
                ? tuples.stream()
                        .map(tuple -> tuple.size() == 1 ? tuple.getFirst() : formatRow(tuple))
                        .collect(joining(", ", "IN (", ")"))
                : "LESS THAN " + formatRow(tuples.getFirst());
    }
}
