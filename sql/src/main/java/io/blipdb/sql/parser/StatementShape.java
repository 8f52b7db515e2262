package io.blipdb.sql.parser;

import com.google.common.collect.Lists;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The text of one statement with its operand literals lifted out. Most drivers interpolate values into the text, so
 * this single lexer pass is what lets their statements share a cached plan without being parsed.
 *
 * <p>Statements with equal keys have equal syntax trees, and literals of the same kinds.
 */
public final class StatementShape {
    /** Larger statements are bulk loads, whose shapes seldom repeat. */
    private static final int MAX_KEY_LENGTH = 16_384;

    private static final int INITIAL_KEY_CAPACITY = 512;

    private static final String[] LIFTED_STATEMENTS = {"SELECT", "UPDATE", "INSERT", "DELETE", "REPLACE", "WITH", "CALL"
    };

    private final RequestText text;
    private final int offset;
    private final ParserOptions options;
    private final List<LiftedLiteral> literals;

    /** Present, with {@code matchedValues} instead of {@code literals}, if it has matched the text. */
    private @Nullable ShapeTemplate template;

    private @Nullable Object @Nullable [] matchedValues;

    private @Nullable String key;
    private @Nullable String soleColumnLabel;
    private int endOffset;
    private int skippedTokenCount;
    private boolean hasNextStatement;
    private boolean isCreation;

    private StatementShape(RequestText text, int offset, ParserOptions options, List<LiftedLiteral> literals) {
        this.text = text;
        this.offset = offset;
        this.options = options;
        this.literals = literals;
    }

    /** Creates the shape of a statement that is all of {@code text}, and that {@code template} has matched. */
    static StatementShape ofMatch(
            RequestText text, ParserOptions options, ShapeTemplate template, @Nullable Object[] values) {
        StatementShape shape = new StatementShape(text, 0, options, List.of());
        shape.template = template;
        shape.matchedValues = values;
        shape.key = template.getKey();
        shape.endOffset = text.getMaxLength();
        return shape;
    }

    /** Scans the statement of {@code sql} that starts at {@code offset}. */
    public static StatementShape scan(String sql, int offset, ParserOptions options) {
        StatementShape shape = new StatementShape(RequestText.ofDecoded(sql), offset, options, new ArrayList<>());
        Lexer lexer = new Lexer(sql, offset, options);
        shape.key = shape.scanKey(sql, lexer);
        if (shape.key == null) {
            shape.literals.clear();
            shape.skipToTerminator(lexer);
        }
        shape.scanTrailingTerminators(lexer);
        if (shape.hasNextStatement && shape.isCreation) {
            shape.extendToProgramEnd(sql);
        }
        return shape;
    }

    /** Returns a prepared query or write without the comments around it, like {@link #getKey}. */
    public static String stripOuterComments(String sql, ParserOptions options) {
        if (!sql.contains("/*") || sql.contains("/*!")) {
            return sql;
        }
        Lexer lexer = new Lexer(sql, 0, options);
        lexer.scanToken();
        if (!lexer.isKeyword(LIFTED_STATEMENTS)) {
            return sql;
        }
        int start = lexer.getStart();
        int end;
        do {
            end = lexer.getEnd();
        } while (lexer.scanToken() != TokenType.END);
        return sql.substring(start, end);
    }

    /** Returns the cache key, which includes the parser options, or null if the statement must not be cached. */
    public @Nullable String getKey() {
        return key;
    }

    /** Returns null if the text had to be scanned. */
    public @Nullable ShapeTemplate findTemplate() {
        return template;
    }

    /** Returns the value of each {@link Parameter} of the syntax tree. */
    public @Nullable Object[] getParameterValues() {
        return matchedValues != null
                ? matchedValues
                : Lists.transform(literals, LiftedLiteral::getValue).toArray();
    }

    /** Returns the literal that each {@link Parameter} replaces. */
    public List<Literal> getLiterals() {
        return Lists.transform(getLiftedLiterals(), LiftedLiteral::literal);
    }

    /** Returns the name of the only result column if it contains lifted literals, so that a shared plan lacks it. */
    public @Nullable String getSoleColumnLabel() {
        return soleColumnLabel;
    }

    List<LiftedLiteral> getLiftedLiterals() {
        return matchedValues == null ? literals : scan(text.getString(), offset, options).literals;
    }

    /** Returns the number of tokens beyond the point at which the statement proved too large or irregular to cache. */
    public int getSkippedTokenCount() {
        return skippedTokenCount;
    }

