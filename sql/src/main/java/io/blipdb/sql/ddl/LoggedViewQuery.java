package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Equivalence;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.QueryRewriter;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.LiteralKind;
import io.blipdb.sql.parser.tree.OrderItem;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.TypeFamily;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds COLLATE clauses to the query of a logged view where the replica would use another collation than the cluster. A replica
 * stores a cast with its character set alone, and MariaDB gets a view of the default collation under {@code utf8mb4_general_ci}.
 *
 * <p>An explicit collation overrides all others. So a clause is added only if planning shows that it changes no collation here.
 * Otherwise the operand yields to a stronger one, as it does on the replica. {@link ImplicitSelectItems} keeps the clause of a cast
 * from reaching an outer query.
 */
final class LoggedViewQuery {
    private static final int MAX_PLANNING_COUNT = 256;

    /** Their results consist of their text arguments. Others, such as DATE_FORMAT, can have the collation of the reading session. */
    private static final ImmutableSet<String> COPYING_FUNCTIONS =
            ImmutableSet.of("COALESCE", "CONCAT", "CONCAT_WS", "ELT", "IF", "IFNULL", "LOWER", "NULLIF", "UPPER");

    private final View view;
    private final Catalog catalog;
    private final TransactionManager manager;
    private final Dialect dialect;
    private final QueryRewriter rewriter;
    private final ViewExpressions original;

    /** The expressions that must stay equal to their repetitions, such as the parts of a grouping key. */
    private final Set<ExpressionNode> sharedNodes = new HashSet<>();

    /** The operands that need a clause. Those of one list get it together. */
    private final Map<Equivalence.Wrapper<Object>, List<ExpressionNode>> candidateGroups = new LinkedHashMap<>();

    private IdentityHashMap<ExpressionNode, Collation> explicitCollations = new IdentityHashMap<>();
    private int planningCount;

    private LoggedViewQuery(View view, Catalog catalog, TransactionManager manager) {
        this.view = view;
        this.catalog = catalog;
        this.manager = manager;
        dialect = Dialect.fromVariables(catalog.getGlobalVariables());
        rewriter = new QueryRewriter(view.queryText());
        original = planQuery(explicitCollations);
    }

    /** Returns {@code view} as the binary log of {@code catalog} defines it. */
    static View rewriteView(View view, Catalog catalog, TransactionManager manager) {
        var query = new LoggedViewQuery(view, catalog, manager);
        return view.withQuery(query.buildText(), query.selectAlgorithm());
    }

    /** By default MySQL materializes a view whose items contain a subquery, also that of another view, and then cannot update it. */
    private String selectAlgorithm() {
        return dialect == Dialect.MYSQL
                        && view.algorithm().equals("UNDEFINED")
                        && original.getNodes().stream().anyMatch(this::isCastLosingCollation)
                ? "MERGE"
                : view.algorithm();
    }

    private String buildText() {
        streamGroupingKeys().flatMap(LoggedViewQuery::streamDescendants).forEach(sharedNodes::add);
        original.getNodes().stream().filter(node -> !original.isBound(node)).forEach(sharedNodes::add);
        if (dialect == Dialect.MARIADB) {
            original.getNodes().forEach(this::addComparison);
            addSortedLiterals();
        }
        original.getNodes().stream().filter(this::isCastLosingCollation).forEach(cast -> addCandidate(cast, cast));
        acceptGroups(List.copyOf(candidateGroups.values()));
        explicitCollations.forEach((operand, collation) -> rewriter.addCollation(
                operand,
                // A function such as HEX has the character set of the session that reads the view.
                operand instanceof ExpressionNode.Cast || isStringLiteral(operand) ? null : collation.getCharacterSet(),
                dialect.getCollationName(collation)));
        new ImplicitSelectItems(rewriter, dialect, this::findImplicitCollation).convertItems();
        if (dialect == Dialect.MARIADB) {
            // MariaDB matches an edited key with its item only by position. Otherwise ROLLUP returns the last group's
            // value for NULL.
            original.getItemKeys()
                    .forEach(key -> rewriter.replaceKeyOfEditedItem(key.key(), key.item(), key.itemIndex() + 1));
        }
        return rewriter.buildText();
    }

    /** Returns the collation of the select {@code item} if it is implicit and can come from a cast that loses it, or else null. */
    private @Nullable Collation findImplicitCollation(ExpressionNode item) {
        Expression expression = original.findExpression(item);
        return expression != null
                        && expression.type().family() == TypeFamily.STRING
                        && expression.coercibility() == Coercibility.IMPLICIT
                        && streamDescendants(item)
                                .filter(this::isCastLosingCollation)
                                .anyMatch(cast -> original.findCollation(cast) == original.findCollation(item))
                ? expression.type().collation()
                : null;
    }

    private Stream<ExpressionNode> streamGroupingKeys() {
        return rewriter.streamNodes(QueryBody.Select.class).flatMap(select -> select.groupBy().stream());
    }

    /** Includes {@code node}. */
    private static Stream<ExpressionNode> streamDescendants(ExpressionNode node) {
        return Streams.stream(Traverser.forTree(ExpressionNodes::getChildren).depthFirstPreOrder(node));
    }

    private boolean isCastLosingCollation(ExpressionNode node) {
        Expression cast = node instanceof ExpressionNode.Cast ? original.findExpression(node) : null;
        return cast != null
                && cast.type().family() == TypeFamily.STRING
                && !dialect.keepsCastCollation(cast.type().collation());
    }

