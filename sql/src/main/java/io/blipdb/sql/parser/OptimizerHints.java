package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.SqlException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the optimizer hints that have no effect here. As in MySQL, a hint directly follows the keyword of its statement. */
public final class OptimizerHints {
    private static final Pattern COMMENT = Pattern.compile("\\s*/\\*\\+(.*?)\\*/", Pattern.DOTALL);
    private static final Pattern HINT = Pattern.compile("(\\w{1,64})\\s*\\([^)]*+\\)?");
    private static final int MAX_NAME_COUNT = 64;

    private OptimizerHints() {}

    /** Returns the distinct names of those hints in the statement at {@code offset}, in upper case. */
    public static List<String> listIgnoredHints(String sql, int offset, ParserOptions options) {
        Set<String> names = new LinkedHashSet<>();
        if (sql.indexOf("/*+", offset) < 0) {
            return List.of();
        }
        Lexer lexer = new Lexer(sql, offset, options);
        try {
            for (TokenType type = lexer.scanToken(); !lexer.isTerminator(type); type = lexer.scanToken()) {
                if (type == TokenType.WORD && lexer.isKeyword("SELECT", "INSERT", "REPLACE", "UPDATE", "DELETE")) {
                    Matcher comment = COMMENT.matcher(sql).region(lexer.getEnd(), sql.length());
                    if (comment.lookingAt()) {
                        HINT.matcher(comment.group(1))
                                .results()
                                .forEach(hint -> names.add(Ascii.toUpperCase(hint.group(1))));
                    }
                }
            }
        } catch (SqlException _) {
            // The parser reports it.
        }
        names.remove("MAX_EXECUTION_TIME");
        return names.stream().limit(MAX_NAME_COUNT).toList();
    }
}
