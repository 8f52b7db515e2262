package io.blipdb.sql.parser;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AssignmentTarget;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.Limit;
import io.blipdb.sql.parser.tree.LockingClause;
import io.blipdb.sql.parser.tree.ObjectReferences;
import io.blipdb.sql.parser.tree.OrderItem;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.QueryBody.Select;
import io.blipdb.sql.parser.tree.QueryBody.SetOperation;
import io.blipdb.sql.parser.tree.QueryBody.SetOperator;
import io.blipdb.sql.parser.tree.QueryBody.ValueRows;
import io.blipdb.sql.parser.tree.SelectItem.AllColumns;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.TableReference.NamedTable;
import io.blipdb.sql.parser.tree.With;
import io.blipdb.sql.parser.tree.With.CommonTable;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses query expressions: WITH, set operations, parentheses and the clauses that follow them. */
final class QueryParser {
    private QueryParser() {}

    /** Returns whether a query without parentheses starts {@code distance} tokens ahead. */
    static boolean startsQuery(TokenCursor tokens, int distance) {
        return switch (tokens.peek(distance).keyword()) {
            case "SELECT", "WITH", "TABLE" -> true;
            case "VALUES" -> tokens.isAt(distance + 1, "ROW");
            default -> false;
        };
    }

    /** Returns whether a query starts here, at a place where a parenthesized list of names could start too. */
    static boolean isAtQuery(TokenCursor tokens) {
        return startsQuery(tokens, 0) || (tokens.isAt("(") && (tokens.isAt(1, "(") || startsQuery(tokens, 1)));
    }

    /** Parses a query that is a whole statement, after its optional {@code with} clause. */
    static Statement parseQueryStatement(TokenCursor tokens, @Nullable With with) {
        Query query = parseRemainder(tokens, with, parsePrimary(tokens));
        // The grammar of stored programs takes the targets itself.
        if (tokens.getIntoVariables().isEmpty() || tokens.findProgramVariables() != null) {
            return query;
        }
        return new Statement.SelectInto(
                query,
                tokens.getIntoVariables().stream()
                        .map(target -> ((AssignmentTarget.User) target).name())
                        .toList());
    }

    /** Parses a query that is part of another construct. */
    static Query parseQuery(TokenCursor tokens) {
        return parseWithoutInto(tokens, QueryParser::parseQueryExpression);
    }

    static Query parseSubquery(TokenCursor tokens) {
        return tokens.parseParenthesized(QueryParser::parseQuery);
    }

    /** Parses the rest, if any, of a subquery whose parenthesized {@code first} operand is already consumed. */
    static Query continueQuery(TokenCursor tokens, Query first) {
        return parseWithoutInto(tokens, _ -> parseRemainder(tokens, null, unwrap(first)));
    }

    static @Nullable With parseWith(TokenCursor tokens) {
        return tokens.accept("WITH")
                ? tokens.parseTracked(_ -> new With(
                        tokens.accept("RECURSIVE"),
                        tokens.parseList(_ -> tokens.parseTracked(QueryParser::parseCommonTable))))
                : null;
    }

    private static CommonTable parseCommonTable(TokenCursor tokens) {
        String name = NameParser.parseIdentifier(tokens);
        ObjectReferences references = tokens.findReferences();
        if (references != null) {
            references.getCommonTableNames().add(name);
        }
        List<String> columnNames = NameParser.parseOptionalIdentifierList(tokens);
        tokens.expect("AS");
        return new CommonTable(name, columnNames, parseSubquery(tokens));
    }

    private static Query parseWithoutInto(TokenCursor tokens, Function<TokenCursor, Query> rule) {
        int variableCount = tokens.getIntoVariables().size();
        Query query = rule.apply(tokens);
        if (tokens.getIntoVariables().size() > variableCount) {
            throw new SqlException(ErrorCode.MISPLACED_INTO);
        }
        return query;
    }

