package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import org.jspecify.annotations.Nullable;

/**
 * A token at {@code [start, end)} of the statement text.
 *
 * @param keyword an upper-case word or a symbol; empty for a token that cannot be a keyword
 * @param name the identifier or variable name that the token spells, or empty
 */
record Token(
        TokenType type,
        int start,
        int end,
        String keyword,
        String name,
        @Nullable Literal literal) {
    boolean isIdentifier() {
        return type == TokenType.QUOTED_IDENTIFIER
                || type == TokenType.QUALIFIED_WORD
                || (type == TokenType.WORD && !Keywords.getReservedWords().contains(keyword));
    }

    /** Returns the value of a STRING token, or the hexadecimal digits of a HEXADECIMAL or BIT token. */
    String getString() {
        return (String) requireNonNull(requireNonNull(literal).value());
    }

    /** Returns 1 for an opening parenthesis, -1 for a closing one, and otherwise 0. */
    int getNestingChange() {
        return keyword.equals("(") ? 1 : keyword.equals(")") ? -1 : 0;
    }
}
