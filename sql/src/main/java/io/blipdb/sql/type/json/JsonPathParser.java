package io.blipdb.sql.type.json;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.JsonValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the text of a JSON path. */
public final class JsonPathParser {
    private static final String INDEX = "\\d{1,9}|last(?:\\s*-\\s*\\d{1,9})?";
    private static final String IDENTIFIER = "[\\p{L}_$][\\p{L}\\p{N}\\p{M}_$]*+";
    private static final Pattern UNQUOTED_KEY = Pattern.compile(IDENTIFIER);
    private static final Pattern STEP =
            Pattern.compile("\\s*(?:\\.\\s*(?<key>\\*|" + IDENTIFIER + "|\"(?:[^\"\\\\]|\\\\.)*+\")"
                    + "|\\[\\s*(?:(?<all>\\*)|(?<first>" + INDEX + ")(?:\\s+to\\s+(?<last>" + INDEX + "))?)\\s*]"
                    + "|\\*\\*(?=\\s*[.\\[]))");

    private JsonPathParser() {}

    /** Parses {@code text}, or throws error 3143. */
    public static JsonPath parsePath(String text) {
        String path = text.strip();
        if (!path.startsWith("$")) {
            throw createSyntaxError(1);
        }
        List<JsonPath.Step> steps = new ArrayList<>();
        Matcher matcher = STEP.matcher(path);
        for (int position = 1; position < path.length(); position = matcher.end()) {
            if (!matcher.region(position, path.length()).lookingAt() || steps.size() > JsonValue.MAX_DEPTH) {
                throw createSyntaxError(position);
            }
            steps.add(createStep(matcher));
        }
        if (Collections.frequency(steps, new JsonPath.Descendants()) > 1) {
            throw SqlException.unsupported("a JSON path with more than one **");
        }
        return new JsonPath(steps);
    }

    /** Returns {@code key} as a path writes it: in quotes unless it is an identifier. */
    public static String formatKey(String key) {
        return UNQUOTED_KEY.matcher(key).matches() ? key : JsonWriter.formatDocument(new JsonValue.Text(key));
    }

    private static JsonPath.Step createStep(Matcher matcher) {
        String key = matcher.group("key");
        if (key != null) {
            return new JsonPath.Member(
                    switch (key.charAt(0)) {
                        case '*' -> null;
                        case '"' ->
                            JsonWriter.formatUnquoted(
                                    JsonReader.parseDocument(key, (_, _) -> createSyntaxError(matcher.end())));
                        default -> key;
                    });
        }
        String first = matcher.group("first");
        String last = matcher.group("last");
        if (first != null) {
            return last == null ? parseIndex(first) : new JsonPath.Range(parseIndex(first), parseIndex(last), false);
        }
        return matcher.group("all") == null
                ? new JsonPath.Descendants()
                : new JsonPath.Range(new JsonPath.Element(0), new JsonPath.Element(-1), true);
    }

    private static JsonPath.Element parseIndex(String text) {
        int number = Integer.parseInt("0" + CharMatcher.inRange('0', '9').retainFrom(text));
        return new JsonPath.Element(text.startsWith("last") ? -1 - number : number);
    }

    private static SqlException createSyntaxError(int position) {
        return new SqlException(ErrorCode.INVALID_JSON_PATH, position, "");
    }
}
