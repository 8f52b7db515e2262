package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.Between;
import io.blipdb.sql.parser.tree.ExpressionNode.Comparison;
import io.blipdb.sql.parser.tree.ExpressionNode.FunctionCall;
import io.blipdb.sql.parser.tree.ExpressionNode.InList;
import io.blipdb.sql.parser.tree.ExpressionNode.InSubquery;
import io.blipdb.sql.parser.tree.ExpressionNode.IsBoolean;
import io.blipdb.sql.parser.tree.ExpressionNode.IsNull;
import io.blipdb.sql.parser.tree.ExpressionNode.Like;
import io.blipdb.sql.parser.tree.ExpressionNode.Logical;
import io.blipdb.sql.parser.tree.ExpressionNode.QuantifiedComparison;
import io.blipdb.sql.parser.tree.ExpressionNode.ScalarSubquery;
import io.blipdb.sql.parser.tree.ExpressionNode.Unary;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.UnaryOperator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the logical operators and predicates of an expression, from the lowest precedence to the highest. */
final class ExpressionParser {
    private ExpressionParser() {}

    static ExpressionNode parseExpression(TokenCursor tokens) {
        // A bulk INSERT consists of lone literals, which need not descend through every precedence level.
        if (tokens.peek().literal() != null && (tokens.isAt(1, ",") || tokens.isAt(1, ")"))) {
            int start = tokens.peek().start();
            return tokens.recordOperand(requireNonNull(LiteralParser.parseOptionalLiteral(tokens)), start);
        }
        return parseLogical(tokens, LogicalOperator.OR);
    }

    /** Parses the expression of a result column, a grouping key or a sort key, whose text a {@link QueryRewriter} can then replace. */
    static ExpressionNode parseTrackedExpression(TokenCursor tokens) {
        int start = tokens.peek().start();
        return tokens.recordExpression(parseExpression(tokens), start);
    }

    /** Parses {@code keyword expression} if {@code keyword} is present. */
    static @Nullable ExpressionNode parseClause(TokenCursor tokens, String keyword) {
        return tokens.accept(keyword) ? parseExpression(tokens) : null;
    }

    static ExpressionNode parseAfter(TokenCursor tokens, String keyword) {
        tokens.expect(keyword);
        return parseExpression(tokens);
    }

    private static ExpressionNode parseLogical(TokenCursor tokens, LogicalOperator operator) {
        List<ExpressionNode> operands = new ArrayList<>(2);
        do {
            operands.add(
                    switch (operator) {
                        case OR -> parseLogical(tokens, LogicalOperator.XOR);
                        case XOR -> parseLogical(tokens, LogicalOperator.AND);
                        case AND -> tokens.parseNested(ExpressionParser::parseNegation);
                    });
        } while (acceptLogicalOperator(tokens, operator));
        return operands.size() == 1 ? operands.getFirst() : new Logical(operator, List.copyOf(operands));
    }

    private static boolean acceptLogicalOperator(TokenCursor tokens, LogicalOperator operator) {
        return switch (operator) {
            case OR -> tokens.accept("OR") || tokens.accept("||");
            case XOR -> tokens.accept("XOR");
            case AND -> tokens.accept("AND") || tokens.accept("&&");
        };
    }

    private static ExpressionNode parseNegation(TokenCursor tokens) {
        return tokens.accept("NOT")
                ? new Unary(UnaryOperator.NOT, tokens.parseNested(ExpressionParser::parseNegation))
                : parseComparisons(tokens);
    }

    private static ExpressionNode parseComparisons(TokenCursor tokens) {
        ExpressionNode left = parsePredicate(tokens);
        while (true) {
            ComparisonOperator operator = findComparisonOperator(tokens.peekKeyword());
            if (operator != null) {
                tokens.advance();
                left = parseComparisonOperand(tokens, operator, left);
            } else if (tokens.accept("IS")) {
                boolean negated = tokens.accept("NOT");
                String value = tokens.expectAny("NULL", "TRUE", "FALSE", "UNKNOWN");
                if (!value.equals("NULL")) {
                    return value.equals("UNKNOWN")
                            ? new IsNull(left, negated)
                            : new IsBoolean(left, value.equals("TRUE"), negated);
                }
                left = new IsNull(left, negated);
            } else {
                return left;
            }
            tokens.extendChain();
        }
    }

