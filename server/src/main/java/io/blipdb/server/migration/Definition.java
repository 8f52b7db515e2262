package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.executeStatement;
import static io.blipdb.server.migration.Queries.queryRows;
import static io.blipdb.sql.catalog.SqlQuoting.quoteIdentifier;
import static io.blipdb.sql.catalog.SqlQuoting.quoteString;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.blipdb.sql.catalog.DefinitionSettings;
import io.blipdb.sql.catalog.DefinitionSettings.ObjectKind;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.SourceDialect;
import io.blipdb.sql.parser.SqlText;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The statement {@code sql} creates {@code object}.
 *
 * @param context the settings that SHOW CREATE prints for a view or a stored program, by their lowercase labels
 */
record Definition(SourceObject object, String sql, Map<String, String> context, boolean isFromMariaDb) {
    private static final String DEFAULT_SQL_MODE = "NO_AUTO_VALUE_ON_ZERO";
    private static final Pattern STATEMENT_LABEL = Pattern.compile("create .*|sql original statement");
    private static final List<String> CONTEXT_LABELS =
            List.of("sql_mode", "character_set_client", "collation_connection", "database collation");

    /** SHOW CREATE prints this before the body of a view or routine that does not run as its definer. */
    private static final Pattern INVOKER_SECURITY =
            Pattern.compile("^CREATE ALGORITHM=\\w+ DEFINER=@? SQL SECURITY INVOKER |\n    SQL SECURITY INVOKER\n");

    private static final Pattern ROUTINE_COMMENT = Pattern.compile("\n    COMMENT '[^\n]*'\n");

    /** The session of {@code source} must have the object's database as its default. */
    static Definition readDefinition(Connection source, SourceObject object) throws SQLException {
        // A table's text is UTF-8, which MySQL would convert as utf8mb3 and so damage the literals of its expressions.
        executeStatement(source, "SET character_set_results = " + (object.isTable() ? "binary" : "utf8mb4"));
        Map<String, String> row;
        try {
            row = Queries.queryRecord(source, object.formatShowCreate());
        } finally {
            executeStatement(source, "SET character_set_results = utf8mb4");
        }
        String sql = row.entrySet().stream()
                .filter(column -> STATEMENT_LABEL.matcher(column.getKey()).matches()
                        && !column.getValue().isEmpty())
                .findFirst()
                .orElseThrow(
                        () -> new SQLException("this account cannot read the definition of " + object.formatSubject()))
                .getValue();
        Map<String, String> context = new HashMap<>(row);
        context.keySet().retainAll(CONTEXT_LABELS);
        return new Definition(
                object,
                "latin1".equals(context.get("character_set_client")) ? repairHeader(sql, object) : sql,
                context,
                Queries.isMariaDb(source));
    }

    /** SHOW CREATE inserts a program's comment, and on MySQL its name, as UTF-8 into the text of a latin1 client. */
    private static String repairHeader(String sql, SourceObject object) {
        String name = " " + object.kind() + " " + quoteIdentifier(object.name());
        String namedSql = sql.replaceFirst(
                Pattern.quote(CharacterSet.LATIN1.decode(name.getBytes(UTF_8))), Matcher.quoteReplacement(name));
        return ROUTINE_COMMENT.matcher(namedSql).replaceFirst(comment -> {
            byte[] bytes = CharacterSet.LATIN1.encode(comment.group());
            return Matcher.quoteReplacement(Utf8.isWellFormed(bytes) ? new String(bytes, UTF_8) : comment.group());
        });
    }

    Definition withSql(String newSql) {
        return new Definition(object, newSql, context, isFromMariaDb);
    }

    boolean holdsRows() {
        return object.isTable() || object.isSequence();
    }

    ParserOptions getParserOptions() {
        return ParserOptions.ofSqlMode(context.getOrDefault("sql_mode", DEFAULT_SQL_MODE));
    }

    /** Returns {@link #sql} in BlipDB's dialect, for a client that sends UTF-8. */
    String translateSql() throws SQLException {
        try {
            return translateSql(translateSettings());
        } catch (SqlException error) {
            throw convertError(error);
        }
    }

