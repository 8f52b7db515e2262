package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.Cast;
import io.blipdb.sql.parser.tree.ExpressionNode.DefaultValue;
import io.blipdb.sql.parser.tree.ExpressionNode.Extract;
import io.blipdb.sql.parser.tree.ExpressionNode.FunctionCall;
import io.blipdb.sql.parser.tree.ExpressionNode.InsertedValue;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNode.RowConstructor;
import io.blipdb.sql.parser.tree.ObjectReferences;
import io.blipdb.sql.parser.tree.TableName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Parses calls of scalar functions, and normalizes those with their own syntax. */
final class FunctionParser {
    private static final ImmutableSet<String> PARENTHESES_OPTIONAL = Keywords.splitWords(
            "CURRENT_DATE CURRENT_TIME CURRENT_TIMESTAMP CURRENT_USER LOCALTIME LOCALTIMESTAMP UTC_DATE UTC_TIME UTC_TIMESTAMP");
    private static final ImmutableSet<String> RESERVED_NAMES = Keywords.splitWords(
            "CHAR CONVERT DATABASE DEFAULT GROUPING IF INSERT LEFT MOD REPEAT REPLACE RIGHT ROW SCHEMA VALUES");

    private static final ImmutableSet<String> WIDE_CHARACTER_SETS = Keywords.splitWords("UCS2 UTF16 UTF32");

    private FunctionParser() {}

    static boolean isAtFunction(TokenCursor tokens) {
        Token token = tokens.peek();
        return PARENTHESES_OPTIONAL.contains(token.keyword())
                || (tokens.isAt(1, "(")
                        && (token.isIdentifier()
                                || RESERVED_NAMES.contains(token.keyword())
                                || WindowParser.isWindowFunction(token.keyword())));
    }

    static ExpressionNode parseFunction(TokenCursor tokens) {
        String name = Ascii.toUpperCase(tokens.advance().name());
        if (!tokens.isAt("(")) {
            return new FunctionCall(name, List.of());
        }
        if (name.startsWith("ST_")) {
            throw SqlException.unsupported("the spatial function " + name);
        }
        if (AggregateParser.isAggregate(name)) {
            return AggregateParser.parseAggregate(tokens, name);
        }
        if (WindowParser.isWindowFunction(name)) {
            return WindowParser.parseWindowFunction(tokens, name);
        }
        return tokens.parseParenthesized(_ -> parseArguments(tokens, name));
    }

    /** Parses the optional fractional seconds precision between the parentheses of NOW and its relatives. */
    static List<ExpressionNode> parsePrecision(TokenCursor tokens) {
        return tokens.isAt(")") ? List.of() : List.of(Literal.ofInteger(LiteralParser.parseLong(tokens)));
    }

    private static ExpressionNode parseArguments(TokenCursor tokens, String name) {
        return switch (name) {
            case "CAST" -> tokens.parseTracked(FunctionParser::parseCast);
            case "CONVERT" -> tokens.parseTracked(FunctionParser::parseConvert);
            case "CHAR" -> parseChar(tokens);
            case "TRIM" -> parseTrim(tokens);
            case "SUBSTRING", "SUBSTR", "MID" -> parseSubstring(tokens);
            case "POSITION" ->
                new FunctionCall(
                        "LOCATE",
                        List.of(
                                tokens.parseNested(ArithmeticParser::parseArithmetic),
                                ExpressionParser.parseAfter(tokens, "IN")));
            case "DATE_ADD", "DATE_SUB" -> TemporalParser.parseDateAddArguments(tokens, name.equals("DATE_SUB"), false);
            case "ADDDATE", "SUBDATE" -> TemporalParser.parseDateAddArguments(tokens, name.equals("SUBDATE"), true);
            case "TIMESTAMPADD", "TIMESTAMPDIFF" ->
                TemporalParser.parseTimestampArguments(tokens, name.equals("TIMESTAMPDIFF"));
            case "EXTRACT" ->
                new Extract(TemporalParser.parseUnit(tokens), ExpressionParser.parseAfter(tokens, "FROM"));
            case "GET_FORMAT" ->
                new FunctionCall(
                        name,
                        List.of(
                                Literal.ofString(tokens.expectAny("DATE", "TIME", "DATETIME", "TIMESTAMP")),
                                ExpressionParser.parseAfter(tokens, ",")));
            case "NOW",
                    "SYSDATE",
                    "CURTIME",
                    "CURRENT_TIME",
                    "CURRENT_TIMESTAMP",
                    "LOCALTIME",
                    "LOCALTIMESTAMP",
                    "UTC_TIME",
                    "UTC_TIMESTAMP" -> new FunctionCall(name, parsePrecision(tokens));
            case "DEFAULT" -> new DefaultValue(NameParser.parseColumnReference(tokens));
            case "VALUES" -> new InsertedValue(NameParser.parseColumnReference(tokens));
            case "JSON_VALUE" -> parseJsonValue(tokens);
            case "NEXTVAL", "LASTVAL", "SETVAL" -> SequenceParser.parseArguments(tokens, name);
            case "ROW" -> parseRow(tokens);
            default -> parsePlainArguments(tokens, name);
        };
    }

    private static FunctionCall parsePlainArguments(TokenCursor tokens, String name) {
        List<ExpressionNode> arguments =
                tokens.isAt(")") ? List.of() : tokens.parseList(ExpressionParser::parseExpression);
        if (name.equals("WEIGHT_STRING")) {
            tokens.rejectUnsupported(name + " with ", "AS");
        }
        recordCall(tokens, new TableName(null, name));
        return new FunctionCall(name, arguments);
    }

