package io.blipdb.sql.planner.query;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.executor.window.FrameBound;
import io.blipdb.sql.executor.window.WindowFrame;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.DerivedType.Usage;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.operator.Arithmetic;
import io.blipdb.sql.function.temporal.IntervalArithmetic;
import io.blipdb.sql.parser.tree.ArithmeticOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.IntervalUnit;
import io.blipdb.sql.parser.tree.WindowSpecification;
import io.blipdb.sql.parser.tree.WindowSpecification.BoundKind;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the frame clause of a window that is ordered by {@code orderKeys}. */
record WindowFrameBinder(BlockScope scope, List<SortKey> orderKeys) {
    static final String WINDOW_NAME = "<unnamed window>";

    WindowFrame bindFrame(WindowSpecification.@Nullable Frame frame) {
        if (frame == null) {
            return new WindowFrame(new FrameBound.Unbounded(), new FrameBound.Peers());
        }
        if (frame.start().kind() == BoundKind.UNBOUNDED_FOLLOWING) {
            throw new SqlException(ErrorCode.WINDOW_FRAME_START_ILLEGAL, WINDOW_NAME);
        }
        if (frame.end().kind() == BoundKind.UNBOUNDED_PRECEDING) {
            throw new SqlException(ErrorCode.WINDOW_FRAME_END_ILLEGAL, WINDOW_NAME);
        }
        if (frame.start().kind().compareTo(frame.end().kind()) > 0) {
            throw new SqlException(ErrorCode.WINDOW_FRAME_ILLEGAL, WINDOW_NAME);
        }
        boolean countsRows = frame.unit() == WindowSpecification.FrameUnit.ROWS;
        return new WindowFrame(bindBound(frame.start(), countsRows), bindBound(frame.end(), countsRows));
    }

    private FrameBound bindBound(WindowSpecification.Bound bound, boolean countsRows) {
        return switch (bound.kind()) {
            case UNBOUNDED_PRECEDING, UNBOUNDED_FOLLOWING -> new FrameBound.Unbounded();
            case CURRENT_ROW ->
                countsRows ? new FrameBound.RowOffset(new Constant(0L, SqlType.BIGINT), true) : new FrameBound.Peers();
            case PRECEDING, FOLLOWING -> {
                ExpressionNode offsetNode = requireNonNull(bound.offset());
                if (countsRows) {
                    scope.getState()
                            .getContext()
                            .getParameterDerivation()
                            .deriveFromContext(offsetNode, SqlType.BIGINT, Usage.ROW_COUNT);
                }
                Expression offset = scope.bindExpression(offsetNode);
                boolean following = bound.kind() == BoundKind.FOLLOWING;
                yield countsRows
                        ? new FrameBound.RowOffset(offset, following)
                        : bindValueOffset(offset, bound.intervalUnit(), following);
            }
        };
    }

    private FrameBound bindValueOffset(Expression offset, @Nullable IntervalUnit unit, boolean following) {
        SqlType keyType =
                orderKeys.size() == 1 ? orderKeys.getFirst().expression().type() : SqlType.NULL;
        if (unit == null ? !keyType.isNumeric() : !keyType.isTemporal()) {
            throw new SqlException(ErrorCode.WINDOW_RANGE_FRAME_ORDER_TYPE, WINDOW_NAME);
        }
        SortKey key = orderKeys.getFirst();
        boolean subtracts = following == key.descending();
        // As a DECIMAL, an integer key cannot overflow at either end of its range.
        Expression value = keyType.family() == TypeFamily.INTEGER
                ? Coercions.coerceTo(key.expression(), SqlType.ofDecimalDigits(SqlType.BIGINT_UNSIGNED.length(), 0))
                : key.expression();
        Expression limit = unit == null
                ? Arithmetic.create(subtracts ? ArithmeticOperator.SUBTRACT : ArithmeticOperator.ADD, value, offset)
                : IntervalArithmetic.createAddition(value, offset, unit, subtracts);
        return new FrameBound.ValueOffset(
                new SortKey(Coercions.coerceTo(value, limit.type()), key.descending()), limit, following);
    }
}
