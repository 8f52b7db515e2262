package io.blipdb.sql.planner.write;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the IN and EXISTS subqueries of a DELETE that depend only on the child rows of the tested row. A cascade from
 * another row cannot change their result. The statement must have no WITH clause, which could hide a table's name.
 */
record ChildRowSubqueries(TableWriter target, PlanningContext context) {
    /** Returns the table of each such subquery in {@code condition}. */
    Stream<Table> streamChildTables(@Nullable ExpressionNode condition) {
        return switch (condition) {
            case ExpressionNode.Logical logical -> logical.operands().stream().flatMap(this::streamChildTables);
            case ExpressionNode.Unary unary -> streamChildTables(unary.operand());
            case ExpressionNode.Exists exists -> Stream.ofNullable(findChildTable(exists.query(), null));
            case ExpressionNode.InSubquery in -> Stream.ofNullable(findChildTable(in.query(), in.operand()));
            case null, default -> Stream.empty();
        };
    }

    /** {@code operand} is the left side of IN, or null for EXISTS. */
    private @Nullable Table findChildTable(Query query, @Nullable ExpressionNode operand) {
        if (query.with() != null
                || query.limit() != null
                || !(query.body() instanceof QueryBody.Select select)
                || !select.groupBy().isEmpty()
                || select.having() != null
                || select.from().size() != 1
                || !(select.from().getFirst() instanceof TableReference.NamedTable reference)) {
            return null;
        }
        Table child = findTable(reference.name());
        String columnName = child == null ? null : findCascadeColumnName(child);
        if (child == null || columnName == null) {
            return null;
        }
        String alias = requireNonNullElse(reference.alias(), reference.name().name());
        Predicate<ExpressionNode> isForeignKey = node -> node instanceof ColumnReference column
                && column.name().equalsIgnoreCase(columnName)
                && column.database() == null
                && (column.table() == null || alias.equals(column.table()));
        Predicate<ExpressionNode> isOuterKey = node -> node instanceof ColumnReference column
                && isPrimaryKey(column.name())
                && (child.findColumnPosition(column.name()) < 0
                        || (column.table() != null && !alias.equals(column.table())));
        boolean joinsByForeignKey = operand == null
                ? hasEquality(select.where(), isForeignKey, isOuterKey)
                : operand instanceof ColumnReference column
                        && isPrimaryKey(column.name())
                        && select.items().getFirst() instanceof SelectItem.SingleColumn item
                        && isForeignKey.test(item.expression());
        return joinsByForeignKey ? child : null;
    }

    private static boolean hasEquality(
            @Nullable ExpressionNode condition, Predicate<ExpressionNode> isFirst, Predicate<ExpressionNode> isSecond) {
        if (condition instanceof ExpressionNode.Logical logical && logical.operator() == LogicalOperator.AND) {
            return logical.operands().stream().anyMatch(conjunct -> hasEquality(conjunct, isFirst, isSecond));
        }
        return condition instanceof ExpressionNode.Comparison(var operator, var left, var right)
                && operator == ComparisonOperator.EQUAL
                && ((isFirst.test(left) && isSecond.test(right)) || (isFirst.test(right) && isSecond.test(left)));
    }

    /** Returns the column that references the target's primary key, if no other cascade can reach {@code child}. */
    private @Nullable String findCascadeColumnName(Table child) {
        QualifiedName targetName = target.getTable().getQualifiedName();
        List<ForeignKey> keys = child.getForeignKeys().stream()
                .filter(key -> {
                    Table parent = context.getCatalog().findTable(key.parentName());
                    return parent != null && target.mayChangeTable(parent);
                })
                .toList();
        if (keys.size() != 1 || child.getQualifiedName().equals(targetName)) {
            return null;
        }
        ForeignKey key = keys.getFirst();
        return key.parentName().equals(targetName)
                        && key.onDelete() == ForeignKey.Action.CASCADE
                        && isPrimaryKey(key.parentColumnNames().getFirst())
                ? key.columnNames().getFirst()
                : null;
    }

    private boolean isPrimaryKey(String columnName) {
        Table table = target.getTable();
        return table.getPrimaryIndex().getColumnPositions().equals(List.of(table.findColumnPosition(columnName)));
    }

    private @Nullable Table findTable(TableName name) {
        String database = name.database() != null ? name.database() : context.getDefaultDatabase();
        return database == null ? null : context.getCatalog().findTable(new QualifiedName(database, name.name()));
    }
}
