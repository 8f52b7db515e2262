package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.HashLookup;
import io.blipdb.sql.executor.scan.IndexProbe;
import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.PointCondition;
import io.blipdb.sql.expression.RowValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Derives {@code outer IN (SELECT inner FROM t WHERE c)} from {@code EXISTS (SELECT * FROM t WHERE inner = outer AND c)},
 * so that the enclosing query can start with the subquery and look up its own rows.
 */
public final class SemiJoinPlanner {
    private static final int MAXIMUM_COLUMN_COUNT = 4;

    private final PlanningState state;
    private final double testCost;
    private final JoinGroup uncorrelated = new JoinGroup();
    private final List<Conjunct> correlations = new ArrayList<>();
    private final boolean keepsAllRows;

    /** Creates a planner for {@code query}, which costs {@code testCost} for one outer row. */
    SemiJoinPlanner(PlanningState state, Relation query, double testCost) {
        this.state = state;
        this.testCost = testCost;
        this.keepsAllRows = query instanceof QueryBlock block && block.having().isEmpty() && block.limit() == null;
        if (query instanceof QueryBlock block && block.grouping() == null && canRunUncorrelated(block.joins())) {
            uncorrelated.tables().addAll(block.joins().tables());
            uncorrelated.outerJoins().addAll(block.joins().outerJoins());
            for (Conjunct conjunct : block.joins().conjuncts()) {
                (isUncorrelated(conjunct.dependencies()) ? uncorrelated.conjuncts() : correlations).add(conjunct);
            }
        }
    }

    /** Returns what holds for the columns of the enclosing query if the subquery has a row. */
    public Restriction deriveRestriction() {
        return Restriction.ofAll(correlations.stream()
                .flatMap(conjunct -> conjunct.getSymmetricEqualities().stream())
                .flatMap(equality -> restrictOuterColumn(equality).stream())
                .limit(MAXIMUM_COLUMN_COUNT)
                .toList());
    }

    /** Returns whether a restriction of one column is equivalent to the subquery. */
    public boolean isRestrictionExact() {
        return keepsAllRows && correlations.size() == 1;
    }

    private Optional<Restriction> restrictOuterColumn(Conjunct.Equality equality) {
        if (!(equality.left().expression() instanceof RowValue inner)
                || !(equality.right().expression() instanceof RowValue outer)
                || !isUncorrelated(equality.left().dependencies())
                || equality.right().dependencies() != Dependencies.OUTER) {
            return Optional.empty();
        }
        return Optional.ofNullable(IndexProbe.create(outer.type(), inner, true)).map(probe -> {
            Plan plan = new JoinPlanner(state, uncorrelated.simplifyOuterJoins(List.of())).planExhaustiveJoin();
            RowSource values = HashLookup.ofAllRows(
                    state.getExplanation().buildUnexplained(plan), List.of(inner), state.allocateSlot());
            KeyCondition condition = new PointCondition.InSubquery(values, probe, Math.max(1, plan.rowCount()));
            state.addSubquery(condition, new KeySubquery(plan, testCost));
            return Restriction.of(new ColumnPredicate(outer.index(), condition, Dependencies.NONE));
        });
    }

    private static boolean canRunUncorrelated(JoinGroup joins) {
        return (joins.getDependencies() & Dependencies.VOLATILE) == 0
                && joins.outerJoins().stream().allMatch(group -> isUncorrelated(group.getDependencies()))
                && joins.getAllTables().stream()
                        .allMatch(table -> table.getRelation() instanceof StoredRelation stored
                                && !stored.getAccess().isLocking());
    }

    private static boolean isUncorrelated(long dependencies) {
        return Dependencies.isSubset(dependencies, Dependencies.TABLES);
    }
}
