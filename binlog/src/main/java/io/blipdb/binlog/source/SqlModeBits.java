package io.blipdb.binlog.source;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import io.blipdb.sql.error.SqlException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The encoding of {@code sql_mode} in a query event. */
public final class SqlModeBits {
    /** By bit. MySQL leaves the bits of the flags that only MariaDB has unused. */
    private static final ImmutableList<String> COMMON_FLAGS = ImmutableList.of(
            "REAL_AS_FLOAT",
            "PIPES_AS_CONCAT",
            "ANSI_QUOTES",
            "IGNORE_SPACE",
            "IGNORE_BAD_TABLE_OPTIONS",
            "ONLY_FULL_GROUP_BY",
            "NO_UNSIGNED_SUBTRACTION",
            "NO_DIR_IN_CREATE",
            "POSTGRESQL",
            "ORACLE",
            "MSSQL",
            "DB2",
            "MAXDB",
            "NO_KEY_OPTIONS",
            "NO_TABLE_OPTIONS",
            "NO_FIELD_OPTIONS",
            "MYSQL323",
            "MYSQL40",
            "ANSI",
            "NO_AUTO_VALUE_ON_ZERO",
            "NO_BACKSLASH_ESCAPES",
            "STRICT_TRANS_TABLES",
            "STRICT_ALL_TABLES",
            "NO_ZERO_IN_DATE",
            "NO_ZERO_DATE",
            "ALLOW_INVALID_DATES",
            "ERROR_FOR_DIVISION_BY_ZERO",
            "TRADITIONAL",
            "NO_AUTO_CREATE_USER",
            "HIGH_NOT_PRECEDENCE",
            "NO_ENGINE_SUBSTITUTION",
            "PAD_CHAR_TO_FULL_LENGTH");

    private static final ImmutableList<String> MYSQL_FLAGS = appendFlags("TIME_TRUNCATE_FRACTIONAL");
    private static final ImmutableList<String> MARIADB_FLAGS =
            appendFlags("EMPTY_STRING_IS_NULL", "SIMULTANEOUS_ASSIGNMENT", "TIME_ROUND_FRACTIONAL");

    private SqlModeBits() {}

    /** Commas separate the flags of {@code sqlMode}. Both servers have the same bit for each flag of BlipDB. */
    public static long encodeSqlMode(String sqlMode) {
        List<String> flags = Splitter.on(',').splitToList(sqlMode);
        return IntStream.range(0, COMMON_FLAGS.size())
                .filter(bit -> flags.contains(COMMON_FLAGS.get(bit)))
                .mapToLong(bit -> 1L << bit)
                .sum();
    }

    /** Throws error 1235 if {@code bits} has a flag of a later version of the server. */
    static String decodeSqlMode(long bits, boolean isMariaDb) {
        List<String> flags = isMariaDb ? MARIADB_FLAGS : MYSQL_FLAGS;
        if (bits >>> flags.size() != 0) {
            throw SqlException.unsupported("sql_mode with the bits 0x" + Long.toHexString(bits));
        }
        return IntStream.range(0, flags.size())
                .filter(bit -> (bits & (1L << bit)) != 0)
                .mapToObj(flags::get)
                .collect(Collectors.joining(","));
    }

    private static ImmutableList<String> appendFlags(String... flags) {
        return ImmutableList.<String>builder().addAll(COMMON_FLAGS).add(flags).build();
    }
}
