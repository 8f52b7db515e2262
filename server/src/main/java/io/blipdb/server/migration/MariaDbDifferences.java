package io.blipdb.server.migration;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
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
            "JSON_OBJECT, JSON_SET and similar functions refuse to nest a column with a json_valid check, unless it is"
                    + " LONGTEXT in utf8mb4_bin; use JSON_EXTRACT(column, '$')");

    private static final Pattern VIEW_HEADER = Pattern.compile("(?s)CREATE ALGORITHM=.*? VIEW [. ]*(\\(,*\\) *)?AS ");
    private static final Pattern WORD_OR_OPERATOR = Pattern.compile("\\w+|[^\\w\\s.,()]+");

    /** The tokens that neither compute, convert nor compare a value. */
    private static final Pattern PROJECTION_TOKEN = Pattern.compile("select|from|with|as|join|limit|null|\\d+");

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
        Matcher header = VIEW_HEADER.matcher(unquotedText);
        if (!header.lookingAt()) {
            return null;
        }
        String operations = WORD_OR_OPERATOR
                .matcher(unquotedText.substring(header.end()))
                .results()
                .map(match -> Ascii.toLowerCase(match.group()))
                .filter(PROJECTION_TOKEN.asMatchPredicate().negate())
                .distinct()
                .collect(joining(" "));
        return operations.isEmpty()
                ? null
                : "it computes or compares values (" + operations
                        + "), which can give other results than in MariaDB; compare its results";
    }
}
