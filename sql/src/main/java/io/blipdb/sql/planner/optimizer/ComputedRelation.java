package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.RowSource;
import java.util.List;
import java.util.function.Supplier;

/** A relation with a single plan, which no restriction improves: a system table, VALUES, or a recursion. */
public record ComputedRelation(List<RelationColumn> columns, double rowCount, Supplier<RowSource> builder)
        implements Relation {
    /** The row count to assume where nothing is known. */
    public static final double UNKNOWN_ROW_COUNT = 100;

    @Override
    public List<RelationColumn> getColumns() {
        return columns;
    }

    @Override
    public Plan planAccess(List<Restriction> restrictions) {
        return new Plan(rowCount, rowCount, builder);
    }
}
