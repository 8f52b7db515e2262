package io.blipdb.sql.planner.query;

import io.blipdb.sql.parser.tree.ExpressionNode;

/** A planning context that receives the ORDER BY keys that denote select items. */
public interface SortKeyListener {
    /** Reports that {@code key} is the name or position of {@code item}. The item of a set operation is a generated column reference. */
    void recordSortKey(ExpressionNode key, ExpressionNode item);
}
