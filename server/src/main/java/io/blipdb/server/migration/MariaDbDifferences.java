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
            Pattern.compile("CHECK \\(json_valid\\("),
            "a JSON column loads as LONGTEXT, which JSON_OBJECT, JSON_SET and similar functions nest as a string;"
                    + " use CAST(column AS JSON), or change its type after the switch",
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
