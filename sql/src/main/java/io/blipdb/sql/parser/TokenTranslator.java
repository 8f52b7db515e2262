package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The part of {@link SourceDialect#translateStatement} that needs no syntax tree. It also removes comments, except from stored programs. */
final class TokenTranslator {
    /** {@code separator} is the whitespace before the token. */
    private record Lexeme(TokenType type, String separator, String text) {}

    /** What MySQL's dumps put into version comments that MariaDB skips. It lacks the syntax, and no value depends on it. */
    private static final Pattern MYSQL_ONLY_CLAUSE = Pattern.compile(
            "(?i)(?<=/\\*!800\\d\\d )((DEFAULT )?ENCRYPTION='N'|(?<=80000 )INVISIBLE|NOT ENFORCED|SRID \\d+) \\*/");

    private static final Pattern COMPRESSIBLE_TYPE =
            Pattern.compile("(?i)(TINY|MEDIUM|LONG)?(TEXT|BLOB)|VAR(CHAR|BINARY)|JSON");

    /** The tokens of CREATE OR REPLACE DEFINER = user@host, and the keyword that follows them. */
    private static final int MAX_PROGRAM_PREFIX_LENGTH = 8;

    private static final Pattern PLAIN_COMMENTS =
            Pattern.compile("(?s)(?:\\s++|(?:#|--)[^\\n]*+\\n|(?>/\\*(?!M?!).*?\\*/))*+");

    private final SourceDialect dialect;
    private final List<Lexeme> lexemes = new ArrayList<>();
    private boolean isAlterIgnore;

    TokenTranslator(String sql, SourceDialect dialect) {
        this.dialect = dialect;
        // A source disables the version comments that it skips before it logs them.
        var lexer = new Lexer(sql, 0, dialect.options(), dialect.isMariaDb());
        Matcher clause = MYSQL_ONLY_CLAUSE.matcher(sql).useTransparentBounds(true);
        int clauseEnd = 0;
        boolean isProgram = false;
        int previousEnd = 0;
        for (TokenType type = lexer.scanToken(); type != TokenType.END; type = lexer.scanToken()) {
            if (dialect.isForMariaDb()
                    && clause.region(lexer.getStart(), sql.length()).lookingAt()) {
                clauseEnd = clause.end();
            }
            if (lexer.getStart() < clauseEnd) {
                continue;
            }
            String skipped = sql.substring(previousEnd, lexer.getStart());
            previousEnd = lexer.getEnd();
            isProgram |= lexemes.size() < MAX_PROGRAM_PREFIX_LENGTH
                    && matchesAt(0, "CREATE")
                    && !matchesAt(1, "TABLE")
                    && lexer.isKeyword("PROCEDURE", "FUNCTION", "TRIGGER");
            lexemes.add(new Lexeme(
                    type,
                    skipped.isBlank()
                                    || (isProgram
                                            && PLAIN_COMMENTS.matcher(skipped).matches())
                            ? skipped
                            : " ",
                    sql.substring(lexer.getStart(), previousEnd)));
        }
        if (dialect.isMariaDb()) {
            removeStatementSettings();
            // Without IGNORE, a row that the source has deleted or adjusted fails the statement.
            while (matchesAt(0, "ALTER", "ONLINE") || matchesAt(0, "ALTER", "IGNORE")) {
                isAlterIgnore |= matchesAt(1, "IGNORE");
                removeLexemes(1, 1);
            }
        }
    }

    boolean isAlterIgnore() {
        return isAlterIgnore;
    }

    boolean isConditionalAlteration() {
        return (matchesAt(0, "ALTER", "TABLE") || isTableRename()) && matchesAt(2, "IF", "EXISTS");
    }

    boolean replacesDatabase() {
        return matchesAt(0, "CREATE", "OR", "REPLACE") && (matchesAt(3, "DATABASE") || matchesAt(3, "SCHEMA"));
    }

    private boolean isTableRename() {
        return matchesAt(0, "RENAME", "TABLE") || matchesAt(0, "RENAME", "TABLES");
    }

    String translateTokens() {
        if (isConditionalAlteration()) {
            removeLexemes(2, 2);
        } else if (replacesDatabase()) {
            removeLexemes(1, 2);
        }
        if (dialect.isMariaDb()) {
            removeLockTimeouts();
        }
        if (createsIndex() && matchesAt(1, "OR", "REPLACE")) {
            translateIndexReplacement();
        }
        boolean isAccountStatement = matchesAt(0, "GRANT")
                || matchesAt(0, "REVOKE")
                || matchesAt(0, "SET")
                || matchesAt(1, "USER")
                || matchesAt(1, "ROLE");
        for (int index = 0; index < lexemes.size(); index++) {
            if (lexemes.get(index).type() == TokenType.STRING && !isAccountStatement) {
                translateString(index);
            } else if (isAccountStatement && matchesAt(index, "CURRENT_USER")) {
                replaceCurrentUser(index);
            } else if (dialect.isMariaDb() && matchesAt(index, "FOREIGN", "KEY") && !matchesAt(index - 1, "DROP")) {
                nameForeignKey(index);
            } else if (dialect.isMariaDb() && isCompressionAttribute(index)) {
                removeCompressionAttribute(index);
            } else if (dialect.isForMariaDb() && namesDefaultCollation(index)) {
                replaceText(index, requireNonNull(dialect.utf8mb4Collation()));
            } else if (!dialect.isForMariaDb() && requiresInstantAlgorithm(index)) {
                // The source has made the change, and one that visited no row there may have to here.
                replaceText(index, "DEFAULT");
            }
        }
        if (dialect.isMariaDb() && isAccountStatement) {
            translateMariaDbAccountClauses();
        }
        if (dialect.isMariaDb() && isUnconditionalTableDrop()) {
            // MariaDB drops the tables that exist, and logs all the names without the error for the others.
            replaceText(1, lexemes.get(1).text() + " IF EXISTS ");
        }
        var text = new StringBuilder();
        lexemes.forEach(lexeme -> text.append(lexeme.separator()).append(lexeme.text()));
        return text.toString();
    }

    /** The event has the values of SET STATEMENT, but the source has parsed the text in the session's SQL mode. */
    private void removeStatementSettings() {
        if (!matchesAt(0, "SET", "STATEMENT")) {
            return;
        }
        int index = 2;
        for (; index < lexemes.size() - 1 && !matchesAt(index, "FOR"); index++) {
            if (Ascii.toLowerCase(lexemes.get(index).text()).contains("sql_mode")) {
                throw SqlException.unsupported("SET STATEMENT with sql_mode");
            }
        }
        removeLexemes(0, index + 1);
    }

    /** WAIT and NOWAIT follow the name of an existing table, or the columns of CREATE INDEX. */
    private void removeLockTimeouts() {
        boolean isRename = isTableRename();
        if (isRename || matchesAt(0, "ALTER", "TABLE") || matchesAt(0, "TRUNCATE", "TABLE")) {
            removeLockTimeout(skipTableName(2));
        } else if (matchesAt(0, "TRUNCATE")) {
            removeLockTimeout(skipTableName(1));
        }

        for (int index = 0; index < lexemes.size(); index++) {
            if ((isRename && matchesAt(index, ",")) || (matchesAt(0, "DROP", "INDEX") && matchesAt(index, "ON"))) {
                removeLockTimeout(skipTableName(index + 1));
            } else if (createsIndex() && matchesAt(index, ")")) {
                removeLockTimeout(index + 1);
            }
        }
    }

    private boolean createsIndex() {
        int index = matchesAt(1, "OR", "REPLACE") ? 3 : 1;
        return matchesAt(0, "CREATE") && (matchesAt(index, "INDEX") || matchesAt(index, "UNIQUE", "INDEX"));
    }

    /** Rewrites CREATE OR REPLACE INDEX as an ALTER TABLE that drops and adds the index. */
    private void translateIndexReplacement() {
        int nameIndex = matchesAt(3, "UNIQUE") ? 5 : 4;
        int onIndex = nameIndex + (matchesAt(nameIndex + 1, "ON") ? 1 : 3);
        int columnsIndex = skipTableName(onIndex + 1);
        String tableName = lexemes.subList(onIndex + 1, columnsIndex).stream()
                .map(Lexeme::text)
                .collect(joining());
        replaceText(0, "ALTER");
        replaceText(1, "TABLE");
        replaceText(
                2,
                "%s DROP INDEX IF EXISTS %s, ADD"
                        .formatted(tableName, lexemes.get(nameIndex).text()));
        removeLexemes(onIndex, columnsIndex - onIndex);
        for (int index = lexemes.size() - 1; index > onIndex && !matchesAt(index, ")"); index--) {
            if (matchesAt(index, "ALGORITHM") || matchesAt(index, "LOCK")) {
                lexemes.add(index, new Lexeme(TokenType.WORD, "", ","));
            }
        }
    }

    private int skipTableName(int index) {
        return index + (matchesAt(index + 1, ".") ? 3 : 1);
    }

    private void removeLockTimeout(int index) {
        if (matchesAt(index, "NOWAIT")) {
            removeLexemes(index, 1);
        } else if (matchesAt(index, "WAIT") && index + 1 < lexemes.size()) {
            removeLexemes(index, 2);
        }
    }

    /** The attribute follows a column's type or another attribute. In {@code CHANGE text compressed}, both words are names. */
    private boolean isCompressionAttribute(int index) {
        int typeIndex = index - (matchesAt(index - 1, ")") ? 4 : 1);
        return matchesAt(index, "COMPRESSED")
                && (matchesAt(1, "TABLE") || matchesAt(1, "OR", "REPLACE", "TABLE"))
                && typeIndex > 0
                && (endsColumnAttribute(index - 1)
                        || (COMPRESSIBLE_TYPE
                                        .matcher(lexemes.get(typeIndex).text())
                                        .matches()
                                && !isChangedColumnName(typeIndex)));
    }

    /** Recognizes only the attributes that no name can follow. */
    private boolean endsColumnAttribute(int index) {
        return matchesAt(index, "NULL")
                || lexemes.get(index).type() == TokenType.STRING
                || matchesAt(index - 1, "COLLATE")
                || matchesAt(index - 2, "CHARACTER", "SET");
    }

    private void removeCompressionAttribute(int index) {
        replaceText(index, "");
        if (matchesAt(index + 1, "=", "zlib")) {
            replaceText(index + 1, "");
            replaceText(index + 2, "");
        }
    }

    private boolean isUnconditionalTableDrop() {
        return (matchesAt(0, "DROP", "TABLE") || matchesAt(0, "DROP", "SEQUENCE"))
                && !matchesAt(2, "IF")
                && lexemes.stream().anyMatch(lexeme -> lexeme.text().equals(","));
    }

    private void translateMariaDbAccountClauses() {
        if (matchesAt(0, "SET", "PASSWORD", "FOR") && matchesAt(lexemes.size() - 2, "=")) {
            // The string is a hash for MariaDB, and the password itself for MySQL.
            replaceText(0, "ALTER");
            replaceText(1, "USER");
            replaceText(2, "");
            replaceText(lexemes.size() - 2, " IDENTIFIED BY PASSWORD ");
        } else if (matchesAt(0, "SET", "DEFAULT", "ROLE", "'NONE'")) {
            replaceText(3, "NONE");
        } else if (createsRoleWithoutAdmin() && dialect.quotedInvoker() != null) {
            lexemes.add(new Lexeme(TokenType.WORD, " ", "WITH ADMIN " + dialect.quotedInvoker()));
        }
        for (int index = 0; index < lexemes.size(); index++) {
            if ((matchesAt(index, "USING") || matchesAt(index, "AS"))
                    && matchesAt(index + 1, "PASSWORD", "(")
                    && matchesAt(index + 4, ")")) {
                replaceText(index, "BY");
                replaceText(index + 1, "");
                replaceText(index + 2, " ");
                replaceText(index + 4, " ");
            } else if ((matchesAt(index - 2, "IDENTIFIED", "VIA") || matchesAt(index - 2, "IDENTIFIED", "WITH"))
                    && !matchesAt(index + 1, "USING")
                    && !matchesAt(index + 1, "AS")) {
                replaceText(index, lexemes.get(index).text() + " BY '' ");
            }
        }
    }

    private boolean createsRoleWithoutAdmin() {
        return (matchesAt(0, "CREATE", "ROLE") || matchesAt(0, "CREATE", "OR", "REPLACE", "ROLE"))
                && IntStream.range(0, lexemes.size()).noneMatch(index -> matchesAt(index, "WITH", "ADMIN"));
    }

    private boolean namesDefaultCollation(int index) {
        return matchesAt(index, Collation.DEFAULT.getName())
                && (matchesAt(index - 1, "COLLATE") || matchesAt(index - 2, "COLLATE", "="));
    }

    private boolean requiresInstantAlgorithm(int index) {
        boolean isOption = matchesAt(index - 2, "ALGORITHM", "=")
                || (matchesAt(index - 1, "ALGORITHM") && !isChangedColumnName(index - 1));
        return isOption && (matchesAt(index, "INSTANT") || matchesAt(index, "NOCOPY"));
    }

    private boolean isChangedColumnName(int index) {
        return Stream.of("CHANGE", "COLUMN", "EXISTS").anyMatch(keyword -> matchesAt(index - 1, keyword));
    }

    /** A default, or a literal with an introducer, can become bytes, which are not those of UTF-8 for every client. */
    private void translateString(int index) {
        String text = lexemes.get(index).text();
        CharacterSet client = dialect.clientCharacterSet();
        CharacterSet connection = dialect.connectionCollation().getCharacterSet();
        if (index == 0 || CharMatcher.ascii().matchesAllOf(text) || (client.isUnicode() && connection.isUnicode())) {
            return;
        }
        String value =
                TokenValues.unquote(text, 0, text.length(), !dialect.options().noBackslashEscapes());
        Lexeme previous = lexemes.get(index - 1);
        if (previous.type() == TokenType.WORD && previous.text().startsWith("_")) {
            replaceText(index, formatHexadecimal(dialect.encodeClientText(value)));
        } else if (matchesAt(index - 1, "DEFAULT") || matchesAt(index - 2, "DEFAULT", "(")) {
            replaceText(index, " _" + connection.getName() + formatHexadecimal(dialect.encodeLiteral(value)));
        }
    }

    private void replaceCurrentUser(int index) {
        String invoker = dialect.quotedInvoker();
        if (invoker == null) {
            throw SqlException.unsupported("CURRENT_USER in an event that does not name the account");
        }
        replaceText(index, invoker);
        if (matchesAt(index + 1, "(", ")")) {
            replaceText(index + 1, "");
            replaceText(index + 2, "");
        }
    }

    /** For MariaDB, the name after FOREIGN KEY is also that of a constraint that has no other. */
    private void nameForeignKey(int index) {
        int nameIndex = index + (matchesAt(index + 2, "IF", "NOT", "EXISTS") ? 5 : 2);
        if (matchesAt(nameIndex + 1, "(") && !matchesAt(index - 2, "CONSTRAINT") && !matchesAt(index - 2, "EXISTS")) {
            replaceText(
                    index,
                    (matchesAt(index - 1, "CONSTRAINT") ? "" : "CONSTRAINT ")
                            + lexemes.get(nameIndex).text() + " FOREIGN");
        }
    }

    private boolean matchesAt(int start, String... keywords) {
        for (int offset = 0; offset < keywords.length; offset++) {
            int index = start + offset;
            if (index < 0
                    || index >= lexemes.size()
                    || !Ascii.equalsIgnoreCase(lexemes.get(index).text(), keywords[offset])) {
                return false;
            }
        }
        return true;
    }

    private void replaceText(int index, String text) {
        Lexeme lexeme = lexemes.get(index);
        lexemes.set(index, new Lexeme(lexeme.type(), lexeme.separator(), text));
    }

    private void removeLexemes(int index, int count) {
        lexemes.subList(index, index + count).clear();
        if (index > 0 && index < lexemes.size()) {
            Lexeme next = lexemes.get(index);
            lexemes.set(index, new Lexeme(next.type(), " ", next.text()));
        }
    }

    static String formatHexadecimal(byte[] bytes) {
        return " X'" + HexFormat.of().formatHex(bytes) + "'";
    }
}
