package io.blipdb.sql.executor.scan;

/**
 * A condition on one column that an index can evaluate. It may admit more rows than the SQL predicate from which it was
 * derived, unless {@link io.blipdb.sql.type.codec.KeyPart#hasExactRanges} holds and the predicate is a comparison other
 * than {@code <=>}, a membership test or a NULL test. The planner then omits the filter.
 */
public sealed interface KeyCondition permits PointCondition, IntervalCondition {
    boolean rejectsNull();
}
