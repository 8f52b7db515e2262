package io.blipdb.sql.planner.query;

import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.TableColumn;
import java.util.List;

/** A planning context that receives the name resolutions that an added or removed column could change. */
public interface NameResolutionListener {
    /** Reports that the unqualified {@code reference} denotes {@code column}, in a block that has {@code tables}. */
    void recordColumn(ColumnReference reference, TableColumn column, List<SourceTable> tables);

    /** Reports the {@code columnNames} that the natural {@code join} compares. */
    void recordNaturalJoin(TableReference.Join join, List<String> columnNames);
}
