package io.blipdb.sql.parser.tree;

import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes rows. */
public sealed interface WriteStatement extends Statement {
    /** What INSERT and LOAD DATA do with a row that duplicates a unique key. */
    enum DuplicateHandling {
        ERROR,
        IGNORE,
        REPLACE
    }

    record Assignment(ColumnReference column, ExpressionNode value) {}

    /** {@code VALUES (...) AS name (columnNames)}. */
    record RowAlias(String name, List<String> columnNames) {}

    /** INSERT or REPLACE of either {@code rows} or {@code query}. The SET form is a column list with one row. */
    record Insert(
            TableName table,
            DuplicateHandling duplicateHandling,
            List<ColumnReference> columns,
            List<List<ExpressionNode>> rows,
            @Nullable Query query,
            @Nullable RowAlias rowAlias,
            List<Assignment> onDuplicateKeyUpdate,
            List<SelectItem> returning)
            implements WriteStatement {}

    record Update(
            @Nullable With with,
            boolean ignore,
            List<TableReference> tables,
            List<Assignment> assignments,
            @Nullable ExpressionNode where,
            List<OrderItem> orderBy,
            @Nullable Limit limit)
            implements WriteStatement {}

    /** {@code targets} is empty in the single-table form. */
    record Delete(
            @Nullable With with,
            boolean ignore,
            List<TableName> targets,
            List<TableReference> tables,
            @Nullable ExpressionNode where,
            List<OrderItem> orderBy,
            @Nullable Limit limit,
            List<SelectItem> returning)
            implements WriteStatement {}

    /** LOAD DATA LOCAL INFILE. Each of {@code fieldTargets} is a column reference or a user variable. */
    record LoadData(
            String fileName,
            TableName table,
            DuplicateHandling duplicateHandling,
            @Nullable String characterSet,
            FileFormat format,
            long ignoredLineCount,
            List<ExpressionNode> fieldTargets,
            List<Assignment> assignments)
            implements WriteStatement {}

    /** The FIELDS and LINES clauses of LOAD DATA, with their defaults filled in. */
    record FileFormat(
            String fieldTerminator, String enclosure, String escape, String linePrefix, String lineTerminator) {}
}
