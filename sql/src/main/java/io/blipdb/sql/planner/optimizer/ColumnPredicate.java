package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.PointCondition;

/**
 * A condition that an index on the column in {@code slot} can evaluate.
 *
 * @param dependencies the {@link Dependencies} of the values that the column is compared with
 */
public record ColumnPredicate(int slot, KeyCondition condition, long dependencies) {
    boolean rejectsNull() {
        return !(condition instanceof PointCondition.NullSafe);
    }
}
