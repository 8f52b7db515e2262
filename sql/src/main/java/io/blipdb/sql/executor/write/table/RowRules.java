package io.blipdb.sql.executor.write.table;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.type.convert.Conversions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rules that one row must satisfy by itself: generated columns, ON UPDATE and CHECK. */
public final class RowRules {
    /** Unlike a CHECK constraint, the condition of a view {@code rejectsNull}. */
    private record BoundCheck(Expression condition, boolean rejectsNull, Supplier<SqlException> errorFactory) {
        void verifyRow(@Nullable Object[] row, WriteContext context) {
            Object result = condition.evaluate(row, context.getStatement());
            if (result == null ? rejectsNull : !Conversions.isTrue(result, condition.type(), context.getStatement())) {
                throw errorFactory.get();
            }
        }
    }

    private final List<ColumnWriter> columns;
    private final List<ColumnWriter> generatedColumns;

    /** The operands of each stored column whose values an earlier release may have computed differently. */
    private final Map<ColumnWriter, List<Integer>> earlierOperandPositions = new HashMap<>();

    private final List<ColumnWriter> unverifiedColumns;
    private final List<BoundCheck> checks;
    private final @Nullable BoundCheck partitionCheck;
    private @Nullable BoundCheck replacementCheck;

    public RowRules(Table table) {
        columns = IntStream.range(0, table.getColumns().size())
                .mapToObj(position -> new ColumnWriter(table, position))
                .toList();
        generatedColumns = columns.stream()
                .filter(writer -> writer.getColumn().isGenerated())
                .toList();
        unverifiedColumns = generatedColumns.stream()
                .filter(writer -> OutdatedValues.isUnverified(writer.getColumn(), table))
                .toList();
        for (ColumnWriter writer : unverifiedColumns) {
            Column column = writer.getColumn();
            if (column.source().kind() == ValueSource.Kind.GENERATED_STORED) {
                earlierOperandPositions.put(
                        writer,
                        TableExpressions.findColumnNames(
                                        requireNonNull(column.source().expression()))
                                .stream()
                                .map(table::findColumnPosition)
                                .toList());
            }
        }
        checks = table.getDeclaredChecks().stream()
                .filter(CheckConstraint::enforced)
                .map(check -> bindCheck(check, table))
                .collect(Collectors.toCollection(ArrayList::new));
        partitionCheck = table.getChecks().stream()
                .filter(check -> !check.isDeclared() && check.enforced())
                .map(check -> bindCheck(check, table))
                .findFirst()
                .orElse(null);
    }

    private static BoundCheck bindCheck(CheckConstraint check, Table table) {
        return new BoundCheck(
                TableExpressions.bindOrDeferError(check.expression(), table), false, check::createViolation);
    }

    /** Makes rows satisfy the {@code condition} of {@code view} if it has WITH CHECK OPTION. Call it only while planning. */
    public void addCheckOption(View view, @Nullable ExpressionNode condition, Table table) {
        if (view.checkOption() != null && condition != null) {
            checks.addFirst(new BoundCheck(
                    TableExpressions.bindViewCondition(condition, view, table.getColumns()),
                    true,
                    () -> new SqlException(
                            ErrorCode.VIEW_CHECK_FAILED, view.name().toString())));
        }
    }

    /** Lets REPLACE delete only rows that satisfy the {@code condition} of {@code view}. Call it only while planning. */
    public void restrictReplacement(View view, @Nullable ExpressionNode condition, Table table) {
        if (condition != null) {
            replacementCheck = new BoundCheck(
                    TableExpressions.bindViewCondition(condition, view, table.getColumns()),
                    true,
                    () -> new SqlException(ErrorCode.REPLACE_INACCESSIBLE_ROWS));
        }
    }

    /** Verifies that REPLACE may delete or overwrite {@code existingRow}. */
    public void checkReplaceable(@Nullable Object[] existingRow, WriteContext context) {
        if (replacementCheck != null) {
            replacementCheck.verifyRow(existingRow, context);
        }
    }

    public List<ColumnWriter> getColumns() {
        return columns;
    }