    private static @Nullable ComparisonOperator findComparisonOperator(String symbol) {
        return switch (symbol) {
            case "=" -> ComparisonOperator.EQUAL;
            case "<=>" -> ComparisonOperator.NULL_SAFE_EQUAL;
            case "<>", "!=" -> ComparisonOperator.NOT_EQUAL;
            case "<" -> ComparisonOperator.LESS;
            case "<=" -> ComparisonOperator.LESS_OR_EQUAL;
            case ">" -> ComparisonOperator.GREATER;
            case ">=" -> ComparisonOperator.GREATER_OR_EQUAL;
            default -> null;
        };
    }

    private static ExpressionNode parseComparisonOperand(
            TokenCursor tokens, ComparisonOperator operator, ExpressionNode left) {
        boolean all = tokens.isAt("ALL");
        if (operator != ComparisonOperator.NULL_SAFE_EQUAL
                && tokens.isAt(1, "(")
                && tokens.acceptAny("ALL", "ANY", "SOME")) {
            return new QuantifiedComparison(operator, left, all, QueryParser.parseSubquery(tokens));
        }
        ExpressionNode right = parsePredicate(tokens);
        return new Comparison(operator, NestedRows.flattenRow(left, right), NestedRows.flattenRow(right, left));
    }

    private static InList createInList(ExpressionNode operand, List<ExpressionNode> values, boolean negated) {
        if (!(operand instanceof ExpressionNode.RowConstructor)) {
            return new InList(operand, values, negated);
        }
        // Each call also checks that the value has the shape of the operand.
        ExpressionNode flatOperand = operand;
        List<ExpressionNode> flatValues = new ArrayList<>();
        for (ExpressionNode value : values) {
            flatOperand = NestedRows.flattenRow(operand, value);
            flatValues.add(NestedRows.flattenRow(value, operand));
        }
        return new InList(flatOperand, flatValues, negated);
    }

    private static ExpressionNode parsePredicate(TokenCursor tokens) {
        ExpressionNode operand = ArithmeticParser.parseArithmetic(tokens);
        boolean negated = tokens.accept("NOT");
        if (tokens.accept("IN")) {
            List<ExpressionNode> values = OperandParser.parseParenthesizedValues(tokens);
            return values.size() == 1 && values.getFirst() instanceof ScalarSubquery(Query query)
                    ? new InSubquery(operand, query, negated)
                    : createInList(operand, values, negated);
        }
        if (tokens.accept("BETWEEN")) {
            ExpressionNode low = ArithmeticParser.parseArithmetic(tokens);
            tokens.expect("AND");
            return new Between(operand, low, tokens.parseNested(ExpressionParser::parsePredicate), negated);
        }
        if (tokens.accept("LIKE")) {
            ExpressionNode pattern = ArithmeticParser.parseConcatenation(tokens);
            return new Like(
                    operand,
                    pattern,
                    tokens.accept("ESCAPE") ? ArithmeticParser.parseConcatenation(tokens) : null,
                    negated);
        }
        if (tokens.acceptAny("REGEXP", "RLIKE")) {
            ExpressionNode match =
                    new FunctionCall("REGEXP_LIKE", List.of(operand, ArithmeticParser.parseArithmetic(tokens)));
            return negated ? new Unary(UnaryOperator.NOT, match) : match;
        }
        if (negated) {
            throw tokens.createError("expected IN, BETWEEN, LIKE or REGEXP");
        }
        if (tokens.acceptSequence("SOUNDS", "LIKE")) {
            return new Comparison(
                    ComparisonOperator.EQUAL,
                    new FunctionCall("SOUNDEX", List.of(operand)),
                    new FunctionCall("SOUNDEX", List.of(ArithmeticParser.parseArithmetic(tokens))));
        }
        if (tokens.accept("MEMBER")) {
            tokens.accept("OF");
            return new FunctionCall(
                    "MEMBER OF", List.of(operand, tokens.parseParenthesized(ArithmeticParser::parseConcatenation)));
        }
        return operand;
    }
}
