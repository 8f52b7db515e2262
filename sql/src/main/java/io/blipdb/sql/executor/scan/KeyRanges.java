package io.blipdb.sql.executor.scan;

import com.google.common.primitives.Ints;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.type.codec.KeyPart;
import io.blipdb.sql.type.codec.KeyWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the ranges of one index that a scan reads: the union of those of its {@code patterns}.
 *
 * @param unique whether values for all {@code parts}, none of them NULL, form a complete key
 * @param isAlternative whether the patterns come from operands of OR, which is also evaluated on the rows
 * @param filter further restricts the keys within the ranges
 */
public record KeyRanges(
        int keyspaceId,
        List<KeyPart> parts,
        boolean unique,
        List<Pattern> patterns,
        boolean isAlternative,
        @Nullable KeyFilter filter) {
    /** Bounds the cross product of IN and OR lists. Beyond it, the remaining columns are left to the filter. */
    private static final int MAXIMUM_COMBINATION_COUNT = 100_000;

    private static final long CHARGE_UNIT_BYTES = 1 << 20;

    public KeyRanges {
        // A guard that holds makes it unnecessary to evaluate the patterns that follow it.
        patterns = patterns.stream()
                .sorted(Comparator.comparing(pattern -> !pattern.isGuardedPrefix()))
                .toList();
    }

    /** Conditions on the leading parts of the index, one each, and then {@code intervals} on the next part. */
    public record Pattern(List<PointCondition> points, List<IntervalCondition> intervals) {
        public boolean isEmpty() {
            return points.isEmpty() && intervals.isEmpty();
        }

        /** Returns whether this pattern selects either no key or all keys that its {@code points} admit. */
        private boolean isGuardedPrefix() {
            return intervals.size() == 1 && intervals.getFirst().isGuard();
        }

        private boolean startsWith(List<PointCondition> leadingPoints) {
            return points.size() >= leadingPoints.size()
                    && points.subList(0, leadingPoints.size()).equals(leadingPoints);
        }

        /** Like {@link #estimateRangeCount}, after the excluded values have split the ranges. */
        public double estimateSplitRangeCount() {
            return estimateRangeCount()
                    * (1
                            + intervals.stream()
                                    .mapToInt(IntervalCondition::getExcludedValueCount)
                                    .sum());
        }

        public double estimateRangeCount() {
            return points.stream()
                    .mapToDouble(PointCondition::estimateValueCount)
                    .reduce(1, (left, right) -> left * right);
        }
    }

    /** Returns the number of ranges, each excluded value adding one. */
    public double estimateRangeCount() {
        return patterns.stream().mapToDouble(Pattern::estimateSplitRangeCount).sum();
    }

    public KeyRanges withoutFilter() {
        return new KeyRanges(keyspaceId, parts, unique, patterns, isAlternative, null);
    }

    /** Returns whether every selected key satisfies {@code condition} on the part at {@code partIndex}. */
    public boolean enforcesCondition(int partIndex, KeyCondition condition) {
        if (filter != null && partIndex >= filter.leadingParts().size()) {
            return filter.suffixRanges()
                    .enforcesCondition(partIndex - filter.leadingParts().size(), condition);
        }
        Pattern pattern = patterns.getFirst();
        // Conditions are omitted if several lists of values have too many combinations.
        if (patterns.size() > 1
                || pattern.points.stream()
                                .filter(point -> !point.isSingleValue())
                                .count()
                        > 1
                || partIndex < 0
                || partIndex > pattern.points.size()
                || !parts.get(partIndex).hasExactRanges()) {
            return false;
        }
        return partIndex < pattern.points.size()
                ? pattern.points.get(partIndex).equals(condition)
                : pattern.intervals.contains(condition);
    }

    private record Prefix(byte[] key, boolean containsNull) {}

    /** Returns disjoint ranges in key order. */
    List<KeyRange> computeRanges(@Nullable Object[] frame, StatementContext context) {
        return computeRanges(false, frame, context);
    }

    /**
     * With {@code splitsShortRanges}, a range of a few integers in the last part of a unique key becomes single keys,
     * whose locks cost every node less than that of a range.
     */
    List<KeyRange> computeRanges(boolean splitsShortRanges, @Nullable Object[] frame, StatementContext context) {
        List<KeyRange> ranges = new ArrayList<>(1);
        List<PointCondition> coveredPoints = null;
        for (int index = 0; index < patterns.size(); index++) {
            Pattern pattern = patterns.get(index);
            if (coveredPoints != null && pattern.startsWith(coveredPoints)) {
                // It adds no key, and converting its operands could give warnings that no row causes.
                continue;
            }
            int previousCount = ranges.size();
            // The leading equalities, which are usually all conditions, extend one key in place.
            KeyWriter commonPrefix = new KeyWriter().writeInt(keyspaceId);
            try {
                addRanges(pattern, commonPrefix, splitsShortRanges, frame, context, ranges);
                if (pattern.isGuardedPrefix() && ranges.size() > previousCount) {
                    coveredPoints = pattern.points;
                }
            } catch (SqlException error) {
                if (!isAlternative || error.isTransient()) {
                    throw error;
                }
                // Another operand of the OR, or a guard, may keep the rows from evaluating the invalid value.
                ranges.add(KeyRange.ofPrefix(commonPrefix.toByteArray(), false));
            }
        }
        return ranges.size() > 1 ? KeyRange.mergeRanges(ranges) : ranges;
    }

    private void addRanges(
            Pattern pattern,
            KeyWriter commonPrefix,
            boolean splitsShortRanges,
            @Nullable Object[] frame,
            StatementContext context,
            List<KeyRange> ranges) {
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
        long heldBytes = 0;
        for (Prefix prefix : prefixes) {
            KeyRange range = KeyRange.ofPrefix(prefix.key, unique && partCount == parts.size() && !prefix.containsNull);
            if (intervals.isEmpty()) {
                ranges.add(range);
            } else {
                int previousCount = ranges.size();
                addIntervals(range, intervals, parts.get(partCount), frame, context, ranges);
                for (int index = previousCount; index < ranges.size(); index++) {
                    heldBytes = chargeKey(
                            pattern,
                            heldBytes,
                            ranges.get(index).from().length + ranges.get(index).to().length,
                            context);
                }
                if (splitsShortRanges
                        && unique
                        && partCount == parts.size() - 1
                        && !prefix.containsNull
                        && ranges.size() == previousCount + 1) {
                    ranges.removeLast().splitIntoKeys(prefix.key, parts.getLast(), ranges);
                }
            }
        }
    }

    /** One long search value can recur in every range. Returns the size of the keys of {@code producer} with the new one. */
    private static long chargeKey(Object producer, long heldBytes, int keyBytes, StatementContext context) {
        long sizeBytes = heldBytes + keyBytes;
        if (sizeBytes / CHARGE_UNIT_BYTES > heldBytes / CHARGE_UNIT_BYTES) {
            context.reserveValueMemory(producer, sizeBytes);
        }
        return sizeBytes;
    }

    private static void addIntervals(
            KeyRange prefixRange,
            List<IntervalCondition> intervals,
            KeyPart part,
            @Nullable Object[] frame,
            StatementContext context,
            List<KeyRange> ranges) {
        KeyRange range = prefixRange;
        List<KeyRange> excluded = new ArrayList<>();
        for (int index = 0; index < intervals.size() && range != null; index++) {
            range = range.intersectWith(intervals.get(index).computeRange(prefixRange.from(), part, frame, context));
            intervals.get(index).addExcludedRanges(prefixRange.from(), part, frame, context, excluded);
        }
        if (range != null) {
            range.subtractRanges(excluded.size() > 1 ? KeyRange.mergeRanges(excluded) : excluded, ranges);
        }
    }

    private static Prefix[] extendPrefixes(
            Prefix[] prefixes, KeyPart part, List<@Nullable Object> values, StatementContext context) {
        Prefix[] extended = new Prefix[prefixes.length * values.size()];
        int count = 0;
        long heldBytes = 0;
        for (Prefix prefix : prefixes) {
            for (Object value : values) {
                if (count > 0) {
                    context.countWork(RowWork.BUFFERED);
                }
                byte[] key =
                        KeyRange.continueKey(prefix.key).writeValue(part, value).toByteArray();
                heldBytes = chargeKey(part, heldBytes, key.length, context);
                extended[count++] = new Prefix(key, prefix.containsNull || value == null);
            }
        }
        return extended;
    }
}
