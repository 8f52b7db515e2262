package io.blipdb.sql.ddl;

import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.type.Collation;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the literals of a logged view that cannot have MariaDB's substitute of the default collation: alternatives that are equal in
 * only one of the two collations, and operands of a minimum or maximum that they order differently. No other literal of a result gets
 * a COLLATE clause, since no value of the cluster's collation combines with both a MariaDB session's literals and every column.
 */
final class ConflictingLiterals {
    private static final Collation SUBSTITUTE = Dialect.MARIADB.substituteCollation(Collation.DEFAULT);

    private static final ImmutableSet<String> EXTREMUM_FUNCTIONS = ImmutableSet.of("GREATEST", "LEAST", "MAX", "MIN");
    private static final ImmutableSet<String> CHOICE_FUNCTIONS = ImmutableSet.of("COALESCE", "ELT", "IF", "IFNULL");

    /** Their results consist of their text arguments. Others, such as DATE_FORMAT, can have the collation of the reading session. */
    private static final ImmutableSet<String> COPYING_FUNCTIONS = ImmutableSet.<String>builder()
            .addAll(CHOICE_FUNCTIONS)
            .add("CONCAT", "CONCAT_WS", "LOWER", "NULLIF", "UPPER")
            .build();

    private final ViewExpressions expressions;

    ConflictingLiterals(ViewExpressions expressions) {
        this.expressions = expressions;
    }

    Stream<ExpressionNode> streamLiterals() {
        // The alternatives of an argument matter only if they become coercible text of the result.
        Set<ExpressionNode> absorbedArguments = expressions.getNodes().stream()
                .filter(node -> (node instanceof ExpressionNode.FunctionCall || node instanceof ExpressionNode.Case)
                        && !copiesDefaultText(node))
                .flatMap(node -> ExpressionNodes.getChildren(node).stream())
                .filter(ConflictingLiterals::isChoice)
                .collect(toCollection(Sets::newIdentityHashSet));
        return Stream.concat(
                expressions.getNodes().stream()
                        .filter(node -> expressions.hasDefaultCollation(node) && !absorbedArguments.contains(node))
                        .flatMap(this::findConflict),
                expressions
                        .streamResultColumns()
                        .filter(items -> items.size() > 1)
                        .flatMap(items -> findEqualityConflict(items.stream().flatMap(this::streamSources))));
    }

    private Stream<ExpressionNode> findConflict(ExpressionNode node) {
        if (isChoice(node)) {
            return findEqualityConflict(streamSources(node));
        }
        return switch (node) {
            case ExpressionNode.FunctionCall call
            when EXTREMUM_FUNCTIONS.contains(call.name()) -> findOrderConflict(call.arguments());
            case ExpressionNode.AggregateCall call
            when EXTREMUM_FUNCTIONS.contains(call.name()) -> findOrderConflict(call.arguments());
            case ExpressionNode.WindowCall call -> findConflict(call.function());
            default -> Stream.empty();
        };
    }

    private static boolean isChoice(ExpressionNode node) {
        return node instanceof ExpressionNode.Case
                || (node instanceof ExpressionNode.FunctionCall call && CHOICE_FUNCTIONS.contains(call.name()));
    }

    private static Stream<ExpressionNode> findEqualityConflict(Stream<ExpressionNode> sources) {
        return selectIfConflicting(sources, comparison -> comparison == 0 ? 0 : 1);
    }

    private Stream<ExpressionNode> findOrderConflict(List<ExpressionNode> operands) {
        List<ExpressionNode> sources =
                operands.stream().flatMap(this::streamSources).toList();
        // A column of a derived table can be any select item.
        Stream<ExpressionNode> itemSources = sources.stream().anyMatch(ExpressionNode.ColumnReference.class::isInstance)
                ? expressions.streamResultColumns().flatMap(List::stream).flatMap(this::streamSources)
                : Stream.empty();
        return selectIfConflicting(Stream.concat(sources.stream(), itemSources), Integer::signum);
    }

    /** Returns the literals among {@code sources} if {@code encodeComparison} gives two of them other results in the two collations. */
    private static Stream<ExpressionNode> selectIfConflicting(
            Stream<ExpressionNode> sources, IntUnaryOperator encodeComparison) {
        List<ExpressionNode> literals =
                sources.filter(ViewExpressions::isStringLiteral).toList();
        // Each collation makes the values adjacent that are equal in it.
        return Stream.of(Collation.DEFAULT, SUBSTITUTE)
                        .map(collation -> literals.stream()
                                .map(literal -> String.valueOf(((ExpressionNode.Literal) literal).value()))
                                .sorted(collation::compare)
                                .toList())
                        .anyMatch(values -> hasAdjacentConflict(values, encodeComparison))
                ? literals.stream()
                : Stream.empty();
    }

    private static boolean hasAdjacentConflict(List<String> values, IntUnaryOperator encodeComparison) {
        return IntStream.range(1, values.size())
                .anyMatch(index -> encodeComparison.applyAsInt(
                                Collation.DEFAULT.compare(values.get(index - 1), values.get(index)))
                        != encodeComparison.applyAsInt(SUBSTITUTE.compare(values.get(index - 1), values.get(index))));
    }

    private boolean copiesDefaultText(ExpressionNode node) {
        return expressions.hasDefaultCollation(node)
                && !(node instanceof ExpressionNode.FunctionCall call && !COPYING_FUNCTIONS.contains(call.name()));
    }

    /** Returns the literals and columns of which the coercible text {@code node} consists. */
    private Stream<ExpressionNode> streamSources(ExpressionNode node) {
        if (!copiesDefaultText(node)) {
            return Stream.empty();
        }
        return switch (node) {
            case ExpressionNode.Literal _, ExpressionNode.ColumnReference _ -> Stream.of(node);
            case ExpressionNode.Case selection ->
                Stream.concat(
                                selection.branches().stream().map(ExpressionNode.When::result),
                                Stream.ofNullable(selection.otherwise()))
                        .flatMap(this::streamSources);
            default -> ExpressionNodes.getChildren(node).stream().flatMap(this::streamSources);
        };
    }
}
