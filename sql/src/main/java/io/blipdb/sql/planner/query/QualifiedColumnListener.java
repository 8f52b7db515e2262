package io.blipdb.sql.planner.query;

import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.planner.optimizer.SourceTable;

/** A planning context that receives the table of each column name with a qualifier. */
public interface QualifiedColumnListener {
    void recordQualifiedColumn(ColumnReference reference, SourceTable table);
}
