package io.blipdb.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.type.Collation;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A schema statement for the binary log, with the session settings that a replica needs to repeat it.
 *
 * @param text in UTF-8, except within binary literals
 * @param database the default database, or empty
 * @param hasAllSettings null in a record of cluster version 5 or earlier, whose event has fewer modes and collations
 * @param hasRows true if the rows that its commit writes do not follow from the text, and so are logged after it
 * @param namesDatabase true if {@code database} is instead the one that the statement creates, alters or drops
 */
public record LoggedStatement(
        byte[] text,
        String database,
        String sqlMode,
        boolean checksForeignKeys,
        String timeZoneId,
        long epochMicros,
        Collation connectionCollation,
        Collation serverCollation,
        @Nullable Boolean hasRows,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean namesDatabase,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean hasAllSettings) {
    private static final ImmutableSet<String> VERSION_5_MODES = ImmutableSet.of(
            "REAL_AS_FLOAT",
            "PIPES_AS_CONCAT",
            "ANSI_QUOTES",
            "NO_UNSIGNED_SUBTRACTION",
            "NO_AUTO_VALUE_ON_ZERO",
            "NO_BACKSLASH_ESCAPES",
            "STRICT_TRANS_TABLES",
            "STRICT_ALL_TABLES");

    public String getReplicaSqlMode() {
        return hasAllSettings != null
                ? sqlMode
                : Splitter.on(',')
                        .splitToStream(sqlMode)
                        .filter(VERSION_5_MODES::contains)
                        .collect(Collectors.joining(","));
    }

    public int getReplicaCollationId(Dialect dialect) {
        return dialect.getCollationId(
                hasAllSettings != null ? connectionCollation : dialect.substituteCollation(connectionCollation));
    }

    public LoggedStatement withRows() {
        return new LoggedStatement(
                text,
                database,
                sqlMode,
                checksForeignKeys,
                timeZoneId,
                epochMicros,
                connectionCollation,
                serverCollation,
                true,
                namesDatabase,
                hasAllSettings);
    }

    public LoggedStatement withoutForeignKeyChecks() {
        return new LoggedStatement(
                text,
                database,
                sqlMode,
                false,
                timeZoneId,
                epochMicros,
                connectionCollation,
                serverCollation,
                hasRows,
                namesDatabase,
                hasAllSettings);
    }

    public LoggedStatement withNamedDatabase(String name) {
        return new LoggedStatement(
                text,
                name,
                sqlMode,
                checksForeignKeys,
                timeZoneId,
                epochMicros,
                connectionCollation,
                serverCollation,
                hasRows,
                true,
                hasAllSettings);
    }
}
