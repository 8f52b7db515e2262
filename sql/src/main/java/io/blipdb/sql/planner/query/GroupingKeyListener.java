package io.blipdb.sql.planner.query;

import io.blipdb.sql.parser.tree.ExpressionNode;

/** A planning context that receives the GROUP BY keys that denote select items. */
public interface GroupingKeyListener {
    /** Reports that {@code key} names or repeats {@code item}, which has the zero-based {@code itemIndex} in its select list. */
    void recordGroupingKey(ExpressionNode key, ExpressionNode item, int itemIndex);
}
