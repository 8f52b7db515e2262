package io.blipdb.sql.ddl;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.operator.Casts;
import io.blipdb.sql.metadata.ViewDescriber;
import io.blipdb.sql.parser.QueryRewriter;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.LiteralKind;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.planner.query.GroupingKeyListener;
import io.blipdb.sql.planner.query.SortKeyListener;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.TypeFamily;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The bound expressions of a view's query, from one planning in which chosen nodes have an explicit collation. */
final class ViewExpressions extends ViewDescriber implements GroupingKeyListener, SortKeyListener {
    /** A grouping key that denotes the select item with the zero-based {@code itemIndex}. */
    record ItemKey(ExpressionNode key, ExpressionNode item, int itemIndex) {}

    private static final ImmutableSet<String> COMPARING_FUNCTIONS = ImmutableSet.of(
            "FIELD",
            "FIND_IN_SET",
            "GREATEST",
            "INSTR",
            "LEAST",
            "LOCATE",
            "NULLIF",
            "REGEXP_INSTR",
            "REGEXP_LIKE",
            "REGEXP_REPLACE",
            "REGEXP_SUBSTR",
            "STRCMP");

    private final QueryRewriter rewriter;
    private final Collation connectionCollation;
    private final IdentityHashMap<ExpressionNode, Collation> explicitCollations;
    private final IdentityHashMap<ExpressionNode, Expression> expressionsByNode = new IdentityHashMap<>();

    /** The planner binds only one of several equal expressions, such as a grouping key and its select item. */
    private final Map<ExpressionNode, Expression> expressionsByValue = new HashMap<>();

    private final Set<ExpressionNode> visitedNodes = Sets.newIdentityHashSet();
    private final List<ExpressionNode> nodes = new ArrayList<>();
    private final List<ItemKey> itemKeys = new ArrayList<>();
    private final IdentityHashMap<ExpressionNode, ExpressionNode> itemsBySortKey = new IdentityHashMap<>();

    private ViewExpressions(
            QueryRewriter rewriter,
            View view,
            Catalog catalog,
            TransactionManager manager,
            IdentityHashMap<ExpressionNode, Collation> explicitCollations) {
        super(catalog, manager, view.defaultDatabase(), _ -> {});
        this.rewriter = rewriter;
        connectionCollation = view.getReportedCollation();
        this.explicitCollations = explicitCollations;
    }

    /** Plans the query of {@code rewriter}, which is that of {@code view}, as if a COLLATE clause followed each key of {@code explicitCollations}. */
    static ViewExpressions planQuery(
            QueryRewriter rewriter,
            View view,
            Catalog catalog,
            TransactionManager manager,
            IdentityHashMap<ExpressionNode, Collation> explicitCollations) {
        var expressions = new ViewExpressions(rewriter, view, catalog, manager, explicitCollations);
        var _ = expressions.describeQuery(rewriter.getQuery());
        return expressions;
    }

    @Override
    public Collation getConnectionCollation() {
        return connectionCollation;
    }

    @Override
    public Expression finishBinding(ExpressionNode node, Expression bound) {
        Collation collation = explicitCollations.get(node);
        Expression expression = collation == null ? bound : Casts.createCollate(bound, collation);
        expressionsByNode.put(node, expression);
        expressionsByValue.putIfAbsent(node, expression);
        addNode(node);
        return expression;
    }

    @Override
    public void recordGroupingKey(ExpressionNode key, ExpressionNode item, int itemIndex) {
        itemKeys.add(new ItemKey(key, item, itemIndex));
    }

    List<ItemKey> getItemKeys() {
        return itemKeys;
    }

    @Override
    public void recordSortKey(ExpressionNode key, ExpressionNode item) {
        itemsBySortKey.put(key, item);
    }

    /** Returns the select item that the sort {@code key} denotes, or else {@code key}. */
    ExpressionNode resolveSortKey(ExpressionNode key) {
        return itemsBySortKey.getOrDefault(key, key);
    }

    private void addNode(ExpressionNode node) {
        if (visitedNodes.add(node)) {
            nodes.add(node);
            ExpressionNodes.getChildren(node).forEach(this::addNode);
        }
    }

    /** Includes the nodes of the views that the query reads. */
    List<ExpressionNode> getNodes() {
        return nodes;
    }

    @Nullable
    Expression findExpression(ExpressionNode node) {
        Expression expression = expressionsByNode.get(node);
        return expression != null ? expression : expressionsByValue.get(node);
    }

    /** Returns null unless {@code node} is a bound string. */
    @Nullable
    Collation findCollation(ExpressionNode node) {
        Expression expression = findExpression(node);
        return expression == null ? null : CommonTypes.findCollation(expression.type());
    }

