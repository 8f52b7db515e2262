package io.blipdb.sql.parser.tree;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An element of a FROM clause. */
public sealed interface TableReference {
    /** Returns the tables of this reference, without its joins, in the order in which they are written. */
    default Stream<TableReference> streamTables() {
        return this instanceof Join join
                ? Stream.concat(join.left().streamTables(), join.right().streamTables())
                : Stream.of(this);
    }

    /** A table, view or common table expression. */
    record NamedTable(TableName name, @Nullable String alias, List<IndexHint> indexHints) implements TableReference {}

    record DerivedTable(Query query, String alias, List<String> columnNames, boolean lateral)
            implements TableReference {}

    record JsonTable(ExpressionNode document, String rowPath, List<JsonColumn> columns, String alias)
            implements TableReference {}

    enum JsonColumnKind {
        ORDINALITY,
        EXISTS,
        VALUE
    }

    /**
     * {@code onEmpty} and {@code onError} are JSON texts, {@link #SQL_NULL}, or absent for ERROR.
     * NESTED PATH has only {@code path} and {@code nestedColumns}.
     */
    record JsonColumn(
            String name,
            JsonColumnKind kind,
            DataType type,
            String path,
            @Nullable String onEmpty,
            @Nullable String onError,
            List<JsonColumn> nestedColumns) {
        /** Stands for NULL ON EMPTY or NULL ON ERROR. It is no JSON text. */
        public static final String SQL_NULL = "NULL";
    }

    /**
     * CROSS JOIN and a comma inside parentheses are INNER; STRAIGHT is an inner join that reads its left side first.
     */
    enum JoinType {
        INNER,
        STRAIGHT,
        LEFT,
        RIGHT
    }

    record Join(
            JoinType type,
            TableReference left,
            TableReference right,
            @Nullable ExpressionNode condition,
            List<String> usingColumns,
            boolean natural)
            implements TableReference {}

    enum IndexHintKind {
        USE,
        FORCE,
        IGNORE
    }

    enum IndexHintScope {
        ALL,
        JOIN,
        ORDER_BY,
        GROUP_BY
    }

    record IndexHint(IndexHintKind kind, IndexHintScope scope, List<String> indexNames) {}
}
