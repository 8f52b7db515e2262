package io.blipdb.sql.parser;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Extracts the text that the catalog stores of a program: as written, with its comments, but without version comments. */
final class ProgramText {
    /** Matches one comment between two tokens, or the marker that opens or closes an executed one. */
    private static final Pattern COMMENT = Pattern.compile(
            "(?:#|--)[^\\n]*+|/\\*!(?<version>\\d{5}(?:\\d(?=\\s))?)?|/\\*.*?\\*/|(?<close>\\*/)", Pattern.DOTALL);

    private ProgramText() {}

    /** {@code start} and {@code end} are boundaries of tokens. */
    static String extractText(TokenCursor tokens, int start, int end) {
        String sql = tokens.getSql();
        if (sql.lastIndexOf("/*!", end) < 0) {
            return sql.substring(start, end);
        }
        var text = new StringBuilder();
        // Only a scan from the start of the statement knows whether a version comment is open.
        var lexer = new Lexer(sql, tokens.getStartOffset(), tokens.getOptions());
        int copiedEnd = start;
        while (copiedEnd < end) {
            lexer.scanToken();
            if (lexer.getStart() >= start) {
                appendComments(sql.substring(copiedEnd, lexer.getStart()), text);
                copiedEnd = Math.min(lexer.getEnd(), end);
                text.append(sql, lexer.getStart(), copiedEnd);
            }
        }
        return text.toString();
    }

    private static void appendComments(String gap, StringBuilder text) {
        int initialLength = text.length();
        Matcher comment = COMMENT.matcher(gap);
        int position = 0;
        while (comment.find(position)) {
            text.append(gap, position, comment.start());
            position = comment.end();
            String version = comment.group("version");
            if (version != null && Integer.parseInt(version) > Lexer.SERVER_VERSION) {
                position = gap.indexOf("*/", position) + 2;
            } else if (comment.group("close") == null && !comment.group().startsWith("/*!")) {
                text.append(comment.group());
            }
        }
        text.append(gap, position, gap.length());
        if (text.length() == initialLength && !gap.isEmpty()) {
            text.append(' ');
        }
    }
}
