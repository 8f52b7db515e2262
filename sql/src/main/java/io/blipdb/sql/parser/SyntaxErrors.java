package io.blipdb.sql.parser;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;

/** Builds error 1064. */
final class SyntaxErrors {
    private static final int MAX_CONTEXT_LENGTH = 80;

    private SyntaxErrors() {}

    /** Returns an error that states {@code problem} and, like MySQL's, quotes {@code sql} from {@code offset}. */
    static SqlException createError(String sql, int offset, String problem) {
        long lineNumber = 1
                + sql.chars()
                        .limit(offset)
                        .filter(character -> character == '\n')
                        .count();
        String context = sql.substring(offset, Math.min(sql.length(), offset + MAX_CONTEXT_LENGTH));
        return new SqlException(
                ErrorCode.PARSE_ERROR, "You have an error in your SQL syntax; " + problem, context, lineNumber);
    }
}
