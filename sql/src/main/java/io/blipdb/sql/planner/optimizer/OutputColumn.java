package io.blipdb.sql.planner.optimizer;

import com.google.common.collect.Comparators;
import io.blipdb.sql.executor.operator.Projection;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A select item. A plain column of the block keeps its slot, and any other value is computed as late as possible. */
public final class OutputColumn {
    /** The points of a query block's pipeline at which select items are computed, in order. */
    public enum Stage {
        BEFORE_HAVING,
        BEFORE_SORT,
        LAST
    }

    private final RelationColumn column;
    private final Expression expression;
    private final @Nullable Set<TableColumn> inputColumns;
    private Stage stage = Stage.LAST;

    /** Creates an item whose value follows from {@code inputColumns}, unless that is null. */
    public OutputColumn(RelationColumn column, Expression expression, @Nullable Set<TableColumn> inputColumns) {
        this.column = column;
        this.expression = expression;
        this.inputColumns = inputColumns;
    }

    public RelationColumn getColumn() {
        return column;
    }

    public Expression getExpression() {
        return expression;
    }

    boolean isDeterminedBy(Set<TableColumn> columns) {
        return inputColumns != null && columns.containsAll(inputColumns);
    }

    /** Returns the table columns that have the same value as this item. */
    Set<TableColumn> getEqualColumns() {
        return isComputed() || inputColumns == null ? Set.of() : inputColumns;
    }

    /** Returns the item's value, which is then computed no later than {@code latestStage}. */
    public RowValue requireValue(Stage latestStage) {
        stage = Comparators.min(stage, latestStage);
        markRead();
        return column.toValue();
    }

    /** Records the read of a plain column, which the query of a derived table defers until the item is used. */
    void markRead() {
        getEqualColumns().forEach(TableColumn::markRead);
    }

    public boolean isComputed() {
        return !(expression instanceof RowValue value && value.index() == column.slot());
    }

    /** Returns the computations of {@code outputs} that belong to {@code stage}. */
    static List<Projection.Computation> getComputations(List<OutputColumn> outputs, Stage stage) {
        return outputs.stream()
                .filter(output -> output.stage == stage && output.isComputed())
                .map(output -> new Projection.Computation(output.column.slot(), output.expression))
                .toList();
    }
}
