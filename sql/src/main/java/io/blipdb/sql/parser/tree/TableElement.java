package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An element of CREATE TABLE or ALTER TABLE ADD. PRIMARY KEY, UNIQUE and CHECK written as column attributes follow their
 * column as separate elements.
 */
public sealed interface TableElement {
    /**
     * A column.
     *
     * @param nullable null if neither NULL nor NOT NULL is written
     * @param defaultValue a literal, a negated literal or a call of NOW, unless {@code expressionDefault}
     * @param expressionDefault whether the default is a parenthesized expression
     * @param onUpdate a call of NOW, with an optional INTEGER literal as its argument
     */
    record ColumnDefinition(
            String name,
            DataType type,
            @Nullable Boolean nullable,
            @Nullable StoredExpression defaultValue,
            boolean expressionDefault,
            @Nullable StoredExpression onUpdate,
            boolean autoIncrement,
            @Nullable StoredExpression generatedAs,
            boolean stored,
            boolean visible,
            String comment)
            implements TableElement {}

    enum IndexKind {
        PRIMARY,
        UNIQUE,
        NON_UNIQUE
    }

    /** {@code prefixLength} is 0 if the whole column is indexed. */
    record IndexedColumn(String name, int prefixLength, boolean descending) {}

    record IndexDefinition(
            IndexKind kind, @Nullable String name, List<IndexedColumn> columns, boolean visible, String comment)
            implements TableElement {}

    /** NO_ACTION also stands for an absent clause. */
    enum ReferenceOption {
        NO_ACTION,
        RESTRICT,
        CASCADE,
        SET_NULL
    }

    record ForeignKeyDefinition(
            @Nullable String name,
            @Nullable String indexName,
            List<String> columns,
            TableName referencedTable,
            List<String> referencedColumns,
            ReferenceOption onDelete,
            ReferenceOption onUpdate)
            implements TableElement {}

    /** {@code columnName} is the column that has the constraint as an attribute, the only one that it may reference. */
    record CheckDefinition(
            @Nullable String name,
            StoredExpression condition,
            boolean enforced,
            @Nullable String columnName) implements TableElement {}
}
