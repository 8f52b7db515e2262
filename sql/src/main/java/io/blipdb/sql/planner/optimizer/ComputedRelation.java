package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.RowSource;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A relation with a single plan, which no restriction improves: a system table, VALUES, or a recursion.
 *
 * @param functionalDependencies implements {@link #addDeterminedColumns}
 */
public record ComputedRelation(
        List<RelationColumn> columns,
        double rowCount,
        Supplier<RowSource> builder,
        Consumer<BitSet> functionalDependencies)
        implements Relation {
    /** The row count to assume where nothing is known. */
    public static final double UNKNOWN_ROW_COUNT = 100;

    public ComputedRelation(List<RelationColumn> columns, double rowCount, Supplier<RowSource> builder) {
        this(columns, rowCount, builder, _ -> {});
    }

    @Override
    public void addDeterminedColumns(BitSet columnPositions) {
        functionalDependencies.accept(columnPositions);
    }

    @Override
    public List<RelationColumn> getColumns() {
        return columns;
    }

    @Override
    public Plan planAccess(List<Restriction> restrictions) {
        return new Plan(rowCount, rowCount, builder);
    }
}