    /** Returns whether {@code node} is coercible text of the default collation. */
    boolean hasDefaultCollation(ExpressionNode node) {
        return isCoercibleText(node) && findCollation(node) == Collation.DEFAULT;
    }

    boolean isCoercibleText(ExpressionNode node) {
        Expression expression = findExpression(node);
        return expression != null && expression.type().family() == TypeFamily.STRING && isCoercible(expression);
    }

    boolean isExplicit(ExpressionNode node) {
        Expression expression = findExpression(node);
        return expression != null && expression.coercibility() == Coercibility.EXPLICIT;
    }

    static boolean isCoercible(Expression expression) {
        return expression.coercibility().compareTo(Coercibility.LITERAL) >= 0;
    }

    static boolean isStringLiteral(ExpressionNode node) {
        return node instanceof ExpressionNode.Literal literal && literal.kind() == LiteralKind.STRING;
    }

    List<Expression> listExpressions(List<ExpressionNode> operands) {
        return operands.stream()
                .map(this::findExpression)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns whether every expression, comparison and set operation has the collation that it has in {@code original}. */
    boolean hasCollationsOf(ViewExpressions original) {
        return original.nodes.stream().allMatch(node -> findCollation(node) == original.findCollation(node))
                && Stream.concat(
                                original.nodes.stream().flatMap(node -> listComparedOperands(node).stream()),
                                streamResultColumns())
                        .allMatch(operands -> resolveCollation(operands) == original.resolveCollation(operands));
    }

    /** Returns the select items that make up each column of each query, one for each operand of its set operations. */
    Stream<List<ExpressionNode>> streamResultColumns() {
        return rewriter.streamNodes(Query.class).flatMap(query -> toColumns(listRows(query)).stream());
    }

    /** Returns false for a node that the planner has replaced by an equal one. */
    boolean isBound(ExpressionNode node) {
        return expressionsByNode.containsKey(node);
    }

    Collation resolveCollation(List<ExpressionNode> operands) {
        return Coercions.resolveResultCollation(listExpressions(operands), Collation.BINARY);
    }

    /** Returns the operands that {@code node} compares with each other, in one list for each column of its rows. */
    static List<List<ExpressionNode>> listComparedOperands(ExpressionNode node) {
        List<List<ExpressionNode>> rows = switch (node) {
            case ExpressionNode.Comparison _, ExpressionNode.Between _, ExpressionNode.InList _ ->
                toRows(ExpressionNodes.getChildren(node).stream());
            case ExpressionNode.Like like -> toRows(Stream.of(like.operand(), like.pattern()));
            case ExpressionNode.InSubquery in -> listRows(in.operand(), in.query());
            case ExpressionNode.QuantifiedComparison comparison -> listRows(comparison.operand(), comparison.query());
            case ExpressionNode.Case selection
            when selection.operand() != null ->
                toRows(Stream.concat(
                        Stream.ofNullable(selection.operand()),
                        selection.branches().stream().map(ExpressionNode.When::condition)));
            case ExpressionNode.FunctionCall call
            when COMPARING_FUNCTIONS.contains(call.name()) -> toRows(call.arguments().stream());
            default -> List.of();
        };
        return toColumns(rows);
    }

    private static List<List<ExpressionNode>> toColumns(List<List<ExpressionNode>> rows) {
        return IntStream.range(0, rows.stream().mapToInt(List::size).min().orElse(0))
                .mapToObj(index -> rows.stream().map(row -> row.get(index)).toList())
                .toList();
    }

    private static List<List<ExpressionNode>> toRows(Stream<ExpressionNode> operands) {
        return operands.map(ViewExpressions::toRow).toList();
    }

    private static List<ExpressionNode> toRow(ExpressionNode operand) {
        return switch (operand) {
            case ExpressionNode.RowConstructor row -> row.values();
            case ExpressionNode.ScalarSubquery(Query query)
            when query.getFirstItems().size() > 1 -> listItems(query);
            default -> List.of(operand);
        };
    }

    private static List<List<ExpressionNode>> listRows(ExpressionNode operand, Query query) {
        return Stream.concat(Stream.of(toRow(operand)), listRows(query).stream())
                .toList();
    }

    /** Returns the select list of each operand of {@code body}. */
    private static List<List<ExpressionNode>> listRows(QueryBody body) {
        return switch (body) {
            case Query query -> listRows(query.body());
            case QueryBody.SetOperation operation ->
                Stream.concat(listRows(operation.left()).stream(), listRows(operation.right()).stream())
                        .toList();
            case QueryBody.Select select -> List.of(listItems(select));
            case QueryBody.ValueRows values -> values.rows();
        };
    }

    static List<ExpressionNode> listItems(QueryBody body) {
        return body.getFirstItems().stream()
                .flatMap(item -> item instanceof SelectItem.SingleColumn column
                        ? Stream.of(column.expression())
                        : Stream.empty())
                .toList();
    }
}
