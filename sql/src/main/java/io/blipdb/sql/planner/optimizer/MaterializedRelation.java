package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.operator.HashLookup;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * An uncorrelated query that {@linkplain Relation#dependsOnRowOrder depends on the order of its input}. Two evaluations
 * could break ties differently, so it runs once per statement, and only conditions on constants reach into it.
 */
public final class MaterializedRelation implements Relation {
    private final PlanningState state;
    private final Relation query;
    private final Map<List<Restriction>, Plan> plansByRestrictions = new LinkedHashMap<>();

    /** All columns are read, so that two uses of one view do not differ by the index that covers them. */
    public MaterializedRelation(PlanningState state, Relation query) {
        this.state = state;
        this.query = query;
        IntStream.range(0, query.getColumns().size()).forEach(query::markColumnRead);
    }

    @Override
    public List<RelationColumn> getColumns() {
        return query.getColumns();
    }

    @Override
    public boolean isQueryBlock() {
        return query.isQueryBlock();
    }

    @Override
    public Plan planAccess(List<Restriction> restrictions) {
        List<Restriction> constants = restrictions.stream()
                .map(restriction ->
                        restriction.retainPredicates(predicate -> predicate.dependencies() == Dependencies.NONE))
                .filter(restriction -> !restriction.isEmpty())
                .toList();
        for (Map.Entry<List<Restriction>, Plan> earlier : plansByRestrictions.entrySet()) {
            if (constants.containsAll(earlier.getKey())) {
                return earlier.getValue();
            }
        }
        int resultSlot = state.allocateSlot();
        Plan plan = query.planAccess(constants)
                .addOperator(source -> HashLookup.ofAllRows(source, getValues(), resultSlot))
                .shareSource();
        plansByRestrictions.put(constants, plan);
        return plan;
    }

    @Override
    public void addDeterminedColumns(BitSet columnPositions) {
        query.addDeterminedColumns(columnPositions);
    }
}
