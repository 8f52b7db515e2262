package io.blipdb.server.migration;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What behaves differently here although its definition loads without a warning. */
final class MariaDbDifferences {
    /** Each pattern matches the output of MariaDB's SHOW CREATE, without its quoted names and literals. */
    private static final ImmutableMap<Pattern, String> MESSAGES_BY_PATTERN = ImmutableMap.of(
            Pattern.compile(" COMPRESSED\\*/"),
            "COMPRESSED is ignored; for the way back, set slave_type_conversions = ALL_NON_LOSSY on MariaDB",
            Pattern.compile(
                    "(?m)^(?! *(CONSTRAINT|longtext CHARACTER SET utf8mb4 COLLATE utf8mb4_bin) ).* CHECK \\(json_valid\\("),
            "JSON_OBJECT, JSON_SET and similar functions nest a column with a json_valid check as a string, unless it is"
                    + " LONGTEXT in utf8mb4_bin; use CAST(column AS JSON)",
            Pattern.compile("(GENERATED ALWAYS AS|DEFAULT|CHECK) .*\\bjson_(object|array\\w*|set|insert|replace)\\("),
            "in a generated column, default or check, JSON_OBJECT, JSON_SET and similar functions nest a JSON column as a string");

    private static final Pattern VIEW_DEFINITION = Pattern.compile("CREATE ALGORITHM=");

    /** Excludes the name of a common table expression, which precedes the list of its columns. */
    private static final Pattern OPERATION_NAME = Pattern.compile("\\b(\\w+(?=\\()(?!\\(,*\\) as \\()|regexp\\b)");

    /** The functions without a known difference, and the keywords that MariaDB prints directly before a parenthesis. */
    private static final ImmutableSet<String> COMMON_OPERATIONS = ImmutableSet.copyOf("""
            count sum avg min max row_number rank dense_rank if ifnull coalesce nullif abs
            concat concat_ws left right substr trim ltrim rtrim replace lcase ucase octet_length char_length
            year month dayofmonth curdate current_timestamp exists on""".split("\\s"));

    private MariaDbDifferences() {}

    static List<String> listDifferences(String definition) {
        String unquotedText = Queries.QUOTED_TOKEN.matcher(definition).replaceAll("");
        Stream<String> messages = MESSAGES_BY_PATTERN.entrySet().stream()
                .filter(entry -> entry.getKey().matcher(unquotedText).find())
                .map(Map.Entry::getValue);
        return Stream.concat(messages, Stream.ofNullable(findViewDifference(unquotedText)))
                .toList();
    }

    private static @Nullable String findViewDifference(String unquotedText) {
        if (!VIEW_DEFINITION.matcher(unquotedText).lookingAt()) {
            return null;
        }
        String names = OPERATION_NAME
                .matcher(unquotedText)
                .results()
                .map(match -> Ascii.toLowerCase(match.group()))
                .filter(name -> !COMMON_OPERATIONS.contains(name))
                .distinct()
                .collect(joining(", "));
        return names.isEmpty()
                ? null
                : "it uses " + names + ", which can return other values than in MariaDB; compare its results";
    }
}
