package io.blipdb.sql.parser;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.TableReference.DerivedTable;
import io.blipdb.sql.parser.tree.TableReference.IndexHint;
import io.blipdb.sql.parser.tree.TableReference.IndexHintKind;
import io.blipdb.sql.parser.tree.TableReference.IndexHintScope;
import io.blipdb.sql.parser.tree.TableReference.Join;
import io.blipdb.sql.parser.tree.TableReference.JoinType;
import io.blipdb.sql.parser.tree.TableReference.NamedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses tables, derived tables and joins. */
final class TableReferenceParser {
    /** What a pair of parentheses in a FROM clause turns out to contain. */
    private sealed interface Group {}

    private record QueryGroup(Query query) implements Group {}

    private record TableGroup(TableReference reference) implements Group {}

    private TableReferenceParser() {}

    static List<TableReference> parseReferences(TokenCursor tokens) {
        return tokens.parseList(TableReferenceParser::parseReference);
    }

    /** Parses a table name at a place where MySQL allows a PARTITION clause after it. */
    static TableName parseUnpartitionedTable(TokenCursor tokens) {
        TableName name = tokens.parseTracked(NameParser::parseTableName);
        tokens.rejectUnsupported("", "PARTITION");
        return name;
    }

    private static TableReference parseReference(TokenCursor tokens) {
        if (tokens.acceptSequence("{", "OJ")) {
            TableReference reference = parseJoins(tokens, parseFactor(tokens));
            tokens.expect("}");
            return reference;
        }
        return parseJoins(tokens, parseFactor(tokens));
    }

    private static TableReference parseJoins(TokenCursor tokens, TableReference first) {
        TableReference left = first;
        while (true) {
            int start = tokens.peek().start();
            boolean natural = tokens.accept("NATURAL");
            JoinType type = parseJoinType(tokens);
            if (type == null) {
                if (natural) {
                    throw tokens.createError("expected JOIN");
                }
                return left;
            }
            left = natural
                    ? new Join(type, left, tokens.recordRange(parseFactor(tokens), start), null, List.of(), true)
                    : parseJoin(tokens, type, left);
            tokens.extendChain();
        }
    }

    /**
     * The right operand extends over further joins, as in {@code a JOIN b JOIN c ON x ON y}. If no condition follows
     * them, this is a cross join with the first table alone, and those joins apply to its result.
     */
    private static TableReference parseJoin(TokenCursor tokens, JoinType type, TableReference left) {
        TableReference factor = parseFactor(tokens);
        TableReference right = tokens.parseNested(_ -> parseJoins(tokens, factor));
        if (tokens.accept("USING")) {
            return new Join(type, left, right, null, NameParser.parseIdentifierList(tokens), false);
        }
        if (tokens.isAt("ON") || type == JoinType.LEFT || type == JoinType.RIGHT) {
            return new Join(type, left, right, ExpressionParser.parseAfter(tokens, "ON"), List.of(), false);
        }
        return replaceLeftmost(right, factor, new Join(type, left, factor, null, List.of(), false));
    }

    private static TableReference replaceLeftmost(TableReference tree, TableReference leftmost, Join replacement) {
        if (tree.equals(leftmost) || !(tree instanceof Join join)) {
            return replacement;
        }
        return new Join(
                join.type(),
                replaceLeftmost(join.left(), leftmost, replacement),
                join.right(),
                join.condition(),
                join.usingColumns(),
                join.natural());
    }

    private static @Nullable JoinType parseJoinType(TokenCursor tokens) {
        if (tokens.accept("STRAIGHT_JOIN")) {
            return JoinType.STRAIGHT;
        }
        JoinType type = JoinType.INNER;
        if (tokens.isAt("LEFT") || tokens.isAt("RIGHT")) {
            type = JoinType.valueOf(tokens.advance().keyword());
            tokens.accept("OUTER");
        } else if (!tokens.acceptAny("INNER", "CROSS") && !tokens.isAt("JOIN")) {
            return null;
        }
        tokens.expect("JOIN");
        return type;
    }

