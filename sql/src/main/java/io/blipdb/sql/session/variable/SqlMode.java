package io.blipdb.sql.session.variable;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A value of {@code sql_mode}: upper-case flags in MySQL's order. */
public record SqlMode(ImmutableSet<String> flags) {
    private static final ImmutableSet<String> SUPPORTED_FLAGS = ImmutableSet.of(
            "REAL_AS_FLOAT",
            "PIPES_AS_CONCAT",
            "ANSI_QUOTES",
            "IGNORE_SPACE",
            "ONLY_FULL_GROUP_BY",
            "NO_UNSIGNED_SUBTRACTION",
            "NO_DIR_IN_CREATE",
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
            "NO_ENGINE_SUBSTITUTION");
    private static final ImmutableSet<String> UNSUPPORTED_FLAGS =
            ImmutableSet.of("HIGH_NOT_PRECEDENCE", "PAD_CHAR_TO_FULL_LENGTH", "TIME_TRUNCATE_FRACTIONAL");
    /** Dumps of MariaDB and MySQL 5.7 name this flag. It describes the only behaviour that GRANT has. */
    private static final String NO_AUTO_CREATE_USER = "NO_AUTO_CREATE_USER";

    public static SqlMode parse(String text) {
        Set<String> flags = new HashSet<>();
        for (String flag : Splitter.on(',').trimResults().omitEmptyStrings().split(Ascii.toUpperCase(text))) {
            if (UNSUPPORTED_FLAGS.contains(flag)) {
                throw SqlException.unsupported("sql_mode " + flag);
            }
            if (!SUPPORTED_FLAGS.contains(flag) && !flag.equals(NO_AUTO_CREATE_USER)) {
                throw new SqlException(ErrorCode.WRONG_VALUE_FOR_VAR, "sql_mode", flag);
            }
            flags.add(flag);
            flags.addAll(getImpliedFlags(flag));
        }
        return new SqlMode(Sets.intersection(SUPPORTED_FLAGS, flags).immutableCopy());
    }

    public boolean contains(String flag) {
        return flags.contains(flag);
    }

    public boolean isStrict() {
        return contains("STRICT_TRANS_TABLES") || contains("STRICT_ALL_TABLES");
    }

    /** Returns this mode with the strictness of {@code other}. */
    public SqlMode withStrictnessOf(SqlMode other) {
        return new SqlMode(ImmutableSet.copyOf(
                Sets.filter(SUPPORTED_FLAGS, flag -> (flag.startsWith("STRICT_") ? other : this).contains(flag))));
    }

    @Override
    public String toString() {
        return String.join(",", flags);
    }

    private static List<String> getImpliedFlags(String flag) {
        return switch (flag) {
            case "ANSI" ->
                List.of("REAL_AS_FLOAT", "PIPES_AS_CONCAT", "ANSI_QUOTES", "IGNORE_SPACE", "ONLY_FULL_GROUP_BY");
            case "TRADITIONAL" ->
                List.of(
                        "STRICT_TRANS_TABLES",
                        "STRICT_ALL_TABLES",
                        "NO_ZERO_IN_DATE",
                        "NO_ZERO_DATE",
                        "ERROR_FOR_DIVISION_BY_ZERO",
                        "NO_ENGINE_SUBSTITUTION");
            default -> List.of();
        };
    }
}
