package io.blipdb.sql.parser;

import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.FunctionCall;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNode.WindowCall;
import io.blipdb.sql.parser.tree.IntervalUnit;
import io.blipdb.sql.parser.tree.OrderItem;
import io.blipdb.sql.parser.tree.WindowSpecification;
import io.blipdb.sql.parser.tree.WindowSpecification.Bound;
import io.blipdb.sql.parser.tree.WindowSpecification.BoundKind;
import io.blipdb.sql.parser.tree.WindowSpecification.Frame;
import io.blipdb.sql.parser.tree.WindowSpecification.FrameUnit;
import java.util.List;

/** Parses window functions and window specifications. */
final class WindowParser {
    private static final ImmutableSet<String> WINDOW_FUNCTIONS = Keywords.splitWords(
            "CUME_DIST DENSE_RANK FIRST_VALUE LAG LAST_VALUE LEAD NTH_VALUE NTILE PERCENT_RANK RANK ROW_NUMBER");
    private static final Bound CURRENT_ROW = new Bound(BoundKind.CURRENT_ROW, null, null);

    private WindowParser() {}

    static boolean isWindowFunction(String name) {
        return WINDOW_FUNCTIONS.contains(name);
    }

    /** Parses what follows the function's {@code name}. */
    static WindowCall parseWindowFunction(TokenCursor tokens, String name) {
        FunctionCall call = new FunctionCall(name, tokens.parsePossiblyEmptyList(ExpressionParser::parseExpression));
        if (name.equals("NTH_VALUE") && tokens.accept("FROM")) {
            tokens.rejectUnsupported("FROM ", "LAST");
            tokens.expect("FIRST");
        }
        if (tokens.acceptSequence("IGNORE", "NULLS")) {
            throw SqlException.unsupported("IGNORE NULLS");
        }
        tokens.acceptSequence("RESPECT", "NULLS");
        return parseOver(tokens, call);
    }

    static WindowCall parseOver(TokenCursor tokens, ExpressionNode function) {
        tokens.expect("OVER");
        return new WindowCall(
                function,
                tokens.isAt("(")
                        ? parseSpecification(tokens)
                        : new WindowSpecification(NameParser.parseIdentifier(tokens), List.of(), List.of(), null));
    }

    static WindowSpecification parseSpecification(TokenCursor tokens) {
        tokens.expect("(");
        String baseName = NameParser.parseOptionalIdentifier(tokens);
        List<ExpressionNode> partitionBy = tokens.acceptSequence("PARTITION", "BY")
                ? tokens.parseList(ExpressionParser::parseExpression)
                : List.of();
        List<OrderItem> orderBy = QueryClauseParser.parseOrderBy(tokens);
        FrameUnit unit = tokens.acceptConstant(FrameUnit.values());
        tokens.rejectUnsupported("window frames in ", "GROUPS");
        Frame frame = unit == null ? null : parseFrame(tokens, unit);
        tokens.rejectUnsupported("window frames with ", "EXCLUDE");
        tokens.expect(")");
        return new WindowSpecification(baseName, partitionBy, orderBy, frame);
    }

    private static Frame parseFrame(TokenCursor tokens, FrameUnit unit) {
        if (!tokens.accept("BETWEEN")) {
            return new Frame(unit, parseBound(tokens, "PRECEDING"), CURRENT_ROW);
        }
        Bound start = parseBound(tokens, "PRECEDING", "FOLLOWING");
        tokens.expect("AND");
        return new Frame(unit, start, parseBound(tokens, "PRECEDING", "FOLLOWING"));
    }

    private static Bound parseBound(TokenCursor tokens, String... directions) {
        if (tokens.acceptSequence("CURRENT", "ROW")) {
            return CURRENT_ROW;
        }
        if (tokens.accept("UNBOUNDED")) {
            return new Bound(BoundKind.valueOf("UNBOUNDED_" + tokens.expectAny(directions)), null, null);
        }
        boolean interval = tokens.accept("INTERVAL");
        ExpressionNode offset = interval ? ExpressionParser.parseExpression(tokens) : parseNumber(tokens);
        IntervalUnit unit = interval ? TemporalParser.parseUnit(tokens) : null;
        return new Bound(BoundKind.valueOf(tokens.expectAny(directions)), offset, unit);
    }

    private static ExpressionNode parseNumber(TokenCursor tokens) {
        Literal literal = tokens.peek().literal();
        if (!tokens.isAt("?") && (literal == null || !(literal.value() instanceof Number))) {
            throw tokens.createError("expected a window frame bound");
        }
        return OperandParser.parseOperand(tokens);
    }
}
