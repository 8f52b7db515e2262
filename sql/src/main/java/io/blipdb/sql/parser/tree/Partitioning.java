package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A PARTITION BY clause, or partitions that ALTER TABLE adds. Expressions are stored SQL text.
 *
 * @param method such as {@code HASH} or {@code RANGE COLUMNS}; null if {@code partitions} extend existing ones
 * @param key the expression or the columns of PARTITION BY
 * @param replacedNames the partitions that REORGANIZE PARTITION names
 * @param partitions those that have a VALUES clause
 */
public record Partitioning(
        @Nullable String method, List<String> key, List<String> replacedNames, List<Partition> partitions) {
    public static final String MAXVALUE = "MAXVALUE";

    /** {@code values} has the elements of each VALUES IN tuple, or of the one of VALUES LESS THAN. */
    public record Partition(String name, List<List<String>> values) {}
}
