package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.LazyValue;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A query that is used as a table, under new column names. */
public final class DerivedRelation implements Relation {
    /** Each level of nested views asks for several plans of the next, so without a bound planning is exponential. */
    private static final int MAXIMUM_PLAN_COUNT = 16;

    private record OrderedRequest(List<Restriction> restrictions, List<ColumnOrder> order) {}

    private final Relation query;
    private final List<RelationColumn> columns;

    private final Map<List<Restriction>, Plan> plans = new HashMap<>();
    private final Map<OrderedRequest, Optional<Plan>> orderedPlans = new HashMap<>();
    private final Map<BitSet, BitSet> closures = new HashMap<>();

    public DerivedRelation(Relation query, List<RelationColumn> columns) {
        this.query = query;
        this.columns = columns;
    }

    @Override
    public List<RelationColumn> getColumns() {
        return columns;
    }

    @Override
    public void markColumnRead(int position) {
        query.markColumnRead(position);
    }

    @Override
    public void offerCondition(Expression condition, BitSet slots) {
        query.offerCondition(condition, slots);
    }

    @Override
    public @Nullable LazyValue findLazyValue(int position) {
        return query.findLazyValue(position);
    }

    @Override
    public boolean isQueryBlock() {
        return query.isQueryBlock();
    }

    @Override
    public boolean isMerged() {
        return query.isMerged();
    }

    @Override
    public void collectSlots(BitSet slots) {
        query.collectSlots(slots);
    }

    @Override
    public void discardOrder() {
        query.discardOrder();
    }

    @Override
    public Plan planAccess(List<Restriction> restrictions) {
        boolean pushesDown = plans.size() < MAXIMUM_PLAN_COUNT || plans.containsKey(restrictions);
        return plans.computeIfAbsent(
                pushesDown ? restrictions : List.of(),
                pushed -> query.planAccess(pushed).shareSource());
    }

    @Override
    public @Nullable Plan planOrderedAccess(List<Restriction> restrictions, List<ColumnOrder> order) {
        OrderedRequest request = new OrderedRequest(restrictions, order);
        if (orderedPlans.size() < MAXIMUM_PLAN_COUNT && !orderedPlans.containsKey(request)) {
            orderedPlans.put(
                    request,
                    Optional.ofNullable(query.planOrderedAccess(restrictions, order))
                            .map(Plan::shareSource));
        }
        return orderedPlans.getOrDefault(request, Optional.empty()).orElse(null);
    }

    @Override
    public void addDeterminedColumns(BitSet columnPositions) {
        columnPositions.or(closures.computeIfAbsent((BitSet) columnPositions.clone(), determined -> {
            BitSet extended = (BitSet) determined.clone();
            query.addDeterminedColumns(extended);
            return extended;
        }));
    }
}
