package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.IntroducedLiteral;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.LiteralKind;
import io.blipdb.sql.parser.tree.ObjectReferences;
import io.blipdb.sql.parser.tree.QueryBody.NamedWindow;
import io.blipdb.sql.parser.tree.QueryBody.Select;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.SelectItem.AllColumns;
import io.blipdb.sql.parser.tree.SelectItem.SingleColumn;
import io.blipdb.sql.parser.tree.TableReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses one query block, from SELECT through WINDOW. */
final class SelectParser {
    static final int MAX_LABEL_LENGTH = 255;

    /** A character of a label can take eight digits in a hexadecimal literal. */
    private static final int MAX_LABEL_SOURCE_LENGTH = 16 * MAX_LABEL_LENGTH;

    private static final ImmutableSet<String> OPTIONS = Keywords.splitWords(
            "ALL DISTINCT DISTINCTROW HIGH_PRIORITY STRAIGHT_JOIN SQL_SMALL_RESULT SQL_BIG_RESULT SQL_BUFFER_RESULT SQL_NO_CACHE SQL_CALC_FOUND_ROWS");

    private static final Pattern TIMEOUT_HINT = Pattern.compile(
            "\\s*/\\*\\+[^*]*?\\bMAX_EXECUTION_TIME\\s*\\(\\s*(\\d{1,10})\\s*\\)", Pattern.CASE_INSENSITIVE);

    private SelectParser() {}

    static Select createSelect(List<SelectItem> items, List<TableReference> from) {
        return new Select(
                false, false, false, false, 0, items, from, null, List.of(), false, null, List.of(), List.of());
    }

    static Select parseSelect(TokenCursor tokens) {
        tokens.expect("SELECT");
        long timeoutMillis = parseTimeoutHint(tokens.getSkippedText());
        Set<String> options = new HashSet<>();
        while (OPTIONS.contains(tokens.peekKeyword())) {
            options.add(tokens.advance().keyword());
        }
        boolean distinct = options.contains("DISTINCT") || options.contains("DISTINCTROW");
        if (distinct && options.contains("ALL")) {
            throw new SqlException(ErrorCode.WRONG_USAGE, "ALL", "DISTINCT");
        }
        List<SelectItem> items = parseItems(tokens);
        QueryClauseParser.parseInto(tokens);
        List<TableReference> from = tokens.accept("FROM") && !tokens.accept("DUAL")
                ? TableReferenceParser.parseReferences(tokens)
                : List.of();
        ObjectReferences references = tokens.findReferences();
        if (references != null) {
            references.recordQuery(from);
        }
        ExpressionNode where = ExpressionParser.parseClause(tokens, "WHERE");
        boolean withRollup = tokens.isAt(3, "(") && tokens.acceptSequence("GROUP", "BY", "ROLLUP");
        List<ExpressionNode> groupBy = List.of();
        if (withRollup) {
            groupBy = tokens.parseParenthesizedList(ExpressionParser::parseTrackedExpression);
        } else if (tokens.acceptSequence("GROUP", "BY")) {
            groupBy = tokens.parseList(ExpressionParser::parseTrackedExpression);
            withRollup = tokens.acceptSequence("WITH", "ROLLUP");
        }
        ExpressionNode having = ExpressionParser.parseClause(tokens, "HAVING");
        List<NamedWindow> windows =
                tokens.accept("WINDOW") ? tokens.parseList(SelectParser::parseNamedWindow) : List.of();
        return new Select(
                distinct,
                options.contains("STRAIGHT_JOIN"),
                options.contains("SQL_CALC_FOUND_ROWS"),
                options.contains("SQL_BUFFER_RESULT"),
                timeoutMillis,
                items,
                from,
                where,
                groupBy,
                withRollup,
                having,
                windows,
                List.of());
    }

    static List<SelectItem> parseItems(TokenCursor tokens) {
        List<SelectItem> items = new ArrayList<>();
        do {
            items.add(tokens.parseTracked(
                    _ -> items.isEmpty() && tokens.accept("*") ? new AllColumns(null) : parseItem(tokens)));
        } while (tokens.accept(","));
        return List.copyOf(items);
    }

    private static long parseTimeoutHint(String comments) {
        Matcher hint = TIMEOUT_HINT.matcher(comments);
        return hint.lookingAt() ? Long.parseLong(hint.group(1)) : 0;
    }

    private static SelectItem parseItem(TokenCursor tokens) {
        if (tokens.isAt(1, ".") && (tokens.isAt(2, "*") || (tokens.isAt(3, ".") && tokens.isAt(4, "*")))) {
            return new AllColumns(NameParser.parseTableWildcard(tokens));
        }
        Token first = tokens.peek();
        ExpressionNode expression = ExpressionParser.parseTrackedExpression(tokens);
        if (tokens.accept("AS")
                || (tokens.peek().isIdentifier() && !WriteParser.isAtReturning(tokens))
                || tokens.isAt(TokenType.STRING)) {
            String alias = NameParser.parseIdentifierOrString(tokens).stripLeading();
            return new SingleColumn(expression, alias, alias);
        }
        return new SingleColumn(expression, null, createLabel(tokens, first, expression));
    }

    private static String createLabel(TokenCursor tokens, Token first, ExpressionNode expression) {
        return switch (expression) {
            case ColumnReference column -> column.name();
            case IntroducedLiteral introduced -> createLabel(tokens, first, introduced.literal());
            case Literal literal when literal.kind() == LiteralKind.NULL -> "NULL";
            case Literal(LiteralKind kind, String value)
            when kind == LiteralKind.STRING ->
                Ascii.truncate(
                        (first.type() == TokenType.STRING ? first.getString() : value).stripLeading(),
                        MAX_LABEL_LENGTH,
                        "");
            default ->
                Ascii.truncate(
                        ClientText.restoreLabel(tokens.getTextFrom(first.start(), MAX_LABEL_SOURCE_LENGTH)),
                        MAX_LABEL_LENGTH,
                        "");
        };
    }

    private static NamedWindow parseNamedWindow(TokenCursor tokens) {
        String name = NameParser.parseIdentifier(tokens);
        tokens.expect("AS");
        return new NamedWindow(name, WindowParser.parseSpecification(tokens));
    }
}
