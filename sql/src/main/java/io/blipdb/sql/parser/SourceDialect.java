package io.blipdb.sql.parser;

import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import org.jspecify.annotations.Nullable;

/**
 * What decides the meaning of a statement on the server that logged it.
 *
 * @param utf8mb4Collation the collation that {@code CHARSET utf8mb4} implies
 * @param quotedInvoker the account that CURRENT_USER stands for; null if unknown
 */
public record SourceDialect(
        boolean isMariaDb,
        ParserOptions options,
        CharacterSet clientCharacterSet,
        CharacterSet connectionCharacterSet,
        Collation utf8mb4Collation,
        boolean hasExplicitTimestampDefaults,
        @Nullable String quotedInvoker) {
    /** Returns a statement that means here what {@code text} meant there, or throws. */
    public String translateStatement(byte[] text) {
        String sql = clientCharacterSet == CharacterSet.LATIN1
                ? clientCharacterSet.decode(text)
                : SqlText.decode(text, 0, text.length);
        return new DefinitionTranslator(new TokenTranslator(sql, this).translateTokens(), this).translateDefinitions();
    }
}
