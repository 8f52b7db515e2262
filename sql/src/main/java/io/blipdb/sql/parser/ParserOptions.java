package io.blipdb.sql.parser;

/** The {@code sql_mode} flags that change how text is parsed. */
public record ParserOptions(
        boolean ansiQuotes, boolean noBackslashEscapes, boolean pipesAsConcat, boolean realAsFloat) {
    public static final ParserOptions DEFAULT = new ParserOptions(false, false, false, false);
}
