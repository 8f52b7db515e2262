package io.blipdb.sql.executor.operator;

import io.blipdb.sql.expression.Expression;

/** One expression of ORDER BY. */
public record SortKey(Expression expression, boolean descending) {}
