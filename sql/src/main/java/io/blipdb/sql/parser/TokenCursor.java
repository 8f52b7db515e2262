package io.blipdb.sql.parser;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.parser.tree.AssignmentTarget;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.Parameter;
import io.blipdb.sql.parser.tree.ObjectReferences;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of one parse: the position in the tokens, with lookahead but no backtracking, and the size limits. */
final class TokenCursor {
    static final int MAX_NESTING_DEPTH = 200;
    static final int MAX_CHAIN_LENGTH = 500;
    private static final int MAX_PARAMETER_COUNT = 65_535;
    private static final int LOOKAHEAD_CAPACITY = 8;

    private final TokenReader reader;
    private final Token[] lookahead = new Token[LOOKAHEAD_CAPACITY];
    private final List<AssignmentTarget> intoVariables = new ArrayList<>();
    private int consumedCount;
    private int readCount;
    private int previousEnd;
    private int parameterCount;
    private int nestingDepth;
    private int chainLength;
    private @Nullable Token endToken;
    private @Nullable IdentityHashMap<Object, TextRange> nodeRanges;
    private @Nullable List<Token> recordedTokens;
    private @Nullable ProgramVariables programVariables;
    private @Nullable ObjectReferences references;

    record TextRange(int start, int end) {}

    /** Stands for the text of {@code node} with its parentheses. */
    record Operand(ExpressionNode node) {}

    /** Stands for the text of {@code node} as a whole result column without its alias, or as a grouping key. */
    record WholeExpression(ExpressionNode node) {}

    TokenCursor(TokenReader reader) {
        this.reader = reader;
    }

    ParserOptions getOptions() {
        return reader.getOptions();
    }

    Token peek() {
        return peek(0);
    }

    /** Returns the token {@code distance} after the current one, without reading into the next statement. */
    Token peek(int distance) {
        while (readCount <= consumedCount + distance) {
            Token token = endToken != null ? endToken : reader.readToken();
            if (token.type() == TokenType.END) {
                endToken = token;
            }
            lookahead[readCount++ % LOOKAHEAD_CAPACITY] = token;
        }
        return lookahead[(consumedCount + distance) % LOOKAHEAD_CAPACITY];
    }

    /** Consumes and returns the current token. */
    Token advance() {
        StepCounter.countStep();
        Token token = peek();
        consumedCount++;
        previousEnd = token.end();
        if (recordedTokens != null) {
            recordedTokens.add(token);
        }
        return token;
    }

    /** Consumes the semicolon that is the current token, which within a stored program does not end the statement. */
    void skipSemicolon() {
        advance();
        readCount = consumedCount;
        endToken = null;
    }

    /** Returns null outside the body of a stored program. */
    @Nullable
    ProgramVariables findProgramVariables() {
        return programVariables;
    }

    void setProgramVariables(@Nullable ProgramVariables variables) {
        programVariables = variables;
    }

    /** Returns an object that receives the names that are parsed from now on. */
    ObjectReferences trackReferences() {
        references = new ObjectReferences();
        return references;
    }

    /** Returns null unless {@link #trackReferences} was called. */
    @Nullable
    ObjectReferences findReferences() {
        return references;
    }

    int getPreviousEnd() {
        return previousEnd;
    }

    int getStartOffset() {
        return reader.getStartOffset();
    }

    String getSql() {
        return reader.getSql();
    }

    String peekKeyword() {
        return peek().keyword();
    }

    boolean isAt(TokenType type) {
        return peek().type() == type;
    }

    boolean isAt(String keyword) {
        return peekKeyword().equals(keyword);
    }

    boolean isAt(int distance, String keyword) {
        return peek(distance).keyword().equals(keyword);
    }

    /** Consumes the current token if it is {@code keyword}. */
    boolean accept(String keyword) {
        boolean found = isAt(keyword);
        if (found) {
            advance();
        }
        return found;
    }

    /** Consumes all of {@code keywords} in order, or nothing. */
    boolean acceptSequence(String... keywords) {
        for (int index = 0; index < keywords.length; index++) {
            if (!isAt(index, keywords[index])) {
                return false;
            }
        }
        expect(keywords);
        return true;
    }

    boolean acceptAny(String... keywords) {
        for (String keyword : keywords) {
            if (accept(keyword)) {
                return true;
            }
        }
        return false;
    }

    /** Consumes the current token if it is the name of one of {@code constants}. */
    <E extends Enum<E>> @Nullable E acceptConstant(E[] constants) {
        for (E constant : constants) {
            if (accept(constant.name())) {
                return constant;
            }
        }
        return null;
    }

    void expect(String... keywords) {
        for (String keyword : keywords) {
            if (!accept(keyword)) {
                throw createError("expected " + keyword);
            }
        }
    }

    /** Consumes and returns one of {@code keywords}. */
    String expectAny(String... keywords) {
        String keyword = peekKeyword();
        if (!acceptAny(keywords)) {
            throw createError("expected " + String.join(" or ", keywords));
        }
        return keyword;
    }

