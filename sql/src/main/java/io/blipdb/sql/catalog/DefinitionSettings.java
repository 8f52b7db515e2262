package io.blipdb.sql.catalog;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ProgramDefinition;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The session settings that decide the meaning of a definition, as they pass between the cluster and another server.
 * The definer is part of the statement's text, and the database collation is that of the database when it is executed.
 *
 * @param sqlMode flags that commas separate, including the implied ones
 * @param timeZone null if the definition does not depend on it
 */
public record DefinitionSettings(
        String sqlMode,
        CharacterSet clientCharacterSet,
        Collation connectionCollation,
        @Nullable String timeZone) {
    /** These flags of MariaDB affect only SHOW CREATE or syntax that BlipDB rejects, or name its only behavior. */
    private static final ImmutableSet<String> IRRELEVANT_MODES = ImmutableSet.of(
            "IGNORE_BAD_TABLE_OPTIONS",
            "POSTGRESQL",
            "MSSQL",
            "DB2",
            "NO_KEY_OPTIONS",
            "NO_TABLE_OPTIONS",
            "NO_FIELD_OPTIONS",
            "MYSQL323",
            "MYSQL40",
            "NO_AUTO_CREATE_USER",
            "TIME_ROUND_FRACTIONAL");

    /** BlipDB lacks these flags, which change the meaning of any expression. */
    private static final ImmutableSet<String> UNSUPPORTED_SYNTAX_MODES =
            ImmutableSet.of("ORACLE", "MAXDB", "EMPTY_STRING_IS_NULL", "HIGH_NOT_PRECEDENCE");

    /** BlipDB lacks these flags, which change the values that a statement reads or writes. */
    private static final ImmutableSet<String> UNSUPPORTED_EXECUTION_MODES =
            ImmutableSet.of("SIMULTANEOUS_ASSIGNMENT", "PAD_CHAR_TO_FULL_LENGTH", "TIME_TRUNCATE_FRACTIONAL");

    /** These flags can only make a statement fail, or imply others. */
    private static final ImmutableSet<String> VALIDATION_MODES = ImmutableSet.of(
            "ONLY_FULL_GROUP_BY", "ERROR_FOR_DIVISION_BY_ZERO", "NO_ENGINE_SUBSTITUTION", "ANSI", "TRADITIONAL");

    /** In a strict mode, these too can only make a statement fail. */
    private static final ImmutableSet<String> ZERO_DATE_MODES = ImmutableSet.of("NO_ZERO_DATE", "NO_ZERO_IN_DATE");

    /** What a statement defines, which decides the settings that the object keeps. */
    public enum ObjectKind {
        /** Its expressions are bound in utf8mb4. */
        TABLE,
        /** It keeps the connection collation. */
        VIEW,
        /** It keeps the SQL mode, the client character set and the connection collation. */
        PROGRAM,
        /** The statement defines no expression. */
        OTHER;

        public static ObjectKind ofStatement(Statement statement) {
            return switch (statement) {
                case SchemaStatement.CreateTable _, SchemaStatement.AlterTable _ -> TABLE;
                case SchemaStatement.CreateView _ -> VIEW;
                case SchemaStatement.DefineProgram(ProgramDefinition.CreateRoutine _),
                        SchemaStatement.DefineProgram(ProgramDefinition.CreateTrigger _) -> PROGRAM;
                default -> OTHER;
            };
        }

        public boolean keepsCollation() {
            return this == VIEW || this == PROGRAM;
        }
    }

    /**
     * Returns the mode under which the cluster repeats a definition that MySQL or MariaDB has accepted under {@code
     * sourceMode}.
     *
     * @throws SqlException 1235 if the object would have another meaning here
     */
    public static String translateSqlMode(String sourceMode, ObjectKind kind) {
        List<String> flags = splitFlags(sourceMode);
        for (String flag : flags) {
            if ((kind != ObjectKind.OTHER && UNSUPPORTED_SYNTAX_MODES.contains(flag))
                    || (kind == ObjectKind.PROGRAM && UNSUPPORTED_EXECUTION_MODES.contains(flag))) {
                throw SqlException.unsupported("a definition under sql_mode " + flag);
            }
        }
        flags.removeAll(IRRELEVANT_MODES);
        flags.removeAll(UNSUPPORTED_SYNTAX_MODES);
        flags.removeAll(UNSUPPORTED_EXECUTION_MODES);
        if (!flags.contains("ONLY_FULL_GROUP_BY")) {
            // MariaDB's ANSI does not imply that flag.
            flags.remove("ANSI");
        }
        return restrictSqlMode(String.join(",", flags), kind);
    }

    /**
     * Returns {@code sqlMode} for a program. Any other statement runs once, and one server has accepted it, so it loses
     * the flags that could only make another server reject it.
     */
    private static String restrictSqlMode(String sqlMode, ObjectKind kind) {
        if (kind == ObjectKind.PROGRAM) {
            return sqlMode;
        }
        List<String> flags = splitFlags(sqlMode);
        flags.removeAll(VALIDATION_MODES);
        if (flags.stream().anyMatch(flag -> flag.startsWith("STRICT_"))) {
            flags.removeAll(ZERO_DATE_MODES);
        }
        return String.join(",", flags);
    }

    /**
     * Returns the settings under which a replica gives a definition the meaning that it has in the cluster under {@code
     * sqlMode} and {@code connectionCollation}. Its text is UTF-8.
     *
     * @throws SqlException 1235 if the replica lacks a collation that the object keeps
     */
    public static DefinitionSettings ofLoggedDefinition(
            String sqlMode, Collation connectionCollation, String timeZone, ObjectKind kind, Dialect dialect) {
        List<String> flags = splitFlags(restrictSqlMode(sqlMode, kind));
        if (dialect == Dialect.MARIADB) {
            // MariaDB detects no functional dependence, and would reject queries that are valid here.
            flags.remove("ONLY_FULL_GROUP_BY");
        }
        if (kind.keepsCollation() && !dialect.hasEquivalent(connectionCollation)) {
            throw SqlException.unsupported(
                    "a view or stored program under collation_connection %s while the binary log has the dialect %s"
                            .formatted(connectionCollation.getName(), dialect));
        }
        // The literals of a binary connection are text here, and a table's expressions are bound in utf8mb4.
        Collation collation = kind.keepsCollation()
                ? Values.inferType("", connectionCollation).collation()
                : dialect.substituteCollation(
                        connectionCollation.getCharacterSet() == CharacterSet.UTF8MB4
                                ? connectionCollation
                                : Collation.DEFAULT);
        if (kind == ObjectKind.VIEW) {
            // The logged query names the cluster's collation where its rows depend on that.
            collation = dialect.getCoercibleCollation(collation);
        }
        return new DefinitionSettings(String.join(",", flags), CharacterSet.UTF8MB4, collation, timeZone);
    }

    /** Returns the statement that gives a session these settings. It must be read with backslash escapes. */
    public String formatSetStatement() {
        return "SET sql_mode = %s, character_set_client = '%s', collation_connection = '%s'%s"
                .formatted(
                        SqlQuoting.quoteString(sqlMode),
                        clientCharacterSet.getName(),
                        connectionCollation.getName(),
                        timeZone == null ? "" : ", time_zone = " + SqlQuoting.quoteString(timeZone));
    }

    private static List<String> splitFlags(String sqlMode) {
        return new ArrayList<>(Splitter.on(',').omitEmptyStrings().splitToList(sqlMode));
    }
}
