package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.HashLookup;
import io.blipdb.sql.executor.operator.NestedLoopJoin;
import io.blipdb.sql.executor.operator.RowLimit;
import io.blipdb.sql.executor.operator.SingleRow;
import io.blipdb.sql.executor.operator.Slice;
import io.blipdb.sql.executor.scan.IndexProbe;
import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.PointCondition;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Derives {@code outer IN (SELECT inner FROM t WHERE c)} from
 * {@code EXISTS (SELECT * FROM t WHERE inner = outer AND c)}, so that the enclosing query can start with the subquery
 * and look up its own rows.
 */
public final class SemiJoinPlanner {
    private static final int MAXIMUM_COLUMN_COUNT = 4;

    private final PlanningState state;
    private final double testCost;
    private final JoinGroup uncorrelated = new JoinGroup();
    private final List<Conjunct> correlations = new ArrayList<>();
    private final boolean keepsAllRows;
    private final @Nullable RowLimit limit;

    /** Creates a planner for {@code query}, which costs {@code testCost} for one outer row. */
    SemiJoinPlanner(PlanningState state, Relation query, double testCost) {
        this.state = state;
        this.testCost = testCost;
        this.limit = query instanceof QueryBlock block ? block.limit() : null;
        this.keepsAllRows = query instanceof QueryBlock block
                && block.having().isEmpty()
                && (limit == null || (limit.offset() instanceof Constant(Long offset, SqlType _) && offset == 0));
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
                || outer.coercibility().yieldsToColumn()
                || !isUncorrelated(equality.left().dependencies())
                || equality.right().dependencies() != Dependencies.OUTER) {
            return Optional.empty();
        }
        return createKeyCondition(inner, outer.type())
                .map(condition -> Restriction.of(new ColumnPredicate(outer.index(), condition, Dependencies.NONE)));
    }

    /**
     * Returns all values that the column {@code inner} has for any outer row, as keys for a column of
     * {@code outerType}.
     */
    Optional<KeyCondition> createKeyCondition(RowValue inner, SqlType outerType) {
        IndexProbe probe = IndexProbe.create(outerType, inner, true);
        if (probe == null || !uncorrelated.getSlots().get(inner.index())) {
            return Optional.empty();
        }
        Plan plan = new JoinPlanner(state, uncorrelated.simplifyOuterJoins(List.of())).planExhaustiveJoin();
        RowSource values = HashLookup.ofAllRows(
                state.getExplanation().buildUnexplained(plan), List.of(inner), state.allocateSlot());
        if (keepsAllRows && limit != null) {
            // LIMIT 0 makes EXISTS false, and any other count has no effect on it.
            values = new NestedLoopJoin(new Slice(new SingleRow(), limit), values);
        }
        KeyCondition condition = new PointCondition.InSubquery(values, probe, Math.max(1, plan.rowCount()));
        state.addSubquery(condition, new KeySubquery(plan, testCost));
        return Optional.of(condition);
    }

    private static boolean canRunUncorrelated(JoinGroup joins) {
        return (joins.getDependencies() & Dependencies.VOLATILE) == 0
                && joins.outerJoins().stream().allMatch(group -> isUncorrelated(group.getDependencies()))
                && !joins.isLocking()
                && joins.getAllTables().stream().allMatch(table -> table.getTable() != null);
    }

    private static boolean isUncorrelated(long dependencies) {
        return Dependencies.isSubset(dependencies, Dependencies.TABLES);
    }
}
