package io.blipdb.sql.parser;

import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.DateArithmetic;
import io.blipdb.sql.parser.tree.ExpressionNode.FunctionCall;
import io.blipdb.sql.parser.tree.ExpressionNode.TimestampDifference;
import io.blipdb.sql.parser.tree.IntervalUnit;
import java.util.EnumSet;
import java.util.List;

/** Parses intervals, and the arguments of the date and time functions that take a keyword. */
final class TemporalParser {
    private static final String ODBC_UNIT_PREFIX = "SQL_TSI_";

    private TemporalParser() {}

    static IntervalUnit parseUnit(TokenCursor tokens) {
        IntervalUnit unit = tokens.acceptConstant(IntervalUnit.values());
        return unit != null ? unit : parseSimpleUnit(tokens);
    }

    /** Parses the {@code INTERVAL amount unit} that is added to or subtracted from {@code date}. */
    static DateArithmetic parseIntervalOperand(TokenCursor tokens, ExpressionNode date, boolean subtract) {
        return new DateArithmetic(date, ExpressionParser.parseAfter(tokens, "INTERVAL"), parseUnit(tokens), subtract);
    }

    /** Parses {@code INTERVAL amount unit + date}, or the unrelated function {@code INTERVAL(n, n1, ...)}. */
    static ExpressionNode parseLeadingInterval(TokenCursor tokens) {
        tokens.expect("INTERVAL");
        ExpressionNode first = tokens.parseNested(ArithmeticParser::parseConcatenation);
        if (first instanceof ExpressionNode.RowConstructor(List<ExpressionNode> arguments)) {
            return new FunctionCall("INTERVAL", arguments);
        }
        ExpressionNode amount = tokens.parseNested(_ -> ArithmeticParser.parseOperators(tokens, first, 0));
        IntervalUnit unit = parseUnit(tokens);
        tokens.expect("+");
        return new DateArithmetic(tokens.parseNested(ArithmeticParser::parseArithmetic), amount, unit, false);
    }

    /** {@code daysAllowed} is true for ADDDATE and SUBDATE, whose second argument may be a number of days. */
    static DateArithmetic parseDateAddArguments(TokenCursor tokens, boolean subtract, boolean daysAllowed) {
        ExpressionNode date = ExpressionParser.parseExpression(tokens);
        tokens.expect(",");
        return daysAllowed && !tokens.isAt("INTERVAL")
                ? new DateArithmetic(date, ExpressionParser.parseExpression(tokens), IntervalUnit.DAY, subtract)
                : parseIntervalOperand(tokens, date, subtract);
    }

    static ExpressionNode parseTimestampArguments(TokenCursor tokens, boolean difference) {
        IntervalUnit unit = parseSimpleUnit(tokens);
        ExpressionNode first = ExpressionParser.parseAfter(tokens, ",");
        ExpressionNode second = ExpressionParser.parseAfter(tokens, ",");
        return difference
                ? new TimestampDifference(unit, first, second)
                : new DateArithmetic(second, first, unit, false);
    }

    private static IntervalUnit parseSimpleUnit(TokenCursor tokens) {
        for (IntervalUnit unit : EnumSet.range(IntervalUnit.MICROSECOND, IntervalUnit.YEAR)) {
            if (tokens.acceptAny(unit.name(), ODBC_UNIT_PREFIX + unit.name())) {
                return unit;
            }
        }
        throw tokens.createError("expected an interval unit");
    }
}
