package io.blipdb.sql.planner.optimizer;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query that is used as a table, under new column names.
 *
 * @param queryPositions the position in {@code query} of each of {@code columns}
 */
public record DerivedRelation(Relation query, List<RelationColumn> columns, List<Integer> queryPositions)
        implements Relation {
    @Override
    public List<RelationColumn> getColumns() {
        return columns;
    }

    @Override
    public Plan planAccess(List<Restriction> restrictions) {
        return query.planAccess(restrictions);
    }

    @Override
    public @Nullable Plan planOrderedAccess(List<Restriction> restrictions, List<ColumnOrder> order) {
        return query.planOrderedAccess(restrictions, order);
    }

    @Override
    public void addDeterminedColumns(BitSet columnPositions) {
        BitSet determined = new BitSet();
        columnPositions.stream().forEach(position -> determined.set(queryPositions.get(position)));
        query.addDeterminedColumns(determined);
        for (int position = 0; position < columns.size(); position++) {
            columnPositions.set(position, determined.get(queryPositions.get(position)));
        }
    }
}
