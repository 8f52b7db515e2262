package io.blipdb.sql.parser;

import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import org.jspecify.annotations.Nullable;

/**
 * What decides the meaning of a statement on the server that logged it.
 *
 * @param utf8mb4Collation the collation that {@code CHARSET utf8mb4} implies, by name; null if the reader of the result implies it too
 * @param quotedInvoker the account that CURRENT_USER stands for; null if unknown
 * @param isForMariaDb whether MariaDB reads the result, instead of BlipDB
 * @param isConnectionCollationSubstituted whether {@code connectionCollation} replaces {@code utf8mb4Collation}, which casts must then name
 */
public record SourceDialect(
        boolean isMariaDb,
        ParserOptions options,
        CharacterSet clientCharacterSet,
        Collation connectionCollation,
        @Nullable String utf8mb4Collation,
        boolean hasExplicitTimestampDefaults,
        @Nullable String quotedInvoker,
        boolean isForMariaDb,
        boolean isConnectionCollationSubstituted) {
    /** Precedes a column's name in the name of a table check that stands for MariaDB's check of that column. */
    public static final String COLUMN_CHECK_PREFIX = "column:";

    /** Returns the column that follows {@link #COLUMN_CHECK_PREFIX} in {@code checkName}, or null without that prefix. */
    public static @Nullable String findCheckedColumnName(String checkName) {
        return checkName.startsWith(COLUMN_CHECK_PREFIX) ? checkName.substring(COLUMN_CHECK_PREFIX.length()) : null;
    }

    /** Returns BlipDB's own dialect, for a MariaDB that calls BlipDB's default collation {@code collationName}. */
    public static SourceDialect ofOwnStatements(
            ParserOptions options,
            Collation connectionCollation,
            String collationName,
            boolean isConnectionCollationSubstituted) {
        return new SourceDialect(
                false,
                options,
                CharacterSet.UTF8MB4,
                connectionCollation,
                collationName,
                true,
                null,
                true,
                isConnectionCollationSubstituted);
    }

    /** Returns a statement that spells out what {@code text} meant on that server, or throws. */
    public String translateStatement(byte[] text) {
        String sql = createTokenTranslator(text).translateTokens();
        return new EncodingTranslator(new DefinitionTranslator(sql, this).translateDefinitions(), this)
                .translateEncodings();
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

    /** Returns whether {@code characterSetName} alone implies another collation for the reader of the result. */
    boolean needsCollation(@Nullable String characterSetName) {
        return CharacterSet.UTF8MB4.getName().equalsIgnoreCase(characterSetName) && utf8mb4Collation != null;
    }

    boolean needsCollation(DataType type) {
        return type.collation() == null && !type.binaryCollation() && needsCollation(type.characterSet());
    }

    /** Returns whether the connection has the collation that {@code CHARSET utf8mb4} implies. */
    boolean hasImpliedConnectionCollation() {
        return isForMariaDb
                ? connectionCollation == Collation.DEFAULT
                : connectionCollation.getName().equals(utf8mb4Collation);
    }

    byte[] encodeClientText(String text) {
        return clientCharacterSet == CharacterSet.LATIN1 ? clientCharacterSet.encode(text) : SqlText.encode(text);
    }

    /** Returns the bytes of a string literal without an introducer. */
    byte[] encodeLiteral(String value) {
        CharacterSet connection = connectionCollation.getCharacterSet();
        return clientCharacterSet == CharacterSet.BINARY || connection == CharacterSet.BINARY
                ? encodeClientText(value)
                : connection.encode(value);
    }

    TokenCursor openCursor(String sql, int offset) {
        return new TokenCursor(new TokenReader(sql, offset, options, new int[0], true));
    }

    private TokenTranslator createTokenTranslator(byte[] text) {
        String sql = clientCharacterSet == CharacterSet.LATIN1
                ? clientCharacterSet.decode(text)
                : SqlText.decode(text, 0, text.length);
        return new TokenTranslator(sql, this);
    }
}
