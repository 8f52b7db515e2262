package io.blipdb.sql.executor.write.table;

import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.table.TableExpressions;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.planner.optimizer.UpdatableView;
import io.blipdb.sql.type.convert.Conversions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rules that one row must satisfy by itself: generated columns, ON UPDATE and CHECK. */
public final class RowRules {
    /** Unlike a CHECK constraint, the condition of a view also rejects NULL. */
    private record BoundCheck(String name, Expression condition, boolean isViewCondition) {}

    private final List<ColumnWriter> columns;
    private final List<ColumnWriter> generatedColumns;
    private final List<BoundCheck> checks;

    public RowRules(Table table) {
        columns = IntStream.range(0, table.getColumns().size())
                .mapToObj(position -> new ColumnWriter(table, position))
                .toList();
        generatedColumns = columns.stream()
                .filter(writer -> writer.getColumn().isGenerated())
                .toList();
        checks = table.getChecks().stream()
                .filter(CheckConstraint::enforced)
                .map(check -> new BoundCheck(
                        check.name(), TableExpressions.bindText(check.expression(), table.getColumns()), false))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Makes rows satisfy the condition of {@code view} if it has WITH CHECK OPTION. Call it only while planning. */
    public void addCheckOption(UpdatableView view) {
        if (view.view().checkOption() != null && view.condition() != null) {
            checks.addFirst(new BoundCheck(
                    view.view().name().toString(),
                    TableExpressions.bindNode(view.condition(), view.table().getColumns()),
                    true));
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
        for (ColumnWriter column : generatedColumns) {
            row[column.getPosition()] = column.computeDefault(row, context);
        }
        for (BoundCheck check : checks) {
            Object result = check.condition().evaluate(row, context.getStatement());
            if (result == null
                    ? check.isViewCondition()
                    : !Conversions.isTrue(result, check.condition().type(), context.getStatement())) {
                throw new SqlException(
                        check.isViewCondition() ? ErrorCode.VIEW_CHECK_FAILED : ErrorCode.CHECK_CONSTRAINT_VIOLATED,
                        check.name());
            }
        }
    }
}