    /** Throws error 1235, naming {@code prefix} and the current token, if that is one of {@code keywords}. */
    void rejectUnsupported(String prefix, String... keywords) {
        String keyword = peekKeyword();
        if (acceptAny(keywords)) {
            throw SqlException.unsupported(prefix + keyword);
        }
    }

    SqlException createError(String problem) {
        return SyntaxErrors.createError(reader.getSql(), peek().start(), problem);
    }

    /** Parses one or more comma-separated elements. */
    <T> List<T> parseList(Function<TokenCursor, T> rule) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(rule.apply(this));
        } while (accept(","));
        return List.copyOf(elements);
    }

    <T> T parseParenthesized(Function<TokenCursor, T> rule) {
        expect("(");
        T result = rule.apply(this);
        expect(")");
        return result;
    }

    <T> List<T> parseParenthesizedList(Function<TokenCursor, T> rule) {
        return parseParenthesized(_ -> parseList(rule));
    }

    <T> List<T> parsePossiblyEmptyList(Function<TokenCursor, T> rule) {
        return acceptSequence("(", ")") ? List.of() : parseParenthesizedList(rule);
    }

    /** Applies a rule that can recurse. Bounding the tree's height here protects the stack of every later stage. */
    <T> T parseNested(Function<TokenCursor, T> rule) {
        if (++nestingDepth > MAX_NESTING_DEPTH) {
            throw createError("nesting exceeds the limit of " + MAX_NESTING_DEPTH + " levels");
        }
        int outerChainLength = chainLength;
        chainLength = 0;
        T result = rule.apply(this);
        chainLength = Math.max(chainLength, outerChainLength);
        nestingDepth--;
        return result;
    }

    /** Counts a left-associative operator, which makes the tree higher although the parser does not recurse. */
    void extendChain() {
        if (++chainLength > MAX_CHAIN_LENGTH) {
            throw createError("the operator chain exceeds the limit of " + MAX_CHAIN_LENGTH + " operators");
        }
    }

    Parameter parseParameter() {
        expect("?");
        if (parameterCount == MAX_PARAMETER_COUNT) {
            throw new SqlException(ErrorCode.PS_MANY_PARAM);
        }
        // A lifted literal has the same token, but its source text never ends with a question mark.
        return new Parameter(parameterCount++, reader.getSql().startsWith("?", previousEnd - 1));
    }

    int getParameterCount() {
        return parameterCount;
    }

    /** Returns the mutable targets of the statement's INTO clause, which can stand in several places of a query. */
    List<AssignmentTarget> getIntoVariables() {
        return intoVariables;
    }

    /** Returns whether the text has neither tokens nor comments. */
    boolean isBlankText() {
        return CharMatcher.whitespace().or(CharMatcher.is(';')).matchesAllOf(reader.getSql());
    }

    /** Returns at most {@code maxLength} characters of the text from {@code start} through the last consumed token. */
    String getTextFrom(int start, int maxLength) {
        return reader.getSql().substring(start, Math.min(previousEnd, start + maxLength));
    }

    /** Applies {@code rule} and adds the tokens that it consumes to {@code consumedTokens}. */
    <T> T parseRecorded(Function<TokenCursor, T> rule, List<Token> consumedTokens) {
        recordedTokens = consumedTokens;
        T result = rule.apply(this);
        recordedTokens = null;
        return result;
    }

    /** Returns the whitespace and comments before the current token. */
    String getSkippedText() {
        return reader.getSql().substring(previousEnd, peek().start());
    }

    /** Returns a map that receives the ranges of the select items, names and natural joins that are parsed from now on. */
    IdentityHashMap<Object, TextRange> trackRanges() {
        nodeRanges = new IdentityHashMap<>();
        return nodeRanges;
    }

    /** Applies {@code rule}, and records the range of its result if {@link #trackRanges} was called. */
    <T> T parseTracked(Function<TokenCursor, T> rule) {
        int start = peek().start();
        return recordRange(rule.apply(this), start);
    }

    /** Like {@link #recordRange}, for the whole text of an operand, which a COLLATE clause can follow. */
    ExpressionNode recordOperand(ExpressionNode node, int start) {
        if (nodeRanges != null) {
            nodeRanges.put(new Operand(node), new TextRange(start, previousEnd));
        }
        return node;
    }

    /** Like {@link #recordRange}, for a {@link WholeExpression}. */
    ExpressionNode recordExpression(ExpressionNode node, int start) {
        if (nodeRanges != null) {
            nodeRanges.put(new WholeExpression(node), new TextRange(start, previousEnd));
        }
        return node;
    }

    /** Records that {@code node} extends from the offset {@code start} to the last consumed token, and returns it. */
    <T> T recordRange(T node, int start) {
        if (nodeRanges != null) {
            nodeRanges.put(node, new TextRange(start, previousEnd));
        }
        return node;
    }
}
