package io.blipdb.sql.function.string;

import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.CaseMapping;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.util.function.BinaryOperator;

/** Functions that return a part of a string or a transformation that is no longer than it. */
public final class StringSlicing {
    private StringSlicing() {}

    public static void registerAll(FunctionRegistry registry) {
        defineMapping(registry, "upper, ucase", CaseMapping::toUpperCase);
        defineMapping(registry, "lower, lcase", CaseMapping::toLowerCase);
        registry.define(
                "reverse",
                1,
                call -> derivePart(call)
                        .apply(
                                asSubject(call, 0),
                                (text, _) -> new StringBuilder(text).reverse().toString()));
        registry.define(
                "left",
                2,
                call -> deriveSlice(call, 1)
                        .apply(
                                asSubject(call, 0),
                                call.asLong(1),
                                (text, length, _) -> sliceCharacters(text, 0, length)));
        registry.define(
                "right",
                2,
                call -> deriveSlice(call, 1)
                        .apply(
                                asSubject(call, 0),
                                call.asLong(1),
                                (text, length, _) -> sliceCharacters(
                                        text, Math.max(0, Values.countCharacters(text) - length), length)));
        registry.define("substring, substr, mid", 2, 3, call -> bindSubstring(call.withDefault(2, Long.MAX_VALUE)));
        registry.define(
                "substring_index",
                3,
                call -> derivePart(call)
                        .apply(
                                asSubject(call, 0),
                                asSubject(call, 1),
                                call.asLong(2),
                                (text, delimiter, count, context) -> count < 0
                                                && call.getType(0)
                                                        .collation()
                                                        .getCharacterSet()
                                                        .isUnicode()
                                                && delimiter.length() > 1
                                        ? keepLastParts(text, delimiter, count, context)
                                        : cutAtDelimiter(text, delimiter, count, context)));
        defineTrim(registry, "ltrim", StringSlicing::trimLeading);
        defineTrim(registry, "rtrim", StringSlicing::trimTrailing);
        defineTrim(registry, "trim", (text, affix) -> trimTrailing(trimLeading(text, affix), affix));
    }

    /** Returns up to {@code length} characters from the 0-based {@code start}; nothing if either is negative. */
    static String sliceCharacters(String text, long start, long length) {
        int characterCount = Values.countCharacters(text);
        if (start < 0 || start >= characterCount || length <= 0) {
            return "";
        }
        int from = (int) start;
        int to = from + (int) Math.min(length, characterCount - start);
        return characterCount == text.length()
                ? text.substring(from, to)
                : text.substring(text.offsetByCodePoints(0, from), text.offsetByCodePoints(0, to));
    }

    @FunctionalInterface
    private interface CharacterMapper {
        int mapCharacter(int codePoint, Collation collation);
    }

    /** Case conversion maps one character to one, and leaves binary strings unchanged. */
    private static void defineMapping(FunctionRegistry registry, String names, CharacterMapper mapper) {
        registry.define(names, 1, call -> {
            Collation collation = call.resolveCollation(0);
            return derivePart(call).apply(asSubject(call, 0), (text, _) -> {
                StringBuilder mapped = new StringBuilder(text.length());
                while (mapped.length() < text.length()) {
                    mapped.appendCodePoint(mapper.mapCharacter(text.codePointAt(mapped.length()), collation));
                }
                return mapped.toString();
            });
        });
    }

    private static void defineTrim(FunctionRegistry registry, String name, BinaryOperator<String> trimmer) {
        registry.define(
                name,
                1,
                2,
                call -> derivePart(call)
                        .apply(
                                asSubject(call, 0),
                                asSubject(call.withDefault(1, " "), 1),
                                (text, affix, _) -> affix.isEmpty() ? text : trimmer.apply(text, affix)));
    }

    private static Expression bindSubstring(Call call) {
        return deriveSlice(call, 2)
                .apply(
                        asSubject(call, 0),
                        call.asLong(1),
                        call.asLong(2),
                        (text, position, length, _) -> sliceCharacters(
                                text, position < 0 ? Values.countCharacters(text) + position : position - 1, length));
    }

    private static String cutAtDelimiter(String text, String delimiter, long count, EvaluationContext context) {
        if (delimiter.isEmpty() || count == 0) {
            return "";
        }
        var search = new SubstringSearch(delimiter, context);
        int index = count > 0 ? -delimiter.length() : text.length();
        for (long remaining = count; remaining != 0; remaining -= Long.signum(count)) {
            index = count > 0
                    ? search.findNext(text, index + delimiter.length())
                    : search.findPrevious(text, index - delimiter.length());
            if (index < 0) {
                return text;
            }
        }
        return count > 0 ? text.substring(0, index) : text.substring(index + delimiter.length());
    }

    /** In a multi-byte character set MySQL finds delimiters from the left, which matters if they overlap. */
    private static String keepLastParts(String text, String delimiter, long negativeCount, EvaluationContext context) {
        long skippedCount = new SubstringSearch(delimiter, context).countOccurrences(text) + 1 + negativeCount;
        return skippedCount <= 0
                ? text
                : text.substring(
                        cutAtDelimiter(text, delimiter, skippedCount, context).length() + delimiter.length());
    }

    private static String trimLeading(String text, String affix) {
        int start = 0;
        while (text.startsWith(affix, start)) {
            start += affix.length();
        }
        return text.substring(start);
    }

    private static String trimTrailing(String text, String affix) {
        int end = text.length();
        while (text.startsWith(affix, end - affix.length())) {
            end -= affix.length();
        }
        return text.substring(0, end);
    }

    /** Converts an argument to the character set of the first. */
    private static Operand<String> asSubject(Call call, int index) {
        return call.asString(index, call.resolveCollation(0));
    }

    private static Derivation derivePart(Call call) {
        return Derivation.of(SqlType.ofString(call.getDisplayLength(0), call.resolveCollation(0)));
    }

    private static Derivation deriveSlice(Call call, int lengthIndex) {
        return Derivation.of(SqlType.ofString(
                Math.clamp(call.getConstantOr(lengthIndex, Long.MAX_VALUE), 0, call.getDisplayLength(0)),
                call.resolveCollation(0)));
    }
}