    static ExpressionNode parseQualifiedCall(TokenCursor tokens, TableName name) {
        recordCall(tokens, name);
        return new ExpressionNode.QualifiedCall(name, tokens.parsePossiblyEmptyList(ExpressionParser::parseExpression));
    }

    private static void recordCall(TokenCursor tokens, TableName name) {
        ObjectReferences references = tokens.findReferences();
        if (references != null) {
            references.getFunctions().add(name);
        }
    }

    private static FunctionCall parseJsonValue(TokenCursor tokens) {
        ExpressionNode document = ExpressionParser.parseExpression(tokens);
        ExpressionNode path = ExpressionParser.parseAfter(tokens, ",");
        DataType type = tokens.accept("RETURNING")
                ? DataTypeParser.parseCastType(tokens)
                : DataType.of(DataType.Name.CHAR, 512L);
        Cast typedNull =
                new Cast(Literal.NULL, type.characterSet() == null ? type.withCollation("utf8mb4_0900_bin") : type);
        Map<String, ExpressionNode> defaultsByEvent = new HashMap<>();
        Set<String> failingEvents = new HashSet<>();
        while (!tokens.isAt(")")) {
            if (tokens.acceptSequence("ERROR", "ON")) {
                failingEvents.add(tokens.expectAny("EMPTY", "ERROR"));
                continue;
            }
            ExpressionNode value =
                    tokens.accept("NULL") ? Literal.NULL : ExpressionParser.parseAfter(tokens, "DEFAULT");
            tokens.expect("ON");
            defaultsByEvent.put(tokens.expectAny("EMPTY", "ERROR"), value);
        }
        return new FunctionCall(
                "JSON_VALUE",
                List.of(
                        document,
                        path,
                        typedNull,
                        defaultsByEvent.getOrDefault("EMPTY", Literal.NULL),
                        defaultsByEvent.getOrDefault("ERROR", Literal.NULL),
                        Literal.ofInteger(failingEvents.contains("EMPTY") ? 1 : 0),
                        Literal.ofInteger(failingEvents.contains("ERROR") ? 1 : 0)));
    }

    private static RowConstructor parseRow(TokenCursor tokens) {
        List<ExpressionNode> values = tokens.parseList(ExpressionParser::parseExpression);
        if (values.size() < 2) {
            throw tokens.createError("ROW requires at least two values");
        }
        return new RowConstructor(values);
    }

    private static Cast parseCast(TokenCursor tokens) {
        ExpressionNode operand = ExpressionParser.parseExpression(tokens);
        if (tokens.acceptSequence("AT", "TIME", "ZONE")) {
            tokens.accept("INTERVAL");
            operand = new FunctionCall(
                    "AT TIME ZONE", List.of(operand, Literal.ofString(LiteralParser.parseString(tokens))));
        }
        tokens.expect("AS");
        DataType type = tokens.parseTracked(DataTypeParser::parseCastType);
        tokens.rejectUnsupported("CAST ... ", "ARRAY");
        return new Cast(operand, type);
    }

    private static Cast parseConvert(TokenCursor tokens) {
        ExpressionNode operand = ExpressionParser.parseExpression(tokens);
        return tokens.accept(",")
                ? new Cast(operand, tokens.parseTracked(DataTypeParser::parseCastType))
                : parseUsing(tokens, operand);
    }

    private static ExpressionNode parseChar(TokenCursor tokens) {
        int start = tokens.peek().start();
        ExpressionNode call = new FunctionCall("CHAR", tokens.parseList(ExpressionParser::parseExpression));
        if (tokens.isAt("USING") && WIDE_CHARACTER_SETS.contains(tokens.peek(1).keyword())) {
            tokens.advance();
            return new FunctionCall("CHAR USING " + tokens.advance().keyword(), List.of(call));
        }
        if (!tokens.isAt("USING")) {
            return call;
        }
        Cast cast = tokens.recordRange(parseUsing(tokens, call), start);
        return tokens.recordRange(new EncodingTranslator.CharArguments(cast), start)
                .cast();
    }

    private static Cast parseUsing(TokenCursor tokens, ExpressionNode operand) {
        int start = tokens.peek().start();
        tokens.expect("USING");
        String characterSet = NameParser.parseEncodingName(tokens);
        var type = new DataType(DataType.Name.CHAR, null, null, false, false, characterSet, null, false, List.of());
        return new Cast(operand, tokens.recordRange(type, start), true);
    }

    private static FunctionCall parseTrim(TokenCursor tokens) {
        String name = tokens.isAt("LEADING") ? "LTRIM" : tokens.isAt("TRAILING") ? "RTRIM" : "TRIM";
        boolean hasSide = tokens.acceptAny("LEADING", "TRAILING", "BOTH");
        boolean affixOmitted = hasSide && tokens.accept("FROM");
        ExpressionNode first = ExpressionParser.parseExpression(tokens);
        boolean hasAffix = hasSide ? !affixOmitted : tokens.isAt("FROM");
        return new FunctionCall(
                name, hasAffix ? List.of(ExpressionParser.parseAfter(tokens, "FROM"), first) : List.of(first));
    }

    private static FunctionCall parseSubstring(TokenCursor tokens) {
        ExpressionNode text = ExpressionParser.parseExpression(tokens);
        boolean keywordForm = tokens.isAt("FROM");
        ExpressionNode position = ExpressionParser.parseAfter(tokens, keywordForm ? "FROM" : ",");
        ExpressionNode length = ExpressionParser.parseClause(tokens, keywordForm ? "FOR" : ",");
        return new FunctionCall(
                "SUBSTRING", length == null ? List.of(text, position) : List.of(text, position, length));
    }
}
