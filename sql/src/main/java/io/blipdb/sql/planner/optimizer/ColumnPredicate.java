package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.scan.IntervalCondition;
import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.PointCondition;

/**
 * A condition that an index on the column in {@code slot} can evaluate.
 *
 * @param dependencies the {@link Dependencies} of the values that the column is compared with
 * @param isPushedDown whether only an enclosing query enforces the condition, so that this block can see rows that fail
 *     it
 */
public record ColumnPredicate(int slot, KeyCondition condition, long dependencies, boolean isPushedDown) {
    public ColumnPredicate(int slot, KeyCondition condition, long dependencies) {
        this(slot, condition, dependencies, false);
    }

    /** Returns this predicate as the query of a derived table sees it. */
    ColumnPredicate pushDown() {
        return new ColumnPredicate(
                slot, condition, dependencies == Dependencies.NONE ? Dependencies.NONE : Dependencies.OUTER, true);
    }

    boolean rejectsNull() {
        return condition.rejectsNull();
    }

    boolean admitsOnlyNull() {
        return condition instanceof PointCondition.NullSafe test && test.admitsOnlyNull();
    }

    /** Returns whether computing the predicate's ranges can cost more than reading the rows that they exclude. */
    boolean isCostly() {
        return hasSubquery()
                || (condition instanceof IntervalCondition interval && interval.getExcludedValueCount() > 0);
    }

    /** Returns whether the predicate stands for a constant operand of OR, and so need not restrict its column. */
    public boolean isGuard() {
        return condition instanceof IntervalCondition && !rejectsNull();
    }

    boolean hasSubquery() {
        return condition instanceof PointCondition.InSubquery;
    }
}
