package io.blipdb.sql.executor.scan;

import com.google.common.primitives.Ints;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.type.codec.KeyPart;
import io.blipdb.sql.type.codec.KeyWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the ranges of one index that a scan reads: the union of those of its {@code patterns}.
 *
 * @param unique whether values for all {@code parts}, none of them NULL, form a complete key
 */
public record KeyRanges(int keyspaceId, List<KeyPart> parts, boolean unique, List<Pattern> patterns) {
    /** Bounds the cross product of IN and OR lists. Beyond it, the remaining columns are left to the filter. */
    private static final int MAXIMUM_COMBINATION_COUNT = 100_000;

    /** Conditions on the leading parts of the index, one each, and then {@code intervals} on the next part. */
    public record Pattern(List<PointCondition> points, List<IntervalCondition> intervals) {}

    private record Prefix(byte[] key, boolean containsNull) {}

    /** Returns disjoint ranges in key order. */
    List<KeyRange> computeRanges(@Nullable Object[] frame, StatementContext context) {
        List<KeyRange> ranges = new ArrayList<>(1);
        for (int index = 0; index < patterns.size(); index++) {
            addRanges(patterns.get(index), frame, context, ranges);
        }
        return ranges.size() > 1 ? KeyRange.mergeRanges(ranges) : ranges;
    }

    private void addRanges(Pattern pattern, @Nullable Object[] frame, StatementContext context, List<KeyRange> ranges) {
        // The leading equalities, which are usually all conditions, extend one key in place.
        KeyWriter commonPrefix = new KeyWriter().writeInt(keyspaceId);
        int partCount = 0;
        while (partCount < pattern.points.size()
                && pattern.points.get(partCount) instanceof PointCondition.AnyOf equality
                && equality.isSingleValue()) {
            IndexProbe.Bound bound = equality.probes().getFirst().evaluate(frame, context);
            if (bound == null || bound.operandOrder() != 0) {
                return;
            }
            commonPrefix.writeValue(parts.get(partCount++), bound.value());
        }
        Prefix[] prefixes = {new Prefix(commonPrefix.toByteArray(), false)};
        while (partCount < pattern.points.size()) {
            List<@Nullable Object> values = pattern.points.get(partCount).computeValues(frame, context);
            if ((double) patterns.size() * prefixes.length * values.size()
                    > Ints.max(MAXIMUM_COMBINATION_COUNT, patterns.size(), prefixes.length, values.size())) {
                break;
            }
            prefixes = extendPrefixes(prefixes, parts.get(partCount++), values, context);
        }
        List<IntervalCondition> intervals = partCount == pattern.points.size() ? pattern.intervals : List.of();
        for (Prefix prefix : prefixes) {
            KeyRange range = KeyRange.ofPrefix(prefix.key, unique && partCount == parts.size() && !prefix.containsNull);
            for (int index = 0; index < intervals.size() && range != null; index++) {
                range = range.intersectWith(
                        intervals.get(index).computeRange(prefix.key, parts.get(partCount), frame, context));
            }
            if (range != null) {
                ranges.add(range);
            }
        }
    }

    private static Prefix[] extendPrefixes(
            Prefix[] prefixes, KeyPart part, List<@Nullable Object> values, StatementContext context) {
        Prefix[] extended = new Prefix[prefixes.length * values.size()];
        int count = 0;
        for (Prefix prefix : prefixes) {
            for (Object value : values) {
                if (count > 0) {
                    context.countWork(RowWork.BUFFERED);
                }
                byte[] key =
                        KeyRange.continueKey(prefix.key).writeValue(part, value).toByteArray();
                extended[count++] = new Prefix(key, prefix.containsNull || value == null);
            }
        }
        return extended;
    }
}