    /** One explicit operand decides a comparison that involves no column. */
    private void addComparison(ExpressionNode node) {
        for (List<ExpressionNode> operands : ViewExpressions.listComparedOperands(node)) {
            if (original.resolveCollation(operands) == Collation.DEFAULT
                    && operands.stream().filter(this::isCoercibleText).count() > 1
                    && original.listExpressions(operands).stream().allMatch(LoggedViewQuery::isCoercible)) {
                operands.stream()
                        .filter(operand -> hasDefaultCollation(operand) && rewriter.canAddCollation(operand))
                        .max(Comparator.comparingInt(operand -> rankOperand(node, operand)))
                        .ifPresent(operand -> addCandidate(node, operand));
            }
        }
    }

    /** The operand of {@code comparison} with the highest rank gets the clause. */
    private static int rankOperand(ExpressionNode comparison, ExpressionNode operand) {
        if (comparison instanceof ExpressionNode.Comparison && operand instanceof ExpressionNode.ColumnReference) {
            // MariaDB substitutes a literal for the unconverted column that it equals, also in the conditions of outer
            // queries.
            return 2;
        }
        // A literal needs no conversion. MariaDB compares the rows of an IN list separately.
        return isStringLiteral(operand) && !(comparison instanceof ExpressionNode.InList) ? 1 : 0;
    }

    /** The literals that make up results and keys need a clause only if the replica would sort or group them differently. */
    private void addSortedLiterals() {
        List<ExpressionNode> literals =
                streamResultsAndKeys().flatMap(this::streamResultLiterals).toList();
        List<String> values = literals.stream()
                .map(LoggedViewQuery::getText)
                .sorted(Collation.DEFAULT::compare)
                .toList();
        Collation substitute = dialect.substituteCollation(Collation.DEFAULT);
        if (IntStream.range(1, values.size())
                .anyMatch(index -> Integer.signum(Collation.DEFAULT.compare(values.get(index - 1), values.get(index)))
                        != Integer.signum(substitute.compare(values.get(index - 1), values.get(index))))) {
            literals.forEach(literal -> addCandidate(literal, literal));
        }
    }

    private Stream<ExpressionNode> streamResultsAndKeys() {
        return Stream.of(
                        rewriter.streamNodes(SelectItem.SingleColumn.class).map(SelectItem.SingleColumn::expression),
                        streamGroupingKeys(),
                        rewriter.streamNodes(Query.class)
                                .flatMap(query -> query.orderBy().stream())
                                .map(OrderItem::expression),
                        original.getNodes().stream()
                                .filter(ExpressionNodes::combinesRows)
                                .flatMap(node -> ExpressionNodes.getChildren(node).stream()))
                .flatMap(nodes -> nodes);
    }

    private Stream<ExpressionNode> streamResultLiterals(ExpressionNode node) {
        if (!hasDefaultCollation(node)
                || (node instanceof ExpressionNode.FunctionCall call && !COPYING_FUNCTIONS.contains(call.name()))) {
            return Stream.empty();
        }
        return isStringLiteral(node)
                ? Stream.of(node)
                : ExpressionNodes.getChildren(node).stream().flatMap(this::streamResultLiterals);
    }

    private void addCandidate(ExpressionNode owner, ExpressionNode operand) {
        if (rewriter.canAddCollation(operand)) {
            Equivalence<Object> equivalence =
                    sharedNodes.contains(owner) ? Equivalence.equals() : Equivalence.identity();
            candidateGroups
                    .computeIfAbsent(equivalence.wrap(owner), _ -> new ArrayList<>())
                    .add(operand);
        }
    }

    /** Bisects {@code groups} to find those that change a collation. */
    private void acceptGroups(List<List<ExpressionNode>> groups) {
        if (!groups.isEmpty() && !tryAcceptGroups(groups) && groups.size() > 1) {
            acceptGroups(groups.subList(0, groups.size() / 2));
            acceptGroups(groups.subList(groups.size() / 2, groups.size()));
        }
    }

    private boolean tryAcceptGroups(List<List<ExpressionNode>> groups) {
        if (++planningCount > MAX_PLANNING_COUNT) {
            throw SqlException.unsupported(
                    "a view with this many casts that yield to another collation while the binary log is on");
        }
        var trial = new IdentityHashMap<>(explicitCollations);
        groups.stream()
                .flatMap(List::stream)
                .forEach(operand -> trial.put(operand, requireNonNull(original.findCollation(operand))));
        try {
            if (!planQuery(trial).hasCollationsOf(original)) {
                return false;
            }
        } catch (SqlException error) {
            // The operand meets another explicit collation, or a character set that cannot be converted.
            if (error.isTransient()) {
                throw error;
            }
            return false;
        }
        explicitCollations = trial;
        return true;
    }

    private ViewExpressions planQuery(IdentityHashMap<ExpressionNode, Collation> collations) {
        return ViewExpressions.planQuery(rewriter, view, catalog, manager, collations);
    }

    /** Returns whether {@code node} is coercible text of the default collation. */
    private boolean hasDefaultCollation(ExpressionNode node) {
        return isCoercibleText(node) && original.findCollation(node) == Collation.DEFAULT;
    }

    private boolean isCoercibleText(ExpressionNode node) {
        Expression expression = original.findExpression(node);
        return expression != null && expression.type().family() == TypeFamily.STRING && isCoercible(expression);
    }

    private static boolean isCoercible(Expression expression) {
        return expression.coercibility().compareTo(Coercibility.LITERAL) >= 0;
    }

    private static boolean isStringLiteral(ExpressionNode node) {
        return node instanceof ExpressionNode.Literal literal && literal.kind() == LiteralKind.STRING;
    }

    private static String getText(ExpressionNode literal) {
        return String.valueOf(((ExpressionNode.Literal) literal).value());
    }
}
