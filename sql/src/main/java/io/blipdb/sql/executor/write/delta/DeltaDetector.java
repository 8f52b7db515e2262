package io.blipdb.sql.executor.write.delta;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.expression.BindingContext;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.Comparison;
import io.blipdb.sql.parser.tree.ExpressionNode.DefaultValue;
import io.blipdb.sql.parser.tree.ExpressionNode.Exists;
import io.blipdb.sql.parser.tree.ExpressionNode.InSubquery;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNode.Logical;
import io.blipdb.sql.parser.tree.ExpressionNode.QuantifiedComparison;
import io.blipdb.sql.parser.tree.ExpressionNode.ScalarSubquery;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.Limit;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.parser.tree.WriteStatement.Assignment;
import io.blipdb.sql.parser.tree.WriteStatement.Update;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes an UPDATE that can be a guarded delta. It finds one row by a unique key, increments at least one column,
 * sets any others to fixed values, and reads those columns only in linear inequalities. No index, generated column or
 * other kind of CHECK may depend on them.
 */
public final class DeltaDetector {
    private final TableWriter writer;
    private final Table table;
    private final LinearAnalyzer analyzer;
    private final List<Integer> changedPositions = new ArrayList<>();

    private DeltaDetector(TableWriter writer, BindingContext context) {
        this.writer = writer;
        this.table = writer.getTable();
        this.analyzer = new LinearAnalyzer(table, context);
    }

    /** Returns null if {@code update}, a valid statement on the single table of {@code writer}, has no delta form. */
    public static @Nullable DeltaTemplate detectDelta(
            Update update, TableWriter writer, List<ColumnWriter> updateTimeColumns, BindingContext context) {
        ExpressionNode where = update.where();
        if (where == null
                || update.ignore()
                || needsStatementScope(where)
                || update.assignments().stream().anyMatch(assignment -> needsStatementScope(assignment.value()))) {
            return null;
        }
        List<ExpressionNode> conditions = new ArrayList<>(ExpressionNodes.splitConjuncts(where));
        Limit limit = update.limit();
        if (limit != null) {
            // A delta changes one row, so every limit but 0 admits it.
            conditions.addFirst(new Comparison(ComparisonOperator.GREATER, limit.rowCount(), Literal.ofInteger(0)));
        }
        return new DeltaDetector(writer, context).createTemplate(conditions, update.assignments(), updateTimeColumns);
    }

    private @Nullable DeltaTemplate createTemplate(
            List<ExpressionNode> conditions, List<Assignment> assignments, List<ColumnWriter> updateTimeColumns) {
        assignments.forEach(assignment -> changedPositions.add(getPosition(assignment.column())));
        updateTimeColumns.forEach(column -> changedPositions.add(column.getPosition()));
        List<ExpressionNode> guards =
                conditions.stream().filter(this::readsChangedColumn).toList();
        List<ExpressionNode> rowConditions = conditions.stream()
                .filter(condition -> !readsChangedColumn(condition))
                .toList();
        boolean expressible = assignments.stream().anyMatch(assignment -> readsChangedColumn(assignment.value()))
                && areChangedColumnsIndependent()
                && selectsOneRow(rowConditions)
                && guards.stream().allMatch(analyzer::addCondition)
                && assignments.stream().allMatch(this::addAssignment)
                && updateTimeColumns.stream().allMatch(column -> analyzer.addReplacement(column, null))
                && table.getChecks().stream().filter(CheckConstraint::enforced).allMatch(this::addCheck);
        if (!expressible) {
            return null;
        }
        ExpressionNode rowCondition =
                rowConditions.size() == 1 ? rowConditions.getFirst() : new Logical(LogicalOperator.AND, rowConditions);
        return new DeltaTemplate(
                analyzer.getSteps(),
                rowCondition,
                guards.stream().map(analyzer::bindToRow).toList(),
                table.getLayout().getColumnMask(changedPositions));
    }

    private boolean areChangedColumnsIndependent() {
        return Set.copyOf(changedPositions).size() == changedPositions.size()
                && changedPositions.stream().noneMatch(writer::observesColumn)
                && table.getColumns().stream()
                        .filter(Column::isGenerated)
                        .noneMatch(column -> readsChangedColumn(SqlParser.parseExpression(
                                requireNonNull(column.source().expression()))));
    }

    private boolean selectsOneRow(List<ExpressionNode> conditions) {
        Set<Integer> fixedPositions = new HashSet<>();
        for (ExpressionNode condition : conditions) {
            if (analyzer.bindToRow(condition).variability() == Variability.VOLATILE) {
                return false;
            }
            if (condition instanceof Comparison comparison && comparison.operator() == ComparisonOperator.EQUAL) {
                addFixedColumn(comparison.left(), comparison.right(), fixedPositions);
                addFixedColumn(comparison.right(), comparison.left(), fixedPositions);
            }
        }
        return table.getIndexes().stream()
                .anyMatch(index -> index.unique() && fixedPositions.containsAll(index.getColumnPositions()));
    }

    private void addFixedColumn(ExpressionNode operand, ExpressionNode value, Set<Integer> fixedPositions) {
        if (operand instanceof ColumnReference column
                && analyzer.bindToRow(value).variability().isFixedInStatement()) {
            fixedPositions.add(getPosition(column));
        }
    }

    private boolean addAssignment(Assignment assignment) {
        ColumnWriter column = writer.getRules().getColumns().get(getPosition(assignment.column()));
        return readsChangedColumn(assignment.value())
                ? analyzer.addIncrement(column.getColumn(), assignment.value())
                : analyzer.addReplacement(column, assignment.value());
    }

    private boolean addCheck(CheckConstraint check) {
        return ExpressionNodes.splitConjuncts(SqlParser.parseExpression(check.expression())).stream()
                .filter(this::readsChangedColumn)
                .allMatch(analyzer::addCondition);
    }

    private boolean readsChangedColumn(ExpressionNode expression) {
        return ExpressionNodes.containsMatch(
                expression,
                node -> node instanceof ColumnReference column && changedPositions.contains(getPosition(column)));
    }

    private int getPosition(ColumnReference column) {
        return table.findColumnPosition(column.name());
    }

    private static boolean needsStatementScope(ExpressionNode expression) {
        return ExpressionNodes.containsMatch(expression, node -> switch (node) {
            case ScalarSubquery _, Exists _, InSubquery _, QuantifiedComparison _, DefaultValue _ -> true;
            default -> false;
        });
    }
}
