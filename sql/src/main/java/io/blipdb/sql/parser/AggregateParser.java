package io.blipdb.sql.parser;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.AggregateCall;
import io.blipdb.sql.parser.tree.OrderItem;
import java.util.List;
import java.util.Set;

/** Parses calls of aggregate functions. */
public final class AggregateParser {
    private static final ImmutableSet<String> DISTINCT_ALLOWED =
            Keywords.splitWords("AVG COUNT GROUP_CONCAT MAX MIN SUM");
    private static final ImmutableSet<String> OTHER_AGGREGATES = Keywords.splitWords(
            "BIT_AND BIT_OR BIT_XOR JSON_ARRAYAGG JSON_OBJECTAGG STD STDDEV STDDEV_POP STDDEV_SAMP VARIANCE VAR_POP VAR_SAMP");

    private AggregateParser() {}

    public static Set<String> getNames() {
        return Sets.union(DISTINCT_ALLOWED, OTHER_AGGREGATES);
    }

    static boolean isAggregate(String name) {
        return getNames().contains(name);
    }

    /** Parses what follows the function's {@code name}. */
    static ExpressionNode parseAggregate(TokenCursor tokens, String name) {
        tokens.expect("(");
        boolean distinct = DISTINCT_ALLOWED.contains(name) && tokens.acceptAny("DISTINCT", "DISTINCTROW");
        List<ExpressionNode> arguments = parseArguments(tokens, name, distinct);
        boolean concatenation = name.equals("GROUP_CONCAT");
        List<OrderItem> orderBy = concatenation ? QueryClauseParser.parseOrderBy(tokens) : List.of();
        String separator =
                concatenation && tokens.accept("SEPARATOR") ? LiteralParser.parseEncodedString(tokens) : null;
        tokens.expect(")");
        AggregateCall call = new AggregateCall(name, arguments, distinct, orderBy, separator);
        return tokens.isAt("OVER") ? WindowParser.parseOver(tokens, call) : call;
    }

    private static List<ExpressionNode> parseArguments(TokenCursor tokens, String name, boolean distinct) {
        if (name.equals("GROUP_CONCAT") || (distinct && name.equals("COUNT"))) {
            return tokens.parseList(ExpressionParser::parseExpression);
        }
        tokens.accept("ALL");
        if (name.equals("COUNT") && tokens.accept("*")) {
            return List.of();
        }
        ExpressionNode first = ExpressionParser.parseExpression(tokens);
        return name.equals("JSON_OBJECTAGG")
                ? List.of(first, ExpressionParser.parseAfter(tokens, ","))
                : List.of(first);
    }
}
