package io.blipdb.sql.executor.scan;

/**
 * A condition on one column that an index can evaluate. It may admit more rows than the SQL predicate from which it was
 * derived, because that predicate is evaluated on every row as well.
 */
public sealed interface KeyCondition permits PointCondition, IntervalCondition {}
