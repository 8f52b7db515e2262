package io.blipdb.sql.parser;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@code sql_mode} flags that change how text is parsed. */
public record ParserOptions(
        boolean ansiQuotes, boolean noBackslashEscapes, boolean pipesAsConcat, boolean realAsFloat) {
    public static final ParserOptions DEFAULT = new ParserOptions(false, false, false, false);

    /** ANSI only implies the others. */
    private static final ImmutableSet<String> MODES =
            ImmutableSet.of("ANSI", "ANSI_QUOTES", "NO_BACKSLASH_ESCAPES", "PIPES_AS_CONCAT", "REAL_AS_FLOAT");

    /** Commas separate the flags of {@code sqlMode}, which include the implied ones. */
    public static ParserOptions ofSqlMode(String sqlMode) {
        return ofModes(Splitter.on(',').splitToList(sqlMode)::contains);
    }

    public static ParserOptions ofModes(Predicate<String> hasMode) {
        return new ParserOptions(
                hasMode.test("ANSI_QUOTES"),
                hasMode.test("NO_BACKSLASH_ESCAPES"),
                hasMode.test("PIPES_AS_CONCAT"),
                hasMode.test("REAL_AS_FLOAT"));
    }

    /** Returns {@code sqlMode} with the flags of these options instead of its own. */
    public String replaceModes(String sqlMode) {
        if (equals(ofSqlMode(sqlMode))) {
            return sqlMode;
        }
        return Stream.of(
                        realAsFloat ? "REAL_AS_FLOAT" : "",
                        pipesAsConcat ? "PIPES_AS_CONCAT" : "",
                        ansiQuotes ? "ANSI_QUOTES" : "",
                        noBackslashEscapes ? "NO_BACKSLASH_ESCAPES" : "",
                        removeModes(sqlMode))
                .filter(flags -> !flags.isEmpty())
                .collect(Collectors.joining(","));
    }

    /** Returns {@code sqlMode} without the flags that change how text is parsed. */
    public static String removeModes(String sqlMode) {
        return Splitter.on(',')
                .splitToStream(sqlMode)
                .filter(mode -> !MODES.contains(mode))
                .collect(Collectors.joining(","));
    }
}