    private static TableReference parseFactor(TokenCursor tokens) {
        if (tokens.accept("JSON_TABLE")) {
            return JsonTableParser.parseJsonTable(tokens);
        }
        if (tokens.accept("LATERAL")) {
            return parseDerivedTable(tokens, QueryParser.parseSubquery(tokens), true);
        }
        if (tokens.isAt("(")) {
            return completeFactor(tokens, parseGroup(tokens));
        }
        return new NamedTable(parseUnpartitionedTable(tokens), parseAlias(tokens), parseIndexHints(tokens));
    }

    private static TableReference completeFactor(TokenCursor tokens, Group group) {
        return switch (group) {
            case QueryGroup(Query query) -> parseDerivedTable(tokens, query, false);
            case TableGroup(TableReference reference) -> reference;
        };
    }

    private static Group parseGroup(TokenCursor tokens) {
        return tokens.parseNested(_ -> tokens.parseParenthesized(TableReferenceParser::parseGroupContent));
    }

    private static Group parseGroupContent(TokenCursor tokens) {
        if (QueryParser.startsQuery(tokens, 0)) {
            return new QueryGroup(QueryParser.parseQuery(tokens));
        }
        Group first = tokens.isAt("(") ? parseGroup(tokens) : new TableGroup(parseReference(tokens));
        if (first instanceof QueryGroup(Query query)
                && !tokens.isAt("AS")
                && !tokens.peek().isIdentifier()) {
            return new QueryGroup(QueryParser.continueQuery(tokens, query));
        }
        TableReference reference = parseJoins(tokens, completeFactor(tokens, first));
        while (tokens.accept(",")) {
            reference = new Join(JoinType.INNER, reference, parseReference(tokens), null, List.of(), false);
            tokens.extendChain();
        }
        return new TableGroup(reference);
    }

    private static DerivedTable parseDerivedTable(TokenCursor tokens, Query query, boolean lateral) {
        String alias = parseAlias(tokens);
        if (alias == null) {
            throw new SqlException(ErrorCode.DERIVED_MUST_HAVE_ALIAS);
        }
        return new DerivedTable(query, alias, NameParser.parseOptionalIdentifierList(tokens), lateral);
    }

    /** The node under which the range of {@code [AS] name} is tracked. */
    record TableAlias(String name) {}

    static @Nullable String parseAlias(TokenCursor tokens) {
        int start = tokens.peek().start();
        String alias = NameParser.parseTableAlias(tokens);
        return alias == null
                ? null
                : tokens.recordRange(new TableAlias(alias), start).name();
    }

    private static List<IndexHint> parseIndexHints(TokenCursor tokens) {
        List<IndexHint> hints = new ArrayList<>();
        while (true) {
            IndexHintKind kind = tokens.acceptConstant(IndexHintKind.values());
            if (kind == null) {
                return List.copyOf(hints);
            }
            tokens.expectAny("INDEX", "KEY");
            IndexHintScope scope = parseHintScope(tokens);
            Function<TokenCursor, String> nameRule =
                    _ -> tokens.accept("PRIMARY") ? "PRIMARY" : NameParser.parseIdentifier(tokens);
            hints.add(new IndexHint(
                    kind,
                    scope,
                    kind == IndexHintKind.USE
                            ? tokens.parsePossiblyEmptyList(nameRule)
                            : tokens.parseParenthesizedList(nameRule)));
        }
    }

    private static IndexHintScope parseHintScope(TokenCursor tokens) {
        if (!tokens.accept("FOR")) {
            return IndexHintScope.ALL;
        }
        if (tokens.accept("JOIN")) {
            return IndexHintScope.JOIN;
        }
        return IndexHintScope.valueOf(tokens.expectAny("ORDER", "GROUP") + '_' + tokens.expectAny("BY"));
    }
}
