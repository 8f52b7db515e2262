package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.blipdb.sql.type.CharacterSet;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a statement in the character set of its client. */
public final class ClientText {
    /** Distinguishes a string that has become hexadecimal from a literal that was written so. */
    static final String TEXT_MARKER = " /*text*/ ";

    private static final Pattern REWRITTEN_LITERAL =
            Pattern.compile("_(\\w+)" + Pattern.quote(TEXT_MARKER) + "X'((?:[0-9a-f]{2})*+)'");

    private ClientText() {}

    /** Returns whether {@link #transcode} can change any statement. */
    public static boolean mayNeedTranscoding(CharacterSet clientSet, CharacterSet connectionSet) {
        return clientSet == CharacterSet.LATIN1
                || (connectionSet != CharacterSet.UTF8MB4 && connectionSet != CharacterSet.BINARY);
    }

    /**
     * Returns the statement as {@code clientSet} reads it. A string after an introducer stands for the client's own
     * bytes, so it becomes hexadecimal wherever its characters in {@code connectionSet} would be other bytes.
     *
     * @param sql one statement, as {@link SqlText#decode} returns it
     */
    public static String transcode(
            String sql, CharacterSet clientSet, CharacterSet connectionSet, ParserOptions options) {
        if (!mayNeedTranscoding(clientSet, connectionSet) || CharMatcher.ascii().matchesAllOf(sql)) {
            return sql;
        }
        var result = new StringBuilder();
        int copiedOffset = 0;
        var lexer = new Lexer(sql, 0, options);
        TokenType type = lexer.scanToken();
        // The expressions of a table's definition are bound in utf8mb4, whatever the connection uses.
        boolean isDefinition = lexer.isKeyword("CREATE", "ALTER");
        while (type != TokenType.END) {
            int start = lexer.getStart();
            String introducer = type == TokenType.WORD ? findIntroducer(sql, start, lexer.getEnd()) : null;
            var value = new StringBuilder();
            int end = start;
            for (type = lexer.scanToken(); introducer != null && type == TokenType.STRING; type = lexer.scanToken()) {
                end = lexer.getEnd();
                value.append(TokenValues.unquote(sql, lexer.getStart(), end, !options.noBackslashEscapes()));
            }
            if (introducer != null
                    && (changesBytes(value.toString(), clientSet, connectionSet)
                            || (isDefinition && changesBytes(value.toString(), clientSet, CharacterSet.UTF8MB4)))) {
                result.append(sql, copiedOffset, start)
                        .append(introducer)
                        .append(TEXT_MARKER)
                        .append("X'")
                        .append(HexFormat.of().formatHex(SqlText.encode(value.toString())))
                        .append('\'');
                copiedOffset = end;
            }
        }
        return decode(result.append(sql, copiedOffset, sql.length()).toString(), clientSet);
    }

    /** Returns {@code text}, a result of {@link SqlText#decode}, as {@code clientSet} reads its bytes. */
    public static String decode(String text, CharacterSet clientSet) {
        return clientSet == CharacterSet.LATIN1 ? clientSet.decode(SqlText.encode(text)) : text;
    }

    /** Returns the label of the select item {@code sql}, with the strings that {@link #transcode} has replaced. */
    static String restoreLabel(String sql) {
        Matcher literal = REWRITTEN_LITERAL.matcher(sql);
        return literal.matches()
                ? decodeLiteral(literal).stripLeading()
                : literal.replaceAll(match -> Matcher.quoteReplacement(
                        "_" + Ascii.toLowerCase(match.group(1)) + "'" + decodeLiteral(match) + "'"));
    }

    private static String decodeLiteral(MatchResult literal) {
        CharacterSet characterSet =
                Ascii.equalsIgnoreCase(literal.group(1), "latin1") ? CharacterSet.LATIN1 : CharacterSet.UTF8MB4;
        return characterSet.decode(HexFormat.of().parseHex(literal.group(2)));
    }

    private static boolean changesBytes(String value, CharacterSet clientSet, CharacterSet connectionSet) {
        String text = decode(value, clientSet);
        return !SqlText.hasRawBytes(text) && !Arrays.equals(connectionSet.encode(text), SqlText.encode(value));
    }

    private static @Nullable String findIntroducer(String sql, int start, int end) {
        String word = Ascii.toUpperCase(sql.substring(start, end));
        if (word.equals("N")) {
            return sql.startsWith("'", end) ? "_utf8mb3" : null;
        }
        return Keywords.isIntroducer(word) ? word : null;
    }
}
