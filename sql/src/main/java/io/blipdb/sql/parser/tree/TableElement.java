package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An element of CREATE TABLE or ALTER TABLE ADD. PRIMARY KEY, UNIQUE and CHECK written as column attributes follow
 * their column as separate elements.
 */
public sealed interface TableElement {
    /**
     * A column.
     *
     * @param nullable null if neither NULL nor NOT NULL is written
     * @param defaultValue a literal, a negated literal or a call of NOW, unless {@code expressionDefault}
     * @param expressionDefault whether the default is evaluated for each row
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
    record IndexedColumn(String name, int prefixLength, boolean descending) {
        private static final String EXPRESSION_PREFIX = "!hidden!";

        /** A functional key part indexes a hidden generated column, which is named after its expression. */
        public static IndexedColumn ofExpression(String text, boolean descending) {
            return new IndexedColumn(EXPRESSION_PREFIX + text, 0, descending);
        }

        /** Returns the text of a functional key part, or null for a column. */
        public @Nullable String findExpression() {
            return name.startsWith(EXPRESSION_PREFIX) ? name.substring(EXPRESSION_PREFIX.length()) : null;
        }
    }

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