    /** Creates the object under the settings that it has on the source, and returns the warnings. */
    List<String> createObject(Connection target) throws SQLException {
        String translatedSql = translateSql();
        DefinitionSettings settings = translateSettings();
        target.setCatalog(object.database());
        // An object keeps the collation that its database had when it was created.
        String objectCollation = context.get("database collation");
        String databaseCollation = objectCollation == null
                ? ""
                : queryRows(target, "SELECT @@collation_database").getFirst().getFirst();
        boolean changesDatabase = objectCollation != null && !objectCollation.equals(databaseCollation);
        if (changesDatabase) {
            executeStatement(target, formatDatabaseAlteration(object.database(), String.valueOf(objectCollation)));
        }
        try {
            // The driver sends only UTF-8. The translation has spelled out the literals whose bytes depend on that.
            executeStatement(
                    target,
                    (CharMatcher.ascii().matchesAllOf(translatedSql)
                                            || settings.clientCharacterSet().isUnicode()
                                    ? settings
                                    : new DefinitionSettings(
                                            settings.sqlMode(),
                                            CharacterSet.UTF8MB4,
                                            settings.connectionCollation(),
                                            null))
                            .formatSetStatement());
            executeStatement(target, translatedSql);
            return queryRows(target, "SHOW WARNINGS").stream()
                    .filter(warning -> isRelevant(Integer.parseInt(warning.get(1)), warning.getLast()))
                    .map(List::getLast)
                    .toList();
        } finally {
            executeStatement(target, "SET NAMES utf8mb4, sql_mode = " + quoteString(DEFAULT_SQL_MODE));
            if (changesDatabase) {
                executeStatement(target, formatDatabaseAlteration(object.database(), databaseCollation));
            }
        }
    }

    static String formatDatabaseAlteration(String database, String collation) {
        return "ALTER DATABASE %s COLLATE %s".formatted(quoteIdentifier(database), quoteString(collation));
    }

    /** {@link MissingFunctions} replaces the note about a function, which cannot know the source's stored functions. */
    private boolean isRelevant(int warningNumber, String message) {
        return warningNumber == ErrorCode.NO_SUCH_USER.getNumber()
                ? !INVOKER_SECURITY
                        .matcher(Queries.QUOTED_TOKEN.matcher(sql).replaceAll(""))
                        .find()
                : !message.contains("unless a stored function has that name");
    }

    private ObjectKind getKind() {
        return switch (object.kind()) {
            case "VIEW" -> ObjectKind.VIEW;
            case "PROCEDURE", "FUNCTION", "TRIGGER" -> ObjectKind.PROGRAM;
            default -> ObjectKind.OTHER;
        };
    }

    private DefinitionSettings translateSettings() {
        if (!getKind().keepsCollation()) {
            return new DefinitionSettings(DEFAULT_SQL_MODE, CharacterSet.UTF8MB4, Collation.DEFAULT, null);
        }
        return new DefinitionSettings(
                DefinitionSettings.translateSqlMode(context.getOrDefault("sql_mode", DEFAULT_SQL_MODE), getKind()),
                CharacterSet.forName(context.getOrDefault("character_set_client", "")),
                Collation.forName(context.getOrDefault("collation_connection", "")),
                null);
    }

    /** SHOW CREATE spells out the rest of what a table implies. */
    private String translateSql(DefinitionSettings settings) {
        if (!getKind().keepsCollation()) {
            return sql;
        }
        return new SourceDialect(
                        isFromMariaDb,
                        getParserOptions(),
                        settings.clientCharacterSet(),
                        settings.connectionCollation(),
                        isFromMariaDb ? "utf8mb4_general_ci" : null,
                        true,
                        null,
                        false,
                        false)
                .translateStatement(
                        settings.clientCharacterSet() == CharacterSet.LATIN1
                                ? CharacterSet.LATIN1.encode(sql)
                                : SqlText.encode(sql));
    }

    private static SQLException convertError(SqlException error) {
        return new SQLException(error.getMessage(), "HY000", error.getCode().getNumber(), error);
    }
}