    public boolean hasNextStatement() {
        return hasNextStatement;
    }

    /** Returns the offset at which to scan the next statement. After the last one, it can exceed the text's length. */
    public int getEndOffset() {
        return endOffset;
    }

    /** Parses the statement, with parameters in place of the lifted literals. */
    public Statement parse() {
        int[] liftedOffsets =
                getLiftedLiterals().stream().mapToInt(LiftedLiteral::start).toArray();
        return StatementParser.parseStatement(
                new TokenCursor(new TokenReader(text.getString(), offset, options, liftedOffsets, false)));
    }

    public List<String> listIgnoredHints() {
        return OptimizerHints.listIgnoredHints(text.getString(), offset, options);
    }

    /** Consumes the statement and its terminator, or returns null before the terminator if it cannot be cached. */
    private @Nullable String scanKey(String sql, Lexer lexer) {
        StringBuilder builder = new StringBuilder(Math.min(sql.length() - offset + 16, INITIAL_KEY_CAPACITY));
        builder.append(Character.forDigit(
                (options.ansiQuotes() ? 1 : 0)
                        + (options.noBackslashEscapes() ? 2 : 0)
                        + (options.pipesAsConcat() ? 4 : 0)
                        + (options.realAsFloat() ? 8 : 0),
                16));
        TokenType type = lexer.scanToken();
        var lookahead = new SelectListLookahead(sql, options);
        soleColumnLabel = lexer.isKeyword("SELECT") ? lookahead.findSoleExistsLabel(lexer.getEnd()) : null;
        var lifting = new LiteralLifting(lookahead, soleColumnLabel != null || lexer.isKeyword("INSERT", "REPLACE"));
        boolean liftable = lexer.isKeyword(LIFTED_STATEMENTS);
        isCreation = !liftable && lexer.isKeyword("CREATE");
        boolean previousLifted = false;
        int copiedOffset = liftable && isOmissible(offset, lexer.getStart()) ? lexer.getStart() : offset;
        int end = copiedOffset;
        for (; !lexer.isTerminator(type); type = lexer.scanToken()) {
            int start = lexer.getStart();
            end = lexer.getEnd();
            // A placeholder could imitate a marker in the key, and adjacent strings form a single literal.
            if (sql.charAt(start) == '?' || (previousLifted && type == TokenType.STRING)) {
                return null;
            }
            LiftedLiteral literal = liftable && lifting.canLiftNext()
                    ? LiftedLiteral.read(type, sql, start, end, options, lifting.isAfterBinaryIntroducer())
                    : null;
            previousLifted = literal != null;
            if (literal != null) {
                builder.append(sql, copiedOffset, start)
                        .append('?')
                        .append(literal.getTypeCode())
                        .append('?');
                literals.add(literal);
                copiedOffset = end;
            }
            if (builder.length() + end - copiedOffset > MAX_KEY_LENGTH) {
                return null;
            }
            lifting.observeToken(type, sql, start, end);
        }
        int keyEnd = liftable && isOmissible(end, lexer.getStart()) ? end : lexer.getStart();
        return builder.append(sql, copiedOffset, keyEnd).toString();
    }

    /** Returns whether the key may omit these comments, in which tracing libraries put an id for each request. */
    private boolean isOmissible(int fromOffset, int toOffset) {
        return fromOffset == toOffset || text.getString().indexOf("/*!", offset, toOffset) < 0;
    }

    /** Only the grammar tells which semicolon ends the definition of a stored program. */
    private void extendToProgramEnd(String sql) {
        int programEnd = ProgramParser.findDefinitionEnd(sql, offset, options);
        if (programEnd >= endOffset) {
            key = null;
            hasNextStatement = false;
            Lexer lexer = new Lexer(sql, offset, options);
            do {
                skipToTerminator(lexer);
            } while (lexer.getStart() < programEnd);
            scanTrailingTerminators(lexer);
        }
    }

    private void skipToTerminator(Lexer lexer) {
        TokenType type;
        do {
            type = lexer.scanToken();
            skippedTokenCount++;
        } while (!lexer.isTerminator(type));
    }

    private void scanTrailingTerminators(Lexer lexer) {
        endOffset = lexer.getEnd();
        try {
            while (!hasNextStatement && lexer.getEnd() < text.getMaxLength()) {
                hasNextStatement = !lexer.isTerminator(lexer.scanToken());
            }
        } catch (SqlException malformedToken) {
            // The error belongs to the next statement, and recurs when that is scanned after this one has run.
            hasNextStatement = true;
        }
    }
}
