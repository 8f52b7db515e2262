package io.blipdb.sql.planner.optimizer;

import com.google.common.collect.Comparators;
import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.Projection;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.LazyValue;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A select item. A plain column of the block keeps its slot, and any other value is computed as late as possible. */
public final class OutputColumn {
    /** The points of a query block's pipeline at which select items are computed, in order. */
    public enum Stage {
        BEFORE_HAVING,
        BEFORE_SORT,
        LAST
    }

    private static final Expression PENDING_FLAG = new Constant(1L, SqlType.BIGINT);
    private static final Expression NULL_VALUE = new Constant(null, SqlType.NULL);

    private final Expression unroundedExpression;
    private final @Nullable Set<TableColumn> inputColumns;
    private final boolean readsMutableState;
    private RelationColumn column;
    private Expression expression;
    private @Nullable SqlType memberType;
    private Stage stage = Stage.LAST;
    private @Nullable LazyValue lazyValue;

    /** Creates an item whose value follows from {@code inputColumns}, unless that is null. */
    public OutputColumn(
            RelationColumn column,
            Expression expression,
            Expression unroundedExpression,
            @Nullable Set<TableColumn> inputColumns,
            boolean readsMutableState) {
        this.readsMutableState = readsMutableState;
        this.column = column;
        this.expression = expression;
        this.unroundedExpression = unroundedExpression;
        this.inputColumns = inputColumns;
    }

    public RelationColumn getColumn() {
        return column;
    }

    public Expression getExpression() {
        return expression;
    }

    /** Lets a DECIMAL item keep the digits beyond its scale. */
    void disableRounding() {
        expression = unroundedExpression;
    }

    /** Makes a DECIMAL value with digits beyond its scale error 1235. */
    void refuseRounding() {
        SqlType type = unroundedExpression.type();
        if (type.kind() == TypeKind.DECIMAL && (isComputed() || inputColumns == null)) {
            expression = Derivation.of(type)
                    .withInheritedNullability()
                    .apply(Operand.asDecimal(unroundedExpression), (value, _) -> {
                        if (value.scale() > type.scale()) {
                            throw RefusedOperands.QUOTIENT_IN_TEXT_UNION.createError();
                        }
                        return value;
                    });
        }
    }

    /** Declares that the item is the text of a value of the ENUM or SET {@code type}. */
    public void setMemberType(SqlType type) {
        memberType = type;
    }

    /** Gives the readers of the block the ENUM or SET again, as MySQL's temporary tables do. The block itself sees text. */
    public void restoreMemberType() {
        if (memberType != null) {
            ResultColumn text = column.description();
            column = new RelationColumn(
                    new ResultColumn(text.name(), memberType, text.nullable(), text.origin()), column.slot());
        }
    }

    /** Makes invalid data in the computation of the item an error in a strict SQL mode. */
    public void requireValidData() {
        if (isComputed()) {
            Expression lenient = expression;
            expression = Derivation.of(lenient.type())
                    .withInheritedNullability()
                    .build(
                            List.of(lenient),
                            (frame, context) ->
                                    ((StatementContext) context).callStrictly(() -> lenient.evaluate(frame, context)));
        }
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

    public boolean isConstant() {
        return unroundedExpression instanceof Constant;
    }

    public boolean isComputed() {
        return !(expression instanceof RowValue value && value.index() == column.slot());
    }

    /**
     * Leaves the evaluation to the reader of the block. An item with a subquery or a user variable is not deferred,
     * because the statement may have written its tables or assigned the variable by then.
     */
    void deferComputation(PlanningState state) {
        if (stage == Stage.LAST && !readsMutableState) {
            lazyValue = isComputed()
                    ? new LazyValue(expression, state.allocateSlot())
                    : ((RowValue) expression).lazyValue();
        }
    }

    @Nullable
    LazyValue findLazyValue() {
        return lazyValue;
    }

    /** Returns whether the block itself computes the item, or completes a deferred column of one of its tables. */
    boolean isComputedEagerly() {
        return lazyValue == null && (isComputed() || ((RowValue) expression).lazyValue() != null);
    }

    private Stream<Projection.Computation> streamComputations() {
        if (lazyValue == null) {
            return isComputedEagerly()
                    ? Stream.of(new Projection.Computation(column.slot(), expression))
                    : Stream.empty();
        }
        return isComputed()
                ? Stream.of(
                        new Projection.Computation(column.slot(), NULL_VALUE),
                        new Projection.Computation(lazyValue.getPendingSlot(), PENDING_FLAG))
                : Stream.empty();
    }

    /** Returns the computations of {@code outputs} that belong to {@code stage}. */
    static List<Projection.Computation> getComputations(List<OutputColumn> outputs, Stage stage) {
        return outputs.stream()
                .filter(output -> output.stage == stage)
                .flatMap(OutputColumn::streamComputations)
                .toList();
    }
}
