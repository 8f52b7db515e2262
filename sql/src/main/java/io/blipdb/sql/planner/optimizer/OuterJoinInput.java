package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.operator.FirstRow;
import io.blipdb.sql.executor.operator.NullExtension;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Plans the nullable side of an outer join. The conditions of the enclosing group apply after the NULL extension. */
final class OuterJoinInput implements JoinInput {
    private final JoinGroup group;
    private final JoinPlanner planner;
    private final List<Conjunct> enclosingConjuncts;
    private final long tableMask;
    private final long precedingTables;
    private final Map<Integer, Plan> plansByMagnitude = new HashMap<>();

    OuterJoinInput(PlanningState state, JoinGroup group, List<Conjunct> enclosingConjuncts) {
        this.group = group;
        this.planner = new JoinPlanner(state, group);
        this.enclosingConjuncts = enclosingConjuncts;
        this.tableMask = group.getTableMask();
        this.precedingTables = group.getDependencies() & Dependencies.TABLES & ~tableMask;
    }

    @Override
    public long getTableMask() {
        return tableMask;
    }

    @Override
    public long getPrecedingTables() {
        return precedingTables;
    }

    @Override
    public Plan planStep(long available, double runCount) {
        Plan matches = plansByMagnitude.computeIfAbsent((int) Math.log10(runCount), _ -> planner.planJoin(runCount));
        List<Conjunct> conjuncts = JoinInput.findEvaluableConjuncts(enclosingConjuncts, tableMask, available);
        return matches.addOperator(
                Math.max(1, matches.rowCount()),
                0,
                source -> Conjunct.addFilter(
                        new NullExtension(
                                isAntiJoin() ? new FirstRow(source) : source, FrameSlots.of(group.getSlots())),
                        conjuncts));
    }

    /** Returns whether an enclosing IS NULL rejects every match, and the matches after the first have no effect. */
    private boolean isAntiJoin() {
        BitSet slots = group.getSlots();
        return !group.isLocking()
                && (group.getDependencies() & Dependencies.VOLATILE) == 0
                && enclosingConjuncts.stream()
                        .anyMatch(conjunct -> !conjunct.restriction()
                                .retainPredicates(predicate -> predicate.admitsOnlyNull()
                                        && slots.get(predicate.slot())
                                        && group.isNeverNull(predicate.slot()))
                                .isEmpty());
    }
}
