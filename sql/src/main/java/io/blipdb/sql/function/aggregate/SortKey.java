package io.blipdb.sql.function.aggregate;

import io.blipdb.sql.expression.Expression;

/** One item of the ORDER BY inside GROUP_CONCAT. */
public record SortKey(Expression expression, boolean descending) {}
