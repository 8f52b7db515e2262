package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.TableOptions;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Parses the options of tables and databases. */
final class TableOptionParser {
    private static final ImmutableSet<String> NUMERIC_TUNING_OPTIONS = Keywords.splitWords(
            "AUTOEXTEND_SIZE AVG_ROW_LENGTH CHECKSUM DELAY_KEY_WRITE MAX_ROWS MIN_ROWS PACK_KEYS PAGE_CHECKSUM TRANSACTIONAL STATS_AUTO_RECALC STATS_PERSISTENT STATS_SAMPLE_PAGES SEQUENCE");

    /** MariaDB's options of InnoDB, whose names and values its dumps quote. */
    private static final ImmutableSet<String> ENGINE_TUNING_OPTIONS =
            Keywords.splitWords("PAGE_COMPRESSED PAGE_COMPRESSION_LEVEL ENCRYPTED ENCRYPTION_KEY_ID");

    private final TokenCursor tokens;
    private @Nullable String engine;
    private @Nullable String characterSet;
    private @Nullable String collation;
    private @Nullable Long autoIncrement;
    private @Nullable String comment;

    private TableOptionParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    /** Returns null if there is no option. */
    static @Nullable TableOptions parseDatabaseOptions(TokenCursor tokens) {
        return new TableOptionParser(tokens).parseOptions(TableOptionParser::acceptDatabaseOption, false);
    }

    /** Returns null if there is no option. In ALTER TABLE a comma separates actions instead of options. */
    static @Nullable TableOptions parseTableOptions(TokenCursor tokens, boolean commasAllowed) {
        return new TableOptionParser(tokens).parseOptions(TableOptionParser::acceptTableOption, commasAllowed);
    }

    /** Consumes {@code keyword} and an optional equals sign. */
    static boolean acceptOption(TokenCursor tokens, String keyword) {
        return tokens.acceptSequence(keyword, "=") || tokens.accept(keyword);
    }

    static void rejectSystemVersioning(TokenCursor tokens) {
        if (tokens.isAt(1, "SYSTEM") && tokens.isAt(2, "VERSIONING")) {
            throw SqlException.unsupported("system versioning");
        }
    }

    private @Nullable TableOptions parseOptions(Predicate<TableOptionParser> optionRule, boolean commasAllowed) {
        if (!optionRule.test(this)) {
            return null;
        }
        boolean afterComma;
        do {
            afterComma = commasAllowed && tokens.accept(",");
        } while (optionRule.test(this));
        if (afterComma) {
            throw tokens.createError("expected a table option");
        }
        return new TableOptions(engine, characterSet, collation, autoIncrement, comment);
    }

    private boolean acceptDatabaseOption() {
        boolean afterDefault = tokens.accept("DEFAULT");
        if (NameParser.acceptCharacterSetKeyword(tokens)) {
            tokens.accept("=");
            characterSet = NameParser.parseEncodingName(tokens);
        } else if (acceptOption(tokens, "COLLATE")) {
            collation = NameParser.parseEncodingName(tokens);
        } else if (acceptOption(tokens, "ENCRYPTION")) {
            if (!LiteralParser.parseString(tokens).equalsIgnoreCase("N")) {
                throw SqlException.unsupported("ENCRYPTION");
            }
        } else if (tokens.acceptSequence("READ", "ONLY")) {
            throw SqlException.unsupported("READ ONLY databases");
        } else if (afterDefault) {
            throw tokens.createError("expected CHARACTER SET or COLLATE");
        } else {
            return false;
        }
        return true;
    }

    private boolean acceptTableOption() {
        rejectSystemVersioning(tokens);
        tokens.rejectUnsupported(
                "the table option ",
                "DATA",
                "INDEX",
                "UNION",
                "CONNECTION",
                "INSERT_METHOD",
                "PASSWORD",
                "STORAGE",
                "SECONDARY_ENGINE",
                "ENGINE_ATTRIBUTE",
                "SECONDARY_ENGINE_ATTRIBUTE");
        if (acceptOption(tokens, "ENGINE")) {
            engine = ReplicaClause.parseEngine(tokens);
        } else if (acceptOption(tokens, "AUTO_INCREMENT")) {
            autoIncrement = LiteralParser.parseLong(tokens);
        } else if (acceptOption(tokens, "COMMENT")) {
            comment = LiteralParser.parseString(tokens);
        } else {
            return acceptTuningOption() || acceptDatabaseOption();
        }
        return true;
    }

    private boolean acceptTuningOption() {
        if (acceptOption(tokens, "ROW_FORMAT")) {
            ReplicaClause.parseValue(
                    tokens,
                    "DYNAMIC",
                    _ -> tokens.expectAny("DEFAULT", "DYNAMIC", "FIXED", "COMPRESSED", "REDUNDANT", "COMPACT", "PAGE"));
        } else if (acceptOption(tokens, "KEY_BLOCK_SIZE")) {
            ReplicaClause.parseValue(tokens, "0", TableOptionParser::skipNumericValue);
        } else if (acceptOption(tokens, "TABLESPACE")) {
            ReplicaClause.parseValue(tokens, " innodb_file_per_table ", NameParser::parseIdentifier);
        } else if (acceptOption(tokens, "COMPRESSION")) {
            LiteralParser.parseString(tokens);
        } else if (tokens.peek().isIdentifier()
                && ENGINE_TUNING_OPTIONS.contains(
                        Ascii.toUpperCase(tokens.peek().name()))) {
            parseEngineOption();
        } else if (NUMERIC_TUNING_OPTIONS.contains(tokens.peekKeyword())) {
            acceptOption(tokens, tokens.peekKeyword());
            skipNumericValue(tokens);
        } else {
            return false;
        }
        return true;
    }

    private static void skipNumericValue(TokenCursor tokens) {
        if (!tokens.accept("DEFAULT")) {
            LiteralParser.parseLong(tokens);
        }
    }

    private void parseEngineOption() {
        String name = NameParser.parseIdentifier(tokens);
        tokens.accept("=");
        if (tokens.isAt(TokenType.END)) {
            throw tokens.createError("expected the value of " + name);
        }
        Token token = tokens.advance();
        String value = token.type() == TokenType.STRING ? token.getString() : token.keyword();
        if (name.equalsIgnoreCase("ENCRYPTED") && !value.equalsIgnoreCase("NO") && !value.equalsIgnoreCase("DEFAULT")) {
            throw SqlException.unsupported("ENCRYPTED tables");
        }
    }
}
