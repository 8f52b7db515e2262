package io.blipdb.program;

/** The tokens of a program's text. The compiler and its {@link SqlGrammar} consume them in turn. */
public interface SourceTokens {
    /** Returns the upper-case word or the symbol {@code distance} tokens ahead, or empty text for any other token. */
    String peekKeyword(int distance);

    boolean isAtIdentifier();

    boolean isAtInteger();

    void skipToken();

    String parseIdentifier();

    String parseString();

    long parseInteger();

    RuntimeException createSyntaxError(String problem);

    RuntimeException createError(Condition error);

    default boolean isAt(String keyword) {
        return peekKeyword(0).equals(keyword);
    }

    /** Consumes the current token if it is {@code keyword}. */
    default boolean accept(String keyword) {
        boolean isFound = isAt(keyword);
        if (isFound) {
            skipToken();
        }
        return isFound;
    }

    default void expect(String... keywords) {
        for (String keyword : keywords) {
            if (!accept(keyword)) {
                throw createSyntaxError("expected " + keyword);
            }
        }
    }

    default RuntimeException createError(ProgramError error, Object... arguments) {
        return createError(error.createCondition(arguments));
    }
}
