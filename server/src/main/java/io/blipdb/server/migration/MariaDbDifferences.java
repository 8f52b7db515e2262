package io.blipdb.server.migration;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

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
            "in a generated column, default or check, JSON_OBJECT, JSON_SET and similar functions nest a JSON column as a string",
            Pattern.compile("(?s) VIEW .*\\b(json_\\w+\\(|regexp)"),
            "its JSON or regular expression functions can return other values than in MariaDB; compare its results");

    private MariaDbDifferences() {}

    static List<String> listDifferences(String definition) {
        String unquotedText = Queries.QUOTED_TOKEN.matcher(definition).replaceAll("");
        return MESSAGES_BY_PATTERN.entrySet().stream()
                .filter(entry -> entry.getKey().matcher(unquotedText).find())
                .map(Map.Entry::getValue)
                .toList();
    }
}