    private static Query parseQueryExpression(TokenCursor tokens) {
        int start = tokens.peek().start();
        return tokens.recordRange(
                tokens.parseNested(_ -> parseRemainder(tokens, parseWith(tokens), parsePrimary(tokens))), start);
    }

    private static Query parseRemainder(TokenCursor tokens, @Nullable With with, QueryBody first) {
        QueryBody body = parseIntersections(tokens, first);
        while (tokens.isAt("UNION") || tokens.isAt("EXCEPT")) {
            SetOperator operator = SetOperator.valueOf(tokens.advance().keyword());
            body = new SetOperation(operator, parseAll(tokens), body, parseIntersections(tokens, parsePrimary(tokens)));
            // Generated SQL has thousands of UNION operands, and the binder flattens them without recursion.
            if (operator != SetOperator.UNION) {
                tokens.extendChain();
            }
        }
        List<OrderItem> orderBy = QueryClauseParser.parseOrderBy(tokens);
        Limit limit = QueryClauseParser.parseLimit(tokens);
        QueryClauseParser.parseInto(tokens);
        List<LockingClause> locking = QueryClauseParser.parseLocking(tokens);
        QueryClauseParser.parseInto(tokens);
        Query query = new Query(with, locking.isEmpty() ? body : addLocking(body, locking), orderBy, limit);
        return unwrap(query) instanceof Query inner ? inner : query;
    }

    private static QueryBody parseIntersections(TokenCursor tokens, QueryBody first) {
        QueryBody body = first;
        while (tokens.accept("INTERSECT")) {
            body = new SetOperation(SetOperator.INTERSECT, parseAll(tokens), body, parsePrimary(tokens));
            tokens.extendChain();
        }
        return body;
    }

    private static boolean parseAll(TokenCursor tokens) {
        return !tokens.accept("DISTINCT") && tokens.accept("ALL");
    }

    private static QueryBody parsePrimary(TokenCursor tokens) {
        if (tokens.isAt("(")) {
            return unwrap(tokens.parseParenthesized(QueryParser::parseQueryExpression));
        }
        if (tokens.accept("VALUES")) {
            return tokens.parseTracked(QueryParser::parseValueRows);
        }
        if (tokens.isAt("TABLE")) {
            AllColumns wildcard = tokens.parseTracked(_ -> {
                tokens.advance();
                return new AllColumns(null);
            });
            NamedTable table = new NamedTable(tokens.parseTracked(NameParser::parseTableName), null, List.of());
            return SelectParser.createSelect(List.of(wildcard), List.of(table));
        }
        int start = tokens.peek().start();
        return tokens.recordRange(SelectParser.parseSelect(tokens), start);
    }

    private static ValueRows parseValueRows(TokenCursor tokens) {
        List<List<ExpressionNode>> rows = tokens.parseList(_ -> {
            tokens.expect("ROW");
            return tokens.parseParenthesizedList(ExpressionParser::parseTrackedExpression);
        });
        for (int index = 1; index < rows.size(); index++) {
            if (rows.get(index).size() != rows.getFirst().size()) {
                throw new SqlException(ErrorCode.WRONG_VALUE_COUNT_ON_ROW, index + 1);
            }
        }
        return new ValueRows(rows);
    }

    private static QueryBody unwrap(Query query) {
        return query.with() == null && query.orderBy().isEmpty() && query.limit() == null ? query.body() : query;
    }

    /** As in MySQL, a locking clause after a set operation applies to its last query block. */
    private static QueryBody addLocking(QueryBody body, List<LockingClause> locking) {
        return switch (body) {
            case Select select ->
                select.withLocking(Stream.concat(select.locking().stream(), locking.stream())
                        .toList());
            case Query query ->
                new Query(query.with(), addLocking(query.body(), locking), query.orderBy(), query.limit());
            case SetOperation operation ->
                new SetOperation(
                        operation.operator(),
                        operation.all(),
                        operation.left(),
                        addLocking(operation.right(), locking));
            case ValueRows rows -> rows;
        };
    }
}
