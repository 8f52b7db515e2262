package io.blipdb.sql.planner.query;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.aggregation.DistinctCountAccumulator;
import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.executor.window.FrameAggregateFunction;
import io.blipdb.sql.executor.window.FrameValueFunction;
import io.blipdb.sql.executor.window.OffsetFunction;
import io.blipdb.sql.executor.window.RankingFunction;
import io.blipdb.sql.executor.window.TileFunction;
import io.blipdb.sql.executor.window.WindowFrame;
import io.blipdb.sql.executor.window.WindowFunction;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.function.aggregate.Aggregate;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.OrderItem;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.WindowSpecification;
import io.blipdb.sql.planner.optimizer.Window;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Binds the window functions of one SELECT, and groups those that can share a sort. */
final class WindowBinder {
    private static final Expression ONE = new Constant(1L, SqlType.BIGINT);
    private static final Set<String> PEER_RANKING_FUNCTIONS = Set.of("RANK", "DENSE_RANK", "PERCENT_RANK", "CUME_DIST");

    private record SortSpecification(List<ExpressionNode> partitionBy, List<OrderItem> orderBy) {}

    private record TypedFunction(WindowFunction function, SqlType type, boolean nullable) {
        TypedFunction {
            // As in MySQL, a window function returns a BIT, YEAR or ZEROFILL value as a plain number.
            type = type.kind() == TypeKind.BIT || type.kind() == TypeKind.YEAR
                    ? SqlType.BIGINT_UNSIGNED
                    : type.withoutZerofill();
        }
    }

    private final SelectScope scope;
    private final Map<String, WindowSpecification> namedWindows = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<SortSpecification, Window> windows = new LinkedHashMap<>();

    WindowBinder(SelectScope scope) {
        this.scope = scope;
    }

    void addNamedWindows(List<QueryBody.NamedWindow> definitions) {
        for (QueryBody.NamedWindow definition : definitions) {
            if (namedWindows.put(definition.name(), definition.specification()) != null) {
                throw new SqlException(ErrorCode.WINDOW_DUPLICATE_NAME, definition.name());
            }
        }
    }

    List<Window> getWindows() {
        return List.copyOf(windows.values());
    }

    Expression bindCall(ExpressionNode.WindowCall call) {
        String name = call.function() instanceof ExpressionNode.AggregateCall aggregate
                ? aggregate.name()
                : ((ExpressionNode.FunctionCall) call.function()).name();
        Clause enclosingClause = scope.getClause();
        if ((enclosingClause != Clause.SELECT_LIST && enclosingClause != Clause.ORDER_BY)
                || scope.getGroups().isInAggregate()) {
            throw new SqlException(ErrorCode.WINDOW_INVALID_WINDOW_FUNC_USE, Ascii.toLowerCase(name));
        }
        scope.setClause(Clause.WINDOW);
        WindowSpecification specification = resolveInheritance(call.window());
        SortSpecification sort = new SortSpecification(specification.partitionBy(), specification.orderBy());
        Window window = windows.computeIfAbsent(sort, this::bindWindow);
        // The keys of a repeated window are not bound again.
        sort.partitionBy.forEach(key -> scope.reportColumns(key, false));
        sort.orderBy.forEach(key -> scope.reportColumns(key.expression(), false));
        if (!treatsPeersAlike(name, call.function(), specification.frame())) {
            windows.put(sort, new Window(window.partitionKeys(), window.orderKeys(), window.functions(), true));
        }
        WindowFrame frame = new WindowFrameBinder(scope, window.orderKeys()).bindFrame(specification.frame());
        TypedFunction typed = bindFunction(Ascii.toUpperCase(name), call.function(), frame);
        List<Expression> arguments = typed.type.isString()
                ? ExpressionNodes.getChildren(call.function()).stream()
                        .map(scope::bindExpression)
                        .toList()
                : List.of();
        scope.setClause(enclosingClause);
        RowValue result = scope.getState().allocateValue(typed.type, typed.nullable);
        window.functions().put(result.index(), typed.function);
        return scope.markComputed(result.inheritCoercibility(arguments));
    }

    private static boolean treatsPeersAlike(
            String name, ExpressionNode function, WindowSpecification.@Nullable Frame frame) {
        return function instanceof ExpressionNode.AggregateCall aggregate
                ? !GroupBinder.listsRows(aggregate)
                        && (frame == null || frame.unit() == WindowSpecification.FrameUnit.RANGE)
                : PEER_RANKING_FUNCTIONS.contains(Ascii.toUpperCase(name));
    }

