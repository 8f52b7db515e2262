package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.common.base.Equivalence;
import com.google.common.collect.Sets;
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
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds COLLATE clauses to the query of a logged view where the replica would use another collation than the cluster. A replica
 * stores a cast with its character set alone, and MariaDB gets a view of the default collation under {@code utf8mb4_general_ci}.
 *
 * <p>An explicit collation overrides all others. So a clause is added only if planning shows that it changes no collation here.
 * Otherwise the operand yields to a stronger one, as it does on the replica. {@link ImplicitSelectItems} keeps a clause
 * from reaching an outer query.
 */
final class LoggedViewQuery {
    private static final int MAX_PLANNING_COUNT = 256;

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

    /** The expressions with {@link #explicitCollations}. */
    private ViewExpressions accepted;

    private int planningCount;

    private LoggedViewQuery(View view, Catalog catalog, TransactionManager manager) {
        this.view = view;
        this.catalog = catalog;
        this.manager = manager;
        dialect = Dialect.fromVariables(catalog.getGlobalVariables());
        rewriter = new QueryRewriter(view.queryText());
        original = planQuery(explicitCollations);
        accepted = original;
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
            original.getNodes().stream()
                    .filter(node -> !inheritsComparedCollation(node))
                    .forEach(this::addComparison);
            new ConflictingLiterals(original).streamLiterals().forEach(literal -> addCandidate(literal, literal));
        }
        Set<ExpressionNode> jsonArguments = findJsonArguments();
        original.getNodes().stream()
                .filter(node -> isCastLosingCollation(node) && !jsonArguments.contains(node))
                .forEach(cast -> addCandidate(cast, cast));
        acceptGroups(List.copyOf(candidateGroups.values()));
        explicitCollations.forEach((operand, collation) -> rewriter.addCollation(
                operand,
                // A function such as HEX has the character set of the session that reads the view.
                operand instanceof ExpressionNode.Cast || ViewExpressions.isStringLiteral(operand)
                        ? null
                        : collation.getCharacterSet(),
                dialect.getCollationName(collation)));
        new ImplicitSelectItems(rewriter, dialect, this::findImplicitCollation).convertItems();
        if (dialect == Dialect.MARIADB) {
            // MariaDB matches an edited key with its item only by position. Otherwise ROLLUP returns the last group's
            // value for NULL.
            original.getItemKeys()
                    .forEach(key -> rewriter.replaceKeyOfEditedItem(key.key(), key.item(), key.itemIndex() + 1));
            new SortKeyCollations(view, rewriter, original).addCollations();
        }
        return rewriter.buildText();
    }

    /** Returns the collation of the select {@code item} if it can come from a cast that loses it or a literal's clause, or else null. */
    private @Nullable Collation findImplicitCollation(ExpressionNode item) {
        Expression expression = original.findExpression(item);
        if (expression == null || expression.type().family() != TypeFamily.STRING) {
            return null;
        }
        boolean hasCastCollation = expression.coercibility() == Coercibility.IMPLICIT
                && streamDescendants(item)
                        .filter(this::isCastLosingCollation)
                        .anyMatch(cast -> original.findCollation(cast) == original.findCollation(item));
        boolean hasLiteralClause = dialect == Dialect.MARIADB
                && !original.isExplicit(item)
                && accepted.isExplicit(item)
                && streamDescendants(item)
                        .anyMatch(
                                node -> ViewExpressions.isStringLiteral(node) && explicitCollations.containsKey(node));
        return hasCastCollation || hasLiteralClause ? expression.type().collation() : null;
    }

    /** MariaDB's JSON is text, which would inherit the clause of an argument. A document does not depend on that. */
    private Set<ExpressionNode> findJsonArguments() {
        return original.getNodes().stream()
                .filter(node -> dialect == Dialect.MARIADB
                        && node instanceof ExpressionNode.FunctionCall
                        && original.listExpressions(List.of(node)).stream()
                                .anyMatch(call -> call.type().kind() == TypeKind.JSON))
                .flatMap(node -> ExpressionNodes.getChildren(node).stream())
                .collect(toCollection(Sets::newIdentityHashSet));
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

    /** The result of a function such as GREATEST would be explicit with an operand. That of NULLIF depends only on the first. */
    private boolean inheritsComparedCollation(ExpressionNode node) {
        return node instanceof ExpressionNode.FunctionCall call
                && !call.name().equals("NULLIF")
                && original.isCoercibleText(node);
    }

    /** One explicit operand decides a comparison that involves no column. */
    private void addComparison(ExpressionNode node) {
        for (List<ExpressionNode> operands : ViewExpressions.listComparedOperands(node)) {
            if (original.resolveCollation(operands) == Collation.DEFAULT
                    && operands.stream().filter(original::isCoercibleText).count() > 1
                    && original.listExpressions(operands).stream().allMatch(ViewExpressions::isCoercible)) {
                operands.stream()
                        .filter(operand -> original.hasDefaultCollation(operand) && rewriter.canAddCollation(operand))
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
        if (comparison instanceof ExpressionNode.FunctionCall call
                && call.name().equals("NULLIF")) {
            return Equivalence.identity().equivalent(operand, call.arguments().getLast()) ? 1 : 0;
        }
        // A literal needs no conversion. MariaDB compares the rows of an IN list separately.
        return ViewExpressions.isStringLiteral(operand) && !(comparison instanceof ExpressionNode.InList) ? 1 : 0;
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
            ViewExpressions planned = planQuery(trial);
            if (!planned.hasCollationsOf(original)) {
                return false;
            }
            accepted = planned;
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
}