    /** Returns the columns with ON UPDATE CURRENT_TIMESTAMP that are not among {@code assignedColumns}. */
    public List<ColumnWriter> findUpdateTimeColumns(List<ColumnWriter> assignedColumns) {
        return columns.stream()
                .filter(writer -> writer.getColumn().onUpdateExpression() != null && !assignedColumns.contains(writer))
                .toList();
    }

    /** Returns the {@link ColumnMask} of the columns whose stored values differ, whatever their collation. */
    public long findChangedColumns(@Nullable Object[] oldRow, @Nullable Object[] newRow) {
        long mask = 0;
        for (int position = 0; position < oldRow.length; position++) {
            if (!Objects.deepEquals(oldRow[position], newRow[position])) {
                mask |= columns.get(position).getColumn().getMask();
            }
        }
        return mask;
    }

    /** Computes the generated columns of {@code row}, in column order, and verifies the checks. */
    public void completeRow(@Nullable Object[] row, WriteContext context) {
        completeRow(row, context, _ -> false);
    }

    /** Like {@link #completeRow}, but keeps a stored value of an earlier release unless it or an operand has changed. */
    public void completeUpdatedRow(@Nullable Object[] oldRow, @Nullable Object[] newRow, WriteContext context) {
        completeRow(newRow, context, column -> {
            List<Integer> operandPositions = earlierOperandPositions.get(column);
            return operandPositions != null
                    && Objects.deepEquals(oldRow[column.getPosition()], newRow[column.getPosition()])
                    && operandPositions.stream()
                            .allMatch(position -> Objects.deepEquals(oldRow[position], newRow[position]));
        });
    }

    /** Verifies the values of an earlier release in a {@code row} that moves to a key which their migration may have passed. */
    void verifyMovedRow(@Nullable Object[] row, WriteContext context) {
        for (ColumnWriter column : unverifiedColumns) {
            if (!Objects.deepEquals(row[column.getPosition()], column.computeDefault(row, context))) {
                throw new SqlException(
                        ErrorCode.TABLE_NEEDS_REBUILD, column.getColumn().name());
            }
        }
    }

    /** Keeps the value that {@code row} has for a generated column that {@code isKept} accepts. */
    public void completeRow(@Nullable Object[] row, WriteContext context, Predicate<ColumnWriter> isKept) {
        for (ColumnWriter column : generatedColumns) {
            if (!isKept.test(column)) {
                row[column.getPosition()] = column.computeDefault(row, context);
            }
        }
        context.endAssignments();
        for (BoundCheck check : checks) {
            check.verifyRow(row, context);
        }
    }

    /** Gives {@code row} the values that BEFORE triggers see. NULL checks must be deferred. */
    public void prepareForTriggers(@Nullable Object[] row, WriteContext context) {
        for (ColumnWriter column : columns) {
            int position = column.getPosition();
            row[position] = column.getColumn().isGenerated()
                    ? column.computeDefault(row, context)
                    : context.isInserting() ? column.replacePendingId(row[position]) : row[position];
        }
    }

    /** Undoes what {@link #prepareForTriggers} and the triggers have done to the generated columns of {@code newRow}. */
    public void restoreGeneratedValues(@Nullable Object[] oldRow, @Nullable Object[] newRow) {
        generatedColumns.forEach(column -> newRow[column.getPosition()] = oldRow[column.getPosition()]);
    }

    /** Makes the deferred NULL checks, except those of the generated columns, which {@link #completeRow} computes again. */
    public void checkNullability(@Nullable Object[] row, WriteContext context) {
        context.setDefersNullChecks(false);
        for (ColumnWriter column : columns) {
            if (!column.getColumn().isGenerated()) {
                row[column.getPosition()] = column.checkNullability(row[column.getPosition()], context);
            }
        }
    }

    /** Verifies that the table's partition definitions admit {@code row}, which has its AUTO_INCREMENT value. */
    public void checkPartition(@Nullable Object[] row, WriteContext context) {
        if (partitionCheck != null) {
            partitionCheck.verifyRow(row, context);
        }
    }
}
