package io.blipdb.sql.parser;

import com.google.common.base.Ascii;

/** The escape sequences that string literals and LOAD DATA files share. */
public final class EscapeSequences {
    private EscapeSequences() {}

    /** Returns the character that {@code escaped} stands for after an escape character. */
    public static int resolveEscape(int escaped) {
        return switch (escaped) {
            case '0' -> Ascii.NUL;
            case 'b' -> '\b';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'Z' -> Ascii.SUB;
            default -> escaped;
        };
    }
}
