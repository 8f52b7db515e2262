package io.blipdb.sql.executor.scan;

import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Restricts a column to a list of values, so that the next column of the index can be restricted too. */
public sealed interface PointCondition extends KeyCondition {
    /** Returns the admitted stored values, in any order and possibly with duplicates. */
    List<@Nullable Object> computeValues(@Nullable Object[] frame, StatementContext context);

    default double estimateValueCount() {
        return 1;
    }

    default boolean isSingleValue() {
        return true;
    }

    @Override
    default boolean rejectsNull() {
        return !(this instanceof NullSafe);
    }

    /** {@code =} or IN with a list. */
    record AnyOf(List<IndexProbe> probes) implements PointCondition {
        @Override
        public List<@Nullable Object> computeValues(@Nullable Object[] frame, StatementContext context) {
            List<@Nullable Object> values = new ArrayList<>(probes.size());
            for (IndexProbe probe : probes) {
                addExactValue(probe.evaluate(frame, context), values);
            }
            return values;
        }

        @Override
        public double estimateValueCount() {
            return probes.size();
        }

        @Override
        public boolean isSingleValue() {
            return probes.size() == 1 && probes.getFirst().getMaxValueCount() == 1;
        }
    }

    /**
     * {@code <=>}, or IS NULL if {@code probe} is null. Like other conditions, it equals no other occurrence of the
     * same test.
     */
    final class NullSafe implements PointCondition {
        private final @Nullable IndexProbe probe;

        public NullSafe(@Nullable IndexProbe probe) {
            this.probe = probe;
        }

        public boolean admitsOnlyNull() {
            return probe == null;
        }

        @Override
        public boolean isSingleValue() {
            return probe == null || probe.getMaxValueCount() == 1;
        }

        @Override
        public List<@Nullable Object> computeValues(@Nullable Object[] frame, StatementContext context) {
            IndexProbe.Bound bound = probe == null ? null : probe.evaluate(frame, context);
            if (bound != null && bound.repeatedTime() != null) {
                return Collections.<@Nullable Object>unmodifiableList(bound.listEqualValues());
            }
            return Collections.<@Nullable Object>singletonList(bound == null ? null : bound.value());
        }
    }

    /**
     * IN with an uncorrelated subquery; {@code probe} reads the subquery's column. It is not a record, because hashing
     * nested subqueries would take exponential time.
     */
    final class InSubquery implements PointCondition {
        private final RowSource source;
        private final IndexProbe probe;
        private final double rowCount;

        public InSubquery(RowSource source, IndexProbe probe, double rowCount) {
            this.source = source;
            this.probe = probe;
            this.rowCount = rowCount;
        }

        @Override
        public List<@Nullable Object> computeValues(@Nullable Object[] frame, StatementContext context) {
            List<@Nullable Object> values = new ArrayList<>();
            source.produceRows(frame, context, () -> {
                addExactValue(probe.evaluate(frame, context), values);
                return true;
            });
            return values;
        }

        @Override
        public double estimateValueCount() {
            return rowCount;
        }

        @Override
        public boolean isSingleValue() {
            return false;
        }
    }

    private static void addExactValue(IndexProbe.@Nullable Bound bound, List<@Nullable Object> values) {
        if (bound != null) {
            values.addAll(bound.listEqualValues());
        }
    }
}
