package io.blipdb.sql.function.string;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.SqlType;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** GTID_SUBSET and GTID_SUBTRACT, with which consumers of the binary log check their positions. Tags are refused. */
public final class GtidFunctions {
    /** Bounds the heap of the parsed sets. */
    private static final int MAX_TEXT_LENGTH = 1 << 16;

    private static final Pattern UUID_PATTERN = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern INTERVAL_PATTERN = Pattern.compile("([1-9]\\d{0,17})(?:-([1-9]\\d{0,17}))?");

    private GtidFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "gtid_subtract",
                2,
                call -> call.deriveText(2L * MAX_TEXT_LENGTH)
                        .apply(call.asText(0), call.asText(1), (left, right, _) -> subtractSets(left, right)));
        registry.define(
                "gtid_subset",
                2,
                call -> Derivation.of(SqlType.PREDICATE)
                        .apply(
                                call.asText(0),
                                call.asText(1),
                                (left, right, _) -> subtractSets(left, right).isEmpty() ? 1L : 0L));
    }

    private static String subtractSets(String minuend, String subtrahend) {
        Map<String, RangeSet<Long>> removedByUuid = parseSet(subtrahend);
        var text = new StringJoiner(",\n");
        parseSet(minuend).forEach((uuid, numbers) -> {
            numbers.removeAll(removedByUuid.getOrDefault(uuid, TreeRangeSet.create()));
            var intervals = new StringBuilder(uuid);
            for (Range<Long> range : numbers.asRanges()) {
                long last = range.upperEndpoint() - 1;
                intervals
                        .append(':')
                        .append(range.lowerEndpoint())
                        .append(last == range.lowerEndpoint() ? "" : "-" + last);
            }
            if (!numbers.isEmpty()) {
                text.add(intervals);
            }
        });
        return text.toString();
    }

    private static Map<String, RangeSet<Long>> parseSet(String text) {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw SqlException.unsupported("GTID sets of more than " + MAX_TEXT_LENGTH + " characters");
        }
        Map<String, RangeSet<Long>> numbersByUuid = new TreeMap<>();
        for (String element : Splitter.on(',')
                .omitEmptyStrings()
                .split(CharMatcher.whitespace().removeFrom(text))) {
            RangeSet<Long> numbers = null;
            for (String part : Splitter.on(':').split(element)) {
                Matcher matcher = (numbers == null ? UUID_PATTERN : INTERVAL_PATTERN).matcher(part);
                if (!matcher.matches()) {
                    throw new SqlException(ErrorCode.MALFORMED_GTID_SET_SPECIFICATION, text);
                }
                if (numbers == null) {
                    numbers = numbersByUuid.computeIfAbsent(Ascii.toLowerCase(part), _ -> TreeRangeSet.create());
                } else {
                    long first = Long.parseLong(matcher.group(1));
                    long last = matcher.group(2) == null ? first : Long.parseLong(matcher.group(2));
                    numbers.add(Range.closedOpen(first, Math.max(first, last + 1)));
                }
            }
        }
        return numbersByUuid;
    }
}
