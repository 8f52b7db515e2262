package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.Concatenation;
import io.blipdb.sql.executor.operator.Distinct;
import io.blipdb.sql.executor.operator.HashKey;
import io.blipdb.sql.executor.scan.PointCondition;
import io.blipdb.sql.executor.scan.RowAccess;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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
        Plan best = planTableScan();
        for (Restriction candidate : combineRestrictions(restrictions)) {
            best = Plan.chooseCheaper(best, chooseIndex(candidate).createPlan(false));
            if (candidate.isDisjunction() && candidate.alternatives().size() <= MAXIMUM_UNION_SIZE) {
                best = Plan.chooseCheaper(best, planUnion(candidate));
            }
        }
        return best;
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
        for (Restriction candidate : combineRestrictions(restrictions)) {
            for (IndexLayout index : indexes) {
                IndexPath path = new IndexPath(relation, index, candidate);
                if (path.providesOrder(significantOrder, false)) {
                    best = Plan.chooseCheaper(best, path.createPlan(false));
                } else if (path.providesOrder(significantOrder, true)) {
                    best = Plan.chooseCheaper(best, path.createPlan(true));
                }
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

    /** Returns the conjunction of the restrictions without OR, alone and combined with each of the others. */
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
        return candidates;
    }

    private IndexPath createTableScanPath() {
        return new IndexPath(relation, relation.getTable().getLayout().getPrimaryLayout(), Restriction.NONE);
    }

    private Plan planTableScan() {
        return createTableScanPath().createPlan(false);
    }

    private IndexPath chooseIndex(Restriction restriction) {
        IndexPath best = createTableScanPath();
        for (IndexLayout index : indexes) {
            IndexPath path = new IndexPath(relation, index, restriction);
            if (path.getCost() < best.getCost()) {
                best = path;
            }
        }
        return best;
    }

    /** Reads each alternative through its own index and removes duplicates by primary key. */
    private Plan planUnion(Restriction disjunction) {
        List<IndexPath> paths = disjunction.alternatives().stream()
                .map(predicates -> chooseIndex(new Restriction(List.of(predicates))))
                .toList();
        double rowCount = paths.stream().mapToDouble(IndexPath::getRowCount).sum();
        double cost = paths.stream().mapToDouble(IndexPath::getCost).sum() + rowCount * Costs.HASH_INSERTION;
        return new Plan(rowCount, cost, () -> buildUnion(paths, rowCount)).withUsedConditions(List.of(disjunction));
    }

    private RowSource buildUnion(List<IndexPath> paths, double rowCount) {
        String indexNames =
                paths.stream().map(IndexPath::getIndexName).distinct().collect(Collectors.joining(","));
        relation.getState().getExplanation().addAccess(relation, "index_merge", indexNames, rowCount);
        RowAccess access = relation.getAccess();
        int keySlot =
                access.keySlot() == RowAccess.NO_SLOT ? relation.getState().allocateSlot() : access.keySlot();
        RowAccess keyedAccess = new RowAccess(access.lockMode(), access.waitPolicy(), keySlot, access.valueSlot());
        BitSet slots = new BitSet();
        relation.collectSlots(slots);
        return new Distinct(
                new Concatenation(paths.stream()
                        .map(path -> path.buildScan(false, keyedAccess))
                        .toList()),
                new HashKey(List.of(new RowValue(keySlot, SqlType.LONGBLOB, false))),
                FrameSlots.of(slots));
    }
}
