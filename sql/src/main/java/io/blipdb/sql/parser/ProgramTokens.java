package io.blipdb.sql.parser;

import io.blipdb.program.Condition;
import io.blipdb.program.SourceTokens;
import io.blipdb.sql.error.ProgramException;

/** Presents the tokens of a statement to the compiler of stored programs. */
record ProgramTokens(TokenCursor tokens) implements SourceTokens {
    @Override
    public String peekKeyword(int distance) {
        return tokens.peek(distance).keyword();
    }

    @Override
    public boolean isAtIdentifier() {
        return tokens.peek().isIdentifier();
    }

    @Override
    public boolean isAtInteger() {
        return tokens.isAt(TokenType.INTEGER);
    }

    @Override
    public void skipToken() {
        if (tokens.isAt(";")) {
            tokens.skipSemicolon();
        } else {
            tokens.advance();
        }
    }

    @Override
    public String parseIdentifier() {
        return NameParser.parseIdentifier(tokens);
    }

    @Override
    public String parseString() {
        return LiteralParser.parseString(tokens);
    }

    @Override
    public long parseInteger() {
        return LiteralParser.parseLong(tokens);
    }

    @Override
    public RuntimeException createSyntaxError(String problem) {
        return tokens.createError(problem);
    }

    @Override
    public RuntimeException createError(Condition error) {
        return new ProgramException(error);
    }
}
