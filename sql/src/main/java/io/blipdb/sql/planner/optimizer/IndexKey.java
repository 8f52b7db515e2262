package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.executor.scan.IntervalCondition;
import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.KeyFilter;
import io.blipdb.sql.executor.scan.KeyRanges;
import io.blipdb.sql.executor.scan.PointCondition;
import io.blipdb.sql.type.codec.KeyPart;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The parts of the keys of one index, and the frame slots of their columns. */
record IndexKey(Index index, List<KeyPart> parts, List<Integer> slots) {
    /** Bounds the ranges that NOT IN yields after lists of values on the preceding parts. */
    private static final int MAXIMUM_SPLIT_COUNT = 100_000;

    static IndexKey of(StoredRelation relation, IndexLayout layout) {
        IndexKey key = new IndexKey(layout.getIndex(), new ArrayList<>(), new ArrayList<>());
        key.addParts(layout, relation.getFrameOffset());
        if (!layout.getIndex().unique()) {
            // The key of a non-unique entry ends with the primary key, which extends its ranges and its order.
            key.addParts(relation.getTable().getLayout().getPrimaryLayout(), relation.getFrameOffset());
        }
        return key;
    }

    private void addParts(IndexLayout source, int frameOffset) {
        parts.addAll(source.getKeyParts());
        source.getIndex().parts().forEach(part -> slots.add(frameOffset + part.columnPosition()));
    }

    /** Returns the index of the first part that holds the whole column in {@code slot}, or -1. */
    int findWholeColumn(int slot) {
        return IntStream.range(0, parts.size())
                .filter(partIndex ->
                        slots.get(partIndex) == slot && parts.get(partIndex).prefixLength() == 0)
                .findFirst()
                .orElse(-1);
    }

    /** Returns the ranges that {@code restriction} selects, with a filter if it also restricts a later part. */
    KeyRanges createRanges(Restriction restriction, boolean isAlternative) {
        List<KeyRanges.Pattern> patterns = createPatterns(restriction, 0);
        int pointCount = patterns.stream()
                .mapToInt(pattern -> pattern.points().size())
                .max()
                .orElseThrow();
        return new KeyRanges(
                index.keyspaceId(),
                parts,
                index.unique(),
                patterns,
                isAlternative,
                createFilter(restriction, isAlternative, pointCount + 1));
    }

    private @Nullable KeyFilter createFilter(Restriction restriction, boolean isAlternative, int firstPartIndex) {
        for (int partIndex = firstPartIndex; partIndex < parts.size(); partIndex++) {
            List<KeyRanges.Pattern> patterns =
                    createPatterns(restriction.removePredicates(ColumnPredicate::hasSubquery), partIndex);
            if (slots.indexOf(slots.get(partIndex)) == partIndex
                    && patterns.stream().noneMatch(KeyRanges.Pattern::isEmpty)) {
                return new KeyFilter(
                        parts.subList(0, partIndex),
                        new KeyRanges(
                                index.keyspaceId(),
                                parts.subList(partIndex, parts.size()),
                                false,
                                patterns,
                                isAlternative,
                                null));
            }
        }
        return null;
    }

    private List<KeyRanges.Pattern> createPatterns(Restriction restriction, int firstPartIndex) {
        return restriction.alternatives().stream()
                .map(predicates -> createPattern(predicates, firstPartIndex))
                .toList();
    }

    private KeyRanges.Pattern createPattern(List<ColumnPredicate> predicates, int firstPartIndex) {
        List<PointCondition> points = new ArrayList<>();
        for (int slot : slots.subList(firstPartIndex, slots.size())) {
            List<PointCondition> candidates = new ArrayList<>();
            List<IntervalCondition> intervals = new ArrayList<>();
            for (ColumnPredicate predicate : predicates) {
                if (predicate.slot() == slot && !multipliesExcessively(points, predicate.condition())) {
                    switch (predicate.condition()) {
                        case PointCondition point -> candidates.add(point);
                        case IntervalCondition interval -> intervals.add(interval);
                    }
                }
            }
            if (candidates.isEmpty()) {
                return new KeyRanges.Pattern(points, intervals);
            }
            points.add(Collections.min(candidates, Comparator.comparingDouble(PointCondition::estimateValueCount)));
        }
        return new KeyRanges.Pattern(points, List.of());
    }

    /** Returns whether {@code next} could split the ranges of {@code points} into too many. */
    private static boolean multipliesExcessively(List<PointCondition> points, KeyCondition next) {
        boolean followsSubquery = points.stream().anyMatch(PointCondition.InSubquery.class::isInstance);
        if (next instanceof IntervalCondition interval && interval.getExcludedValueCount() > 1) {
            return followsSubquery
                    || new KeyRanges.Pattern(points, List.of()).estimateRangeCount() * interval.getExcludedValueCount()
                            > MAXIMUM_SPLIT_COUNT;
        }
        return followsSubquery && next instanceof PointCondition.InSubquery;
    }
}
