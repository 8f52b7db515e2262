package io.blipdb.sql.parser;

import io.blipdb.sql.type.CharacterSet;
import org.jspecify.annotations.Nullable;

/**
 * What decides the meaning of a statement on the server that logged it.
 *
 * @param utf8mb4Collation the collation that {@code CHARSET utf8mb4} implies, by name; null if the reader of the result implies it too
 * @param quotedInvoker the account that CURRENT_USER stands for; null if unknown
 * @param isForMariaDb whether MariaDB reads the result, instead of BlipDB
 */
public record SourceDialect(
        boolean isMariaDb,
        ParserOptions options,
        CharacterSet clientCharacterSet,
        CharacterSet connectionCharacterSet,
        @Nullable String utf8mb4Collation,
        boolean hasExplicitTimestampDefaults,
        @Nullable String quotedInvoker,
        boolean isForMariaDb) {
    /** Precedes a column's name in the name of a table check that stands for MariaDB's check of that column. */
    public static final String COLUMN_CHECK_PREFIX = "column:";

    /** Returns the column that follows {@link #COLUMN_CHECK_PREFIX} in {@code checkName}, or null without that prefix. */
    public static @Nullable String findCheckedColumnName(String checkName) {
        return checkName.startsWith(COLUMN_CHECK_PREFIX) ? checkName.substring(COLUMN_CHECK_PREFIX.length()) : null;
    }

    /** Returns BlipDB's own dialect, for a MariaDB that calls BlipDB's default collation {@code collationName}. */
    public static SourceDialect ofOwnStatements(ParserOptions options, String collationName) {
        return new SourceDialect(
                false, options, CharacterSet.UTF8MB4, CharacterSet.UTF8MB4, collationName, true, null, true);
    }

    /** Returns a statement that spells out what {@code text} meant on that server, or throws. */
    public String translateStatement(byte[] text) {
        return new DefinitionTranslator(createTokenTranslator(text).translateTokens(), this).translateDefinitions();
    }

    /** Returns whether {@code text} is ALTER or RENAME TABLE IF EXISTS. Its translation lacks that condition. */
    public boolean isConditionalAlteration(byte[] text) {
        return createTokenTranslator(text).isConditionalAlteration();
    }

    /** Returns whether {@code text} is CREATE OR REPLACE DATABASE. Its translation lacks OR REPLACE. */
    public boolean replacesDatabase(byte[] text) {
        return createTokenTranslator(text).replacesDatabase();
    }

    /** Returns whether {@code text} is ALTER IGNORE TABLE. Its translation lacks IGNORE. */
    public boolean isAlterIgnore(byte[] text) {
        return createTokenTranslator(text).isAlterIgnore();
    }

    private TokenTranslator createTokenTranslator(byte[] text) {
        String sql = clientCharacterSet == CharacterSet.LATIN1
                ? clientCharacterSet.decode(text)
                : SqlText.decode(text, 0, text.length);
        return new TokenTranslator(sql, this);
    }
}
