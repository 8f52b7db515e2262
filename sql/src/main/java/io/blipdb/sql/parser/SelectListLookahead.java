package io.blipdb.sql.parser;

import org.jspecify.annotations.Nullable;

/**
 * Reads ahead from within a statement's top-level select list, to learn whether anything depends on the list's text.
 */
record SelectListLookahead(String sql, ParserOptions options) {
    /** Bounds the work, which is repeated for each subquery of the list. */
    private static final int MAX_TOKEN_COUNT = 512;

    private static final String[] DEPENDENT_KEYWORDS = {
        "GROUP", "HAVING", "WINDOW", "ORDER", "UNION", "EXCEPT", "INTERSECT", "RETURNING"
    };

    /**
     * Returns whether the list continues at {@code offset} without a later clause that may repeat one of its items.
     *
     * @param startDepth the number of open parentheses; if there are any, an alias must follow the outermost
     */
    boolean isTextIrrelevant(int offset, int startDepth) {
        Lexer lexer = new Lexer(sql, offset, options);
        boolean needsAlias = startDepth > 0;
        int depth = startDepth;
        for (int count = 0; count < MAX_TOKEN_COUNT; count++) {
            if (lexer.isTerminator(lexer.scanToken())) {
                return !needsAlias;
            }
            if (depth == 0 && (needsAlias ? !lexer.isKeyword("AS") : lexer.isKeyword(DEPENDENT_KEYWORDS))) {
                return false;
            }
            needsAlias &= depth > 0;
            depth += getDepthChange(lexer);
        }
        return false;
    }

    /** Returns the label of {@code EXISTS(...)} if that is all of the statement from {@code offset} on. */
    @Nullable
    String findSoleExistsLabel(int offset) {
        Lexer lexer = new Lexer(sql, offset, options);
        lexer.scanToken();
        if (!lexer.isKeyword("EXISTS")) {
            return null;
        }
        int start = lexer.getStart();
        int depth = 0;
        do {
            if (lexer.isTerminator(lexer.scanToken())) {
                return null;
            }
            depth += getDepthChange(lexer);
        } while (depth > 0);
        int end = Math.min(lexer.getEnd(), start + SelectParser.MAX_LABEL_LENGTH);
        return lexer.isTerminator(lexer.scanToken()) ? sql.substring(start, end) : null;
    }

    private int getDepthChange(Lexer lexer) {
        char initial = sql.charAt(lexer.getStart());
        return initial == '(' ? 1 : initial == ')' ? -1 : 0;
    }
}
