package io.blipdb.sql.planner.query;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.TableColumn;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a clause can refer to.
 *
 * @param columns what {@code *} and unqualified names see: a column that USING merges appears once, at the front
 */
record Namespace(List<SourceTable> tables, List<TableColumn> columns) {
    static final Namespace EMPTY = new Namespace(List.of(), List.of());

    static Namespace of(SourceTable table) {
        return new Namespace(List.of(table), streamColumns(table).toList());
    }

    private static Stream<TableColumn> streamColumns(SourceTable table) {
        return IntStream.range(0, table.getRelation().getColumns().size())
                .mapToObj(position -> new TableColumn(table, position))
                .filter(column -> column.getVisibility() != Column.Visibility.HIDDEN);
    }

    Namespace combineWith(Namespace other) {
        return new Namespace(
                ImmutableList.copyOf(Iterables.concat(tables, other.tables)),
                ImmutableList.copyOf(Iterables.concat(columns, other.columns)));
    }

    /** Returns the columns of the tables that {@code qualifier} names, or {@link #columns} if it is null. */
    Stream<TableColumn> streamQualifiedColumns(@Nullable TableName qualifier) {
        return qualifier == null
                ? columns.stream()
                : tables.stream().filter(table -> table.matchesName(qualifier)).flatMap(Namespace::streamColumns);
    }

    /** As in MySQL, a {@code reference} with a database denotes the first match, which may be in a derived table. */
    List<TableColumn> findMatches(ExpressionNode.ColumnReference reference) {
        StepCounter.countSearch(columns.size());
        TableName qualifier = reference.table() == null ? null : new TableName(reference.database(), reference.table());
        Stream<TableColumn> candidates = qualifier == null
                ? columns.stream()
                : tables.stream()
                        .filter(table -> table.getDatabaseName() == null
                                ? table.getAlias().equals(qualifier.name())
                                : table.matchesName(qualifier))
                        .flatMap(Namespace::streamColumns);
        Stream<TableColumn> matches =
                candidates.filter(column -> column.getName().equalsIgnoreCase(reference.name()));
        return (reference.database() == null ? matches : matches.limit(1)).toList();
    }
}
