package io.blipdb.sql.parser;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.Case;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.Exists;
import io.blipdb.sql.parser.tree.ExpressionNode.FunctionCall;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNode.RowConstructor;
import io.blipdb.sql.parser.tree.ExpressionNode.ScalarSubquery;
import io.blipdb.sql.parser.tree.ExpressionNode.UserVariable;
import io.blipdb.sql.parser.tree.ExpressionNode.UserVariableAssignment;
import io.blipdb.sql.parser.tree.ExpressionNode.When;
import io.blipdb.sql.parser.tree.LiteralKind;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.TableName;
import java.util.ArrayList;
import java.util.List;

/** Parses the leaves of an expression and the constructs that delimit themselves. */
final class OperandParser {
    private OperandParser() {}

    static ExpressionNode parseOperand(TokenCursor tokens) {
        ExpressionNode literal = LiteralParser.parseOptionalLiteral(tokens);
        if (literal != null) {
            return literal;
        }
        if (tokens.isAt(TokenType.AT_NAME)) {
            String name = tokens.isAt(1, ":=")
                    ? NameParser.parseAssignedVariableName(tokens)
                    : NameParser.parseUserVariableName(tokens);
            ExpressionNode value = ExpressionParser.parseClause(tokens, ":=");
            return value == null ? new UserVariable(name) : new UserVariableAssignment(name, value);
        }
        return switch (tokens.peekKeyword()) {
            case "@@" -> NameParser.parseSystemVariable(tokens);
            case "(" -> {
                List<ExpressionNode> values = parseParenthesizedValues(tokens);
                yield values.size() == 1 ? values.getFirst() : new RowConstructor(values);
            }
            case "{" -> parseOdbcEscape(tokens);
            case "CASE" -> parseCase(tokens);
            case "INTERVAL" -> TemporalParser.parseLeadingInterval(tokens);
            case "EXISTS" -> {
                tokens.advance();
                yield new Exists(QueryParser.parseSubquery(tokens));
            }
            case "MATCH" -> throw SqlException.unsupported("MATCH ... AGAINST");
            case "NEXT", "PREVIOUS" ->
                SequenceParser.isAtValueFor(tokens) ? SequenceParser.parseValueFor(tokens) : parseColumn(tokens);
            default -> FunctionParser.isAtFunction(tokens) ? FunctionParser.parseFunction(tokens) : parseColumn(tokens);
        };
    }

    /**
     * Parses a parenthesized list of expressions, or a subquery as a list of one {@link ScalarSubquery}. Only the token
     * after the inner subquery distinguishes {@code ((SELECT 1) + 1)} from {@code ((SELECT 1) UNION ...)}.
     */
    static List<ExpressionNode> parseParenthesizedValues(TokenCursor tokens) {
        if (QueryParser.startsQuery(tokens, 1)) {
            return List.of(new ScalarSubquery(QueryParser.parseSubquery(tokens)));
        }
        tokens.expect("(");
        List<ExpressionNode> values = tokens.parseList(ExpressionParser::parseExpression);
        if (values.size() == 1 && values.getFirst() instanceof ScalarSubquery(Query first)) {
            values = List.of(new ScalarSubquery(QueryParser.continueQuery(tokens, first)));
        }
        tokens.expect(")");
        return values;
    }

    private static ExpressionNode parseColumn(TokenCursor tokens) {
        if (!tokens.peek().isIdentifier()) {
            throw tokens.createError("expected an expression");
        }
        ColumnReference name = NameParser.parseColumnReference(tokens);
        if (tokens.isAt("(") && name.table() != null && name.database() == null) {
            return FunctionParser.parseQualifiedCall(tokens, new TableName(name.table(), name.name()));
        }
        ProgramVariables variables = tokens.findProgramVariables();
        ExpressionNode column = variables == null ? name : variables.resolveName(name);
        boolean unquote = tokens.accept("->>");
        if (!unquote && !tokens.accept("->")) {
            return column;
        }
        ExpressionNode value =
                new FunctionCall("JSON_EXTRACT", List.of(column, Literal.ofString(LiteralParser.parseString(tokens))));
        return unquote ? new FunctionCall("JSON_UNQUOTE", List.of(value)) : value;
    }

    private static Case parseCase(TokenCursor tokens) {
        tokens.expect("CASE");
        ExpressionNode operand = tokens.isAt("WHEN") ? null : ExpressionParser.parseExpression(tokens);
        List<When> branches = new ArrayList<>();
        do {
            branches.add(
                    new When(ExpressionParser.parseAfter(tokens, "WHEN"), ExpressionParser.parseAfter(tokens, "THEN")));
        } while (tokens.isAt("WHEN"));
        ExpressionNode otherwise = ExpressionParser.parseClause(tokens, "ELSE");
        tokens.expect("END");
        return new Case(operand, List.copyOf(branches), otherwise);
    }

    private static ExpressionNode parseOdbcEscape(TokenCursor tokens) {
        tokens.expect("{");
        LiteralKind kind = switch (NameParser.parseIdentifier(tokens)) {
            case "d" -> LiteralKind.DATE;
            case "t" -> LiteralKind.TIME;
            case "ts" -> LiteralKind.TIMESTAMP;
            default -> LiteralKind.STRING;
        };
        ExpressionNode value = ExpressionParser.parseExpression(tokens);
        tokens.expect("}");
        return value instanceof Literal literal && literal.kind() == LiteralKind.STRING
                ? new Literal(kind, literal.value())
                : value;
    }
}
