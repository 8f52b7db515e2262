package io.blipdb.sql.ddl.table;

import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.Partitioning;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Translates partition definitions into the hidden check that refuses the rows for which MySQL has no partition. */
final class PartitionBounds {
    /** Follows the table's name. It starts like the generated name of any check, and so follows a renamed table. */
    static final String NAME_SUFFIX = "_chk_partitions";

    private PartitionBounds() {}

    /** Returns the check that replaces {@code previous}, or null if every row has a partition. */
    static @Nullable CheckConstraint createCheck(
            Partitioning partitioning, @Nullable CheckConstraint previous, String tableName) {
        List<String> key =
                partitioning.key() != null || previous == null ? partitioning.key() : previous.partitionKey();
        if (key == null
                || partitioning.values().isEmpty()
                || partitioning.values().getFirst().getFirst().equals(Partitioning.MAXVALUE)) {
            return null;
        }
        if (partitioning.isList() && partitioning.reorganizes()) {
            throw SqlException.unsupported("REORGANIZE PARTITION of LIST partitions");
        }
        String condition = partitioning.isList()
                ? formatMembership(key, partitioning.values())
                : formatUpperBound(key, partitioning.values().getFirst());
        // A new range is the last one, but a reorganized one need not be.
        if (partitioning.key() == null && previous != null && (partitioning.isList() || partitioning.reorganizes())) {
            condition = previous.expression() + " OR " + condition;
        }
        return new CheckConstraint(tableName + NAME_SUFFIX, condition, true, key);
    }

    private static String formatMembership(List<String> key, List<List<String>> tuples) {
        return tuples.stream()
                .map(tuple -> formatRow(key) + " <=> " + formatRow(tuple))
                .collect(Collectors.joining(" OR "));
    }

    /** NULL is below every bound, and a check accepts the unknown result. */
    private static String formatUpperBound(List<String> key, List<String> bound) {
        int length = bound.indexOf(Partitioning.MAXVALUE);
        return length < 0 || length > key.size()
                ? formatRow(key) + " < " + formatRow(bound)
                : formatRow(key.subList(0, length)) + " <= " + formatRow(bound.subList(0, length));
    }

    private static String formatRow(List<String> elements) {
        return "(" + String.join(", ", elements) + ")";
    }
}
