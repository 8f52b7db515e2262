package io.blipdb.sql.ddl.table;

import static io.blipdb.sql.catalog.PartitionScheme.formatRow;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.PartitionScheme;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.Partitioning;
import io.blipdb.sql.parser.tree.Partitioning.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Translates partition definitions into the hidden check that refuses the rows for which MySQL has no partition. */
final class PartitionBounds {
    /** Follows the table's name. It starts like the generated name of any check, and so follows a renamed table. */
    static final String NAME_SUFFIX = "_chk_partitions";

    private PartitionBounds() {}

    /** Returns the check that replaces the one of {@code previous}, or null if the partitions have no bounds. */
    static @Nullable CheckConstraint createCheck(
            Partitioning partitioning, @Nullable PartitionScheme previous, String tableName) {
        PartitionScheme scheme = partitioning.method() != null
                ? new PartitionScheme(partitioning.method(), partitioning.key(), partitioning.partitions())
                : previous == null ? null : extendScheme(previous, partitioning);
        if (scheme == null || scheme.partitions().isEmpty()) {
            return null;
        }
        Identifiers.checkDistinct(Lists.transform(scheme.partitions(), Partition::name), ErrorCode.SAME_NAME_PARTITION);
        String name = tableName + NAME_SUFFIX;
        if (scheme.isList()) {
            return new CheckConstraint(name, formatMembership(scheme), true, scheme, false);
        }
        List<String> key = scheme.key();
        List<String> bound = scheme.partitions().getLast().values().getFirst();
        // A condition that is not enforced still keeps the columns of the key from being dropped or renamed.
        return bound.getFirst().equals(Partitioning.MAXVALUE)
                ? new CheckConstraint(name, formatRow(key) + " <=> " + formatRow(key), false, scheme, false)
                : new CheckConstraint(name, formatUpperBound(key, bound), true, scheme, false);
    }

    private static PartitionScheme extendScheme(PartitionScheme scheme, Partitioning change) {
        List<Partition> partitions = new ArrayList<>(scheme.partitions());
        int position = Iterables.indexOf(
                partitions, partition -> Identifiers.containsName(change.replacedNames(), partition.name()));
        partitions.removeIf(partition -> Identifiers.containsName(change.replacedNames(), partition.name()));
        if (partitions.size() + change.replacedNames().size()
                != scheme.partitions().size()) {
            throw new SqlException(ErrorCode.DROP_PARTITION_NON_EXISTENT, "REORGANIZE");
        }
        partitions.addAll(position < 0 ? partitions.size() : position, change.partitions());
        return new PartitionScheme(scheme.method(), scheme.key(), partitions);
    }

    private static String formatMembership(PartitionScheme scheme) {
        return scheme.partitions().stream()
                .flatMap(partition -> partition.values().stream())
                .map(tuple -> formatRow(scheme.key()) + " <=> " + formatRow(tuple))
                .collect(Collectors.joining(" OR "));
    }

    /** NULL is below every bound, and a check accepts the unknown result. */
    private static String formatUpperBound(List<String> key, List<String> bound) {
        int length = bound.indexOf(Partitioning.MAXVALUE);
        return length < 0 || length > key.size()
                ? formatRow(key) + " < " + formatRow(bound)
                : formatRow(key.subList(0, length)) + " <= " + formatRow(bound.subList(0, length));
    }
}
