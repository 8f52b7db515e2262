package io.blipdb.sql.executor.scan;

import com.google.common.collect.Lists;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among equivalent sources by counting index entries. A cached plan cannot know the counts, because they depend
 * on the parameters. Counting always continues with the alternative that is cheapest so far, and the first that has no
 * further entry is chosen. So the effort depends on the cost of the best alternative, however wide the other ranges
 * are.
 */
public record RangeSizeChoice(List<Alternative> alternatives) implements RowSource {
    /** A source that costs {@code fixedCost}, and {@code costPerEntry} for each entry in {@code ranges}. */
    public record Alternative(RowSource source, double fixedCost, double costPerEntry, List<KeyRanges> ranges) {
        public Alternative addFixedCost(double addedCost) {
            return new Alternative(source, fixedCost + addedCost, costPerEntry, ranges);
        }

        /** Counts just enough entries to tell whether the source costs less than {@code maximumCost}. */
        public boolean isCheaperThan(double maximumCost, @Nullable Object[] frame, StatementContext context) {
            Counter counter = new Counter(this);
            try {
                while (counter.cost < maximumCost) {
                    if (!counter.countMoreEntries(frame, context)) {
                        return true;
                    }
                }
                return false;
            } finally {
                counter.closeCursor();
            }
        }
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return chooseSource(frame, context).produceRows(frame, context, consumer);
    }

    @Override
    public boolean produceRowsFrom(
            long offset, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return chooseSource(frame, context).produceRowsFrom(offset, frame, context, consumer);
    }

    @Override
    public long countRows(@Nullable Object[] frame, StatementContext context) {
        return chooseSource(frame, context).countRows(frame, context);
    }

    private RowSource chooseSource(@Nullable Object[] frame, StatementContext context) {
        for (Alternative alternative : alternatives) {
            if (context.isForced(Fallback.RANGE_ALTERNATIVE)) {
                return alternative.source;
            }
        }
        List<Counter> counters = new ArrayList<>(Lists.transform(alternatives, Counter::new));
        try {
            while (true) {
                Counter cheapest = Collections.min(counters, Counter.COST_ORDER);
                if (!cheapest.countMoreEntries(frame, context)) {
                    return cheapest.alternative.source;
                }
            }
        } finally {
            counters.forEach(Counter::closeCursor);
        }
    }

    private static final class Counter {
        static final Comparator<Counter> COST_ORDER = Comparator.comparingDouble(counter -> counter.cost);

        private final Alternative alternative;
        private @Nullable IndexCursor cursor;
        private int openedCursorCount;
        private double cost;

        Counter(Alternative alternative) {
            this.alternative = alternative;
            this.cost = alternative.fixedCost;
        }

        /** Returns false if all entries were counted before. */
        boolean countMoreEntries(@Nullable Object[] frame, StatementContext context) {
            while (cursor != null || openedCursorCount < alternative.ranges.size()) {
                if (cursor == null) {
                    cursor = IndexCursor.open(
                            alternative.ranges.get(openedCursorCount++),
                            false,
                            (range, _) -> openUncertified(range, context),
                            frame,
                            context);
                }
                int entryCount = cursor.skipEntries(EntrySkipper.STEP_ENTRY_COUNT);
                if (entryCount > 0) {
                    cost += entryCount * alternative.costPerEntry;
                    return true;
                }
                closeCursor();
            }
            return false;
        }

        void closeCursor() {
            if (cursor != null) {
                cursor.close();
                cursor = null;
            }
        }

        /** The count does not affect the result, and a scan with this policy is not certified. */
        private static Cursor openUncertified(KeyRange range, StatementContext context) {
            return context.getTransaction()
                    .scan(
                            range.from(),
                            range.to(),
                            false,
                            ColumnMask.EXISTENCE,
                            LockMode.PLAIN,
                            LockWaitPolicy.SKIP_LOCKED);
        }
    }
}