    private WindowSpecification resolveInheritance(WindowSpecification specification) {
        WindowSpecification resolved = specification;
        for (int depth = 0; resolved.baseName() != null; depth++) {
            WindowSpecification base = namedWindows.get(resolved.baseName());
            if (base == null) {
                throw new SqlException(ErrorCode.WINDOW_NO_SUCH_WINDOW, resolved.baseName());
            }
            if (depth == namedWindows.size()) {
                throw new SqlException(ErrorCode.WINDOW_CIRCULARITY_IN_WINDOW_GRAPH);
            }
            if (!resolved.partitionBy().isEmpty()) {
                throw new SqlException(ErrorCode.WINDOW_NO_CHILD_PARTITIONING);
            }
            if (!resolved.orderBy().isEmpty() && !base.orderBy().isEmpty()) {
                throw new SqlException(
                        ErrorCode.WINDOW_NO_REDEFINE_ORDER_BY, WindowFrameBinder.WINDOW_NAME, resolved.baseName());
            }
            resolved = new WindowSpecification(
                    base.baseName(),
                    base.partitionBy(),
                    resolved.orderBy().isEmpty() ? base.orderBy() : resolved.orderBy(),
                    resolved.frame() == null ? base.frame() : resolved.frame());
        }
        return resolved;
    }

    private Window bindWindow(SortSpecification specification) {
        return new Window(
                specification.partitionBy.stream().map(this::bindValue).toList(),
                specification.orderBy.stream()
                        .map(item -> new SortKey(bindValue(item.expression()), item.descending()))
                        .toList(),
                new LinkedHashMap<>(),
                false);
    }

    private Expression bindValue(ExpressionNode node) {
        return Coercions.materialize(scope.bindExpression(node));
    }

    private TypedFunction bindFunction(String name, ExpressionNode call, WindowFrame frame) {
        if (call instanceof ExpressionNode.AggregateCall aggregateCall) {
            if (aggregateCall.distinct()) {
                throw SqlException.unsupported("<window function>(DISTINCT ..)");
            }
            Aggregate aggregate = scope.createExpressionBinder()
                    .bindAggregate(aggregateCall, /* isStored= */ true, DistinctCountAccumulator::createAggregate);
            boolean isDeterministic = aggregateCall.arguments().stream()
                    .noneMatch(argument -> bindValue(argument).variability() == Variability.VOLATILE);
            return new TypedFunction(
                    new FrameAggregateFunction(aggregate, frame, isDeterministic),
                    aggregate.type(),
                    aggregate.nullable());
        }
        scope.createExpressionBinder().deriveParameterTypes(call);
        List<Expression> arguments =
                ExpressionNodes.getChildren(call).stream().map(this::bindValue).toList();
        return switch (name + "/" + arguments.size()) {
            case "ROW_NUMBER/0", "RANK/0", "DENSE_RANK/0", "PERCENT_RANK/0", "CUME_DIST/0" -> {
                RankingFunction ranking = RankingFunction.valueOf(name);
                yield new TypedFunction(ranking, ranking.getType(), false);
            }
            case "NTILE/1" -> new TypedFunction(new TileFunction(arguments.getFirst()), SqlType.BIGINT_UNSIGNED, true);
            case "LAG/1", "LAG/2", "LAG/3", "LEAD/1", "LEAD/2", "LEAD/3" -> createOffsetFunction(name, arguments);
            case "FIRST_VALUE/1" -> createValueFunction(arguments.getFirst(), ONE, frame);
            case "LAST_VALUE/1" -> createValueFunction(arguments.getFirst(), null, frame);
            case "NTH_VALUE/2" -> createValueFunction(arguments.getFirst(), arguments.getLast(), frame);
            default -> throw new SqlException(ErrorCode.WRONG_PARAMCOUNT_TO_NATIVE_FCT, name);
        };
    }

    private static TypedFunction createValueFunction(
            Expression value, @Nullable Expression position, WindowFrame frame) {
        Expression result = Coercions.convertMembersToText(value);
        return new TypedFunction(new FrameValueFunction(result, position, frame), result.type(), true);
    }

    private static TypedFunction createOffsetFunction(String name, List<Expression> arguments) {
        Expression defaultValue = Iterables.get(arguments, 2, Constant.NULL);
        SqlType type = Coercions.unifyTypes(List.of(arguments.getFirst(), defaultValue));
        WindowFunction function = new OffsetFunction(
                Coercions.coerceTo(Coercions.coerceResult(arguments.getFirst(), type), type),
                Iterables.get(arguments, 1, ONE),
                Coercions.coerceTo(Coercions.coerceResult(defaultValue, type), type),
                name.equals("LEAD"));
        return new TypedFunction(function, type, true);
    }
}
