package io.blipdb.sql.planner.optimizer;

import com.google.common.collect.Sets;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.Concatenation;
import io.blipdb.sql.executor.operator.Distinct;
import io.blipdb.sql.executor.operator.HashKey;
import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.PointCondition;
import io.blipdb.sql.executor.scan.RowAccess;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses the index, or the union of indexes, through which a base table is read. */
final class IndexSelector {
    private static final int MAXIMUM_UNION_SIZE = 16;

    private final StoredRelation relation;
    private final List<IndexLayout> indexes;

    IndexSelector(StoredRelation relation, List<IndexLayout> indexes) {
        this.relation = relation;
        this.indexes = indexes;
    }

    Plan chooseAccess(List<Restriction> restrictions) {
        return planCandidates(restrictions).getFirst();
    }

    /** Returns the plans that can be the best for some parameters, by estimated cost. */
    List<Plan> planAlternatives(List<Restriction> restrictions) {
        List<Plan> alternatives = new ArrayList<>();
        for (Plan plan : planCandidates(restrictions)) {
            if (alternatives.stream().noneMatch(cheaper -> supersedesPlan(cheaper, plan))) {
                alternatives.add(plan);
            }
        }
        return alternatives;
    }

    /**
     * A plan of known cost or without row fetches remains the fallback for a range that may be wide, and any plan that
     * for a large subquery.
     */
    private static boolean supersedesPlan(Plan cheaper, Plan plan) {
        return cheaper.usedConditions().containsAll(plan.usedConditions())
                && (cheaper.drivers().isEmpty() || !plan.drivers().isEmpty())
                && (plan.mayFetchManyRows() || !cheaper.mayFetchManyRows())
                && (plan.startsWithLargeSubquery() || !cheaper.startsWithLargeSubquery());
    }

    private List<Plan> planCandidates(List<Restriction> restrictions) {
        List<Plan> plans = new ArrayList<>(List.of(createTableScanPath().createPlan(false)));
        for (Restriction candidate : combineRestrictions(restrictions)) {
            indexes.forEach(index -> plans.add(new IndexPath(relation, index, candidate, true).createPlan(false)));
            if (candidate.isDisjunction() && candidate.alternatives().size() <= MAXIMUM_UNION_SIZE) {
                planUnion(candidate).ifPresent(plans::add);
            }
        }
        plans.sort(Comparator.comparingDouble(Plan::cost));
        return plans;
    }

    /** Returns the paths through single indexes that produce their first row without reading a large subquery. */
    List<IndexPath> findStreamingPaths(List<Restriction> restrictions) {
        return combineRestrictions(restrictions).stream()
                .flatMap(candidate -> indexes.stream().map(index -> new IndexPath(relation, index, candidate, true)))
                .filter(path -> !path.hasLargeSubquery())
                .toList();
    }

    @Nullable
    Plan chooseOrderedAccess(List<Restriction> restrictions, List<ColumnOrder> order) {
        Set<Integer> fixedSlots = findFixedSlots(restrictions);
        List<ColumnOrder> significantOrder =
                order.stream().filter(key -> !fixedSlots.contains(key.slot())).toList();
        if (significantOrder.isEmpty()) {
            return chooseAccess(restrictions);
        }
        Plan best = null;
        for (IndexPath path : findStreamingPaths(restrictions)) {
            if (path.providesOrder(significantOrder, false)) {
                best = Plan.chooseCheaper(best, path.createPlan(false));
            } else if (path.providesOrder(significantOrder, true)) {
                best = Plan.chooseCheaper(best, path.createPlan(true));
            }
        }
        return best;
    }

    /** Returns the slots of the columns that have one value in all rows that satisfy {@code restrictions}. */
    private static Set<Integer> findFixedSlots(List<Restriction> restrictions) {
        return restrictions.stream()
                .filter(restriction -> !restriction.isDisjunction())
                .flatMap(Restriction::streamPredicates)
                .filter(predicate -> !predicate.isPushedDown())
                .filter(predicate -> predicate.condition() instanceof PointCondition point && point.isSingleValue())
                .map(ColumnPredicate::slot)
                .collect(Collectors.toSet());
    }

    /**
     * Returns the conjunction of the restrictions without OR, alone and combined with each of the others, and each also
     * without its costly predicates.
     */
    private static List<Restriction> combineRestrictions(List<Restriction> restrictions) {
        Restriction common = Restriction.ofAll(restrictions.stream()
                .filter(restriction -> !restriction.isDisjunction())
                .toList());
        List<Restriction> candidates = new ArrayList<>(List.of(common));
        for (Restriction restriction : restrictions) {
            if (restriction.isDisjunction()) {
                candidates.add(Restriction.ofAll(List.of(restriction, common)));
            }
        }
        for (Restriction candidate : List.copyOf(candidates)) {
            if (candidate.streamPredicates().anyMatch(ColumnPredicate::isCostly)) {
                candidates.add(candidate.removePredicates(ColumnPredicate::isCostly));
            }
        }
        return candidates;
    }

    private IndexPath createTableScanPath() {
        return new IndexPath(relation, relation.getTable().getLayout().getPrimaryLayout(), Restriction.NONE, false);
    }

    private IndexPath chooseIndex(Restriction restriction) {
        IndexPath best = createTableScanPath();
        for (IndexLayout index : indexes) {
            IndexPath path = new IndexPath(relation, index, restriction, false);
            if (path.getCost() < best.getCost()) {
                best = path;
            }
        }
        return best;
    }

    /** Reads each alternative through its own index and removes duplicates by primary key. */
    private Optional<Plan> planUnion(Restriction disjunction) {
        List<IndexPath> paths = disjunction.alternatives().stream()
                .map(predicates -> chooseIndex(new Restriction(List.of(predicates))))
                .toList();
        if (!paths.stream().allMatch(IndexPath::isRestricted)) {
            return Optional.empty();
        }
        double rowCount = paths.stream().mapToDouble(IndexPath::getRowCount).sum();
        double cost = paths.stream().mapToDouble(IndexPath::getCost).sum() + rowCount * Costs.HASH_INSERTION;
        Set<KeyCondition> conditions = Sets.newIdentityHashSet();
        paths.forEach(path -> conditions.addAll(path.getUsedConditions()));
        return Optional.of(new Plan(
                rowCount,
                cost,
                conditions,
                null,
                List.of(new DrivingRanges(paths, rowCount)),
                () -> buildUnion(paths, rowCount)));
    }

    private RowSource buildUnion(List<IndexPath> paths, double rowCount) {
        String indexNames =
                paths.stream().map(IndexPath::getIndexName).distinct().collect(Collectors.joining(","));
        relation.getState().getExplanation().addAccess(relation, "index_merge", indexNames, rowCount);
        RowAccess access = relation.getAccess();
        RowAccess keyedAccess = access.keySlot() != RowAccess.NO_SLOT
                ? access
                : new RowAccess(
                        access.lockMode(),
                        access.waitPolicy(),
                        relation.getState().allocateSlot(),
                        access.valueSlot(),
                        access.isSemiConsistent());
        BitSet slots = new BitSet();
        relation.collectSlots(slots);
        return new Distinct(
                new Concatenation(paths.stream()
                        .<RowSource>map(path -> path.buildScan(false, keyedAccess))
                        .toList()),
                new HashKey(List.of(new RowValue(keyedAccess.keySlot(), SqlType.LONGBLOB, false))),
                FrameSlots.of(slots));
    }
}
