package io.blipdb.sql.planner.optimizer;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.AdaptiveChoice;
import io.blipdb.sql.executor.operator.HashLookup;
import io.blipdb.sql.expression.RowValue;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the reading of one table in a join: directly for each outer row, or through a hash table. */
final class TableInput implements JoinInput {
    /** Where an index can serve a join, a larger hash table is not worth its memory. */
    private static final double MAXIMUM_OPTIONAL_HASH_ROW_COUNT = 2_000_000;

    /** Below this number of rows, the seek dominates the cost of a lookup. */
    private static final double MINIMUM_LIMITED_FAN_OUT = 50;

    private final PlanningState state;
    private final SourceTable table;
    private final Relation relation;
    private final List<SourceTable> groupTables;
    private final List<Conjunct> conjuncts;
    private final BitSet slots = new BitSet();
    private final long relevantDependencies;
    private final Supplier<List<Plan>> independentAccesses = Suppliers.memoize(this::planIndependentAccesses);
    private final Map<Long, Plan> directPlans = new HashMap<>();

    TableInput(PlanningState state, SourceTable table, JoinGroup group) {
        this.groupTables = group.tables();
        this.state = state;
        this.table = table;
        this.relation = table.getRelation();
        this.conjuncts = group.conjuncts().stream()
                .filter(conjunct -> (conjunct.dependencies() & table.getMask()) != 0)
                .toList();
        this.relevantDependencies =
                conjuncts.stream().mapToLong(Conjunct::dependencies).reduce(0, (left, right) -> left | right);
        relation.collectSlots(slots);
    }

    @Override
    public long getTableMask() {
        return table.getMask();
    }

    @Override
    public long getPrecedingTables() {
        return table.getPrecedingTables();
    }

    @Override
    public boolean isConnectedTo(long available) {
        return ((relevantDependencies | table.getDependencies()) & available) != 0;
    }

    @Override
    public Plan planStep(long available, double runCount) {
        Plan direct = planDirectAccess(available);
        if (available == Dependencies.NONE || !Dependencies.isSubset(table.getDependencies(), Dependencies.VOLATILE)) {
            return direct;
        }
        Plan build = planDirectAccess(Dependencies.NONE);
        boolean hasKeys = !findHashKeys(available).isEmpty();
        boolean hasLookup = direct.cost() < build.cost();
        boolean mayBuffer = build.rowCount() <= MAXIMUM_OPTIONAL_HASH_ROW_COUNT && !isLocking();
        // A hash table that takes over from an index returns the matches in another order.
        boolean usesHashTable =
                hasLookup ? hasKeys && mayBuffer && !state.requiresFixedOrder(table.getBlock()) : hasKeys || mayBuffer;
        return usesHashTable ? planHashJoin(direct, build, available, runCount) : direct;
    }

    /**
     * Index lookups continue until they have cost as much as the hash table would. Whatever the true number of outer
     * rows, the join then costs at most twice the optimum, and a small one certifies no full scan.
     */
    private Plan planHashJoin(Plan direct, Plan build, long available, double runCount) {
        List<Conjunct.Equality> keys = findHashKeys(available);
        boolean hasLookup = direct.cost() < build.cost();
        // Without an index, assume a foreign key join: the smaller side has no duplicate keys.
        double matchCount = hasLookup || keys.isEmpty()
                ? direct.rowCount()
                : Math.min(direct.rowCount(), Math.max(1, build.rowCount() / estimateProbeKeyCount(keys, runCount)));
        double buildCost = build.cost() + build.rowCount() * Costs.HASH_INSERTION;
        double probeCost = (1 + (keys.isEmpty() ? build.rowCount() : matchCount)) * Costs.BUFFERED_ROW;
        IndexPath path = direct.drivingPath();
        double lookupCost =
                direct.cost() + (path != null && path.fetchesRow() ? path.getRowCount() * Costs.POINT_READ : 0);
        // Seeks load the range cache and then take no longer than their cost says. Most point reads do not load it.
        double discount = path == null || path.usesPointReads() ? Costs.LOOKUP_DISCOUNT : 1;
        long directRunCount = hasLookup ? 1 + Math.round(buildCost / (lookupCost * discount)) : runCount < 2 ? 1 : 0;
        double cost = Math.min(direct.cost(), (directRunCount * direct.cost() + buildCost) / runCount + probeCost);
        return new Plan(matchCount, cost, () -> {
            if (!hasLookup) {
                state.getExplanation().addNote(relation, "Using join buffer (hash join)");
            }
            RowSource unbuffered = direct.buildSource();
            HashLookup lookup = createHashLookup(build, keys)
                    .withConditions(Conjunct.getConditions(findConjuncts(available).stream()
                            .filter(conjunct -> conjunct.dependencies() != table.getMask())
                            .toList()));
            RowSource buffered = hasLookup || keys.isEmpty() ? lookup.withFallback(unbuffered) : lookup;
            return new AdaptiveChoice(
                    unbuffered,
                    buffered,
                    directRunCount,
                    DrivingRanges.createSetUpCost(build, buffered, lookupCost * discount),
                    state.allocateSlot());
        });
    }

    /**
     * Returns how many distinct keys {@code runCount} outer rows can have, given the sizes of the tables that supply
     * them.
     */
    private double estimateProbeKeyCount(List<Conjunct.Equality> keys, double runCount) {
        long mask = keys.stream().mapToLong(key -> key.right().dependencies()).reduce(0, (left, right) -> left | right);
        for (SourceTable other : groupTables) {
            if (other.getMask() == mask && other.getRelation() instanceof StoredRelation stored) {
                return Math.min(runCount, stored.getStatistics().getRowCount());
            }
        }
        return runCount;
    }

    /**
     * Returns the ways to read the table as the first of an uncorrelated join that can be the best for some parameters.
     */
    List<Plan> planStarts() {
        Plan direct = planDirectAccess(Dependencies.NONE);
        if (independentAccesses.get().size() == 1) {
            return List.of(direct);
        }
        return independentAccesses.get().stream()
                .map(access -> addFilter(
                        access,
                        Dependencies.NONE,
                        access.drivers().isEmpty() ? direct.rowCount() : estimateMatchCount(access, Dependencies.NONE)))
                .toList();
    }

    private List<Plan> planIndependentAccesses() {
        List<Restriction> restrictions = findRestrictions(Dependencies.NONE);
        return relation instanceof StoredRelation stored
                ? stored.createSelector().planAlternatives(restrictions)
                : List.of(relation.planAccess(restrictions));
    }

    /** Plans a loose index scan that produces {@code order}. Returns null if no index allows one. */
    @Nullable
    Plan planLooseScan(long available, LooseScanPlanner planner, List<ColumnOrder> order) {
        if (!(relation instanceof StoredRelation stored) || isLocking()) {
            return null;
        }
        return stored.createSelector().findStreamingPaths(findRestrictions(available)).stream()
                .flatMap(path -> Stream.ofNullable(
                        planner.planScan(path, Conjunct.getConditions(findFilters(path, available)), order)))
                .reduce(Plan::chooseCheaper)
                .map(scan -> scan.addOperator(source -> {
                    RowSource step = explainStep(scan, available, source);
                    state.getExplanation().addNote(relation, "Using index for group-by");
                    return step;
                }))
                .orElse(null);
    }

    /** Plans the table as the first of a join that has to produce {@code order}. Returns null if it cannot. */
    @Nullable
    Plan planOrderedStep(long available, List<ColumnOrder> order) {
        if (!order.stream().allMatch(key -> slots.get(key.slot()))) {
            return null;
        }
        Plan access = relation.planOrderedAccess(findRestrictions(available), order);
        return access == null
                ? null
                : addFilter(access, available, planDirectAccess(available).rowCount());
    }

    boolean isLocking() {
        return relation instanceof StoredRelation stored && stored.getAccess().isLocking();
    }

    private Plan planDirectAccess(long available) {
        return directPlans.computeIfAbsent(available & relevantDependencies, relevant -> {
            Plan access = relevant == Dependencies.NONE
                    ? independentAccesses.get().getFirst()
                    : limitFanOut(relation.planAccess(findRestrictions(relevant)), relevant);
            return addFilter(access, relevant, estimateMatchCount(access, relevant));
        });
    }

    /**
     * On average, a lookup by the primary key of another table finds no more rows than the ratio of the tables' sizes.
     */
    private Plan limitFanOut(Plan access, long available) {
        IndexPath path = access.drivingPath();
        if (path == null || !path.isRestricted() || !(relation instanceof StoredRelation child)) {
            return access;
        }
        for (Conjunct.Equality key : findHashKeys(available)) {
            if (key.left().expression() instanceof RowValue column
                    && column.index() == path.getKey().slots().getFirst()
                    && key.right().expression() instanceof RowValue value) {
                for (SourceTable other : groupTables) {
                    if (other.getRelation() instanceof StoredRelation parent && parent.isPrimaryKey(value.index())) {
                        return access.stopAfter(Math.max(
                                MINIMUM_LIMITED_FAN_OUT,
                                child.getStatistics().getRowCount()
                                        / parent.getStatistics().getRowCount()));
                    }
                }
            }
        }
        return access;
    }

    private double estimateMatchCount(Plan access, long available) {
        if (access.rowCount() <= 1) {
            return streamUnusedRestrictions(access, available).findAny().isEmpty()
                    ? Math.max(0.5, access.rowCount())
                    : 0.5;
        }
        return Math.max(
                0.5,
                streamUnusedRestrictions(access, available)
                        .mapToDouble(this::estimateSelectivity)
                        .reduce(access.rowCount(), (left, right) -> left * right));
    }

    /** Only the order of a join justifies sampling the values of a column. */
    private double estimateSelectivity(Restriction restriction) {
        return restriction.estimateSelectivity(predicate -> groupTables.size() > 1
                        && predicate.dependencies() == Dependencies.NONE
                        && predicate.rejectsNull()
                        && relation instanceof StoredRelation stored
                ? stored.estimateEqualitySelectivity(predicate.slot())
                : Costs.EQUALITY_SELECTIVITY);
    }

    /** Returns a restriction for each conjunct that the estimates of {@code access} do not account for. */
    private Stream<Restriction> streamUnusedRestrictions(Plan access, long available) {
        return findConjuncts(available).stream()
                .map(conjunct -> retainUsablePredicates(conjunct, available))
                .filter(restriction -> restriction
                        .streamPredicates()
                        .map(ColumnPredicate::condition)
                        .noneMatch(access.usedConditions()::contains));
    }

    private Plan addFilter(Plan access, long available, double rowCount) {
        double subqueryCost = streamUnusedRestrictions(access, available)
                .flatMap(Restriction::streamPredicates)
                .flatMap(predicate -> Stream.ofNullable(state.findSubquery(predicate.condition())))
                .mapToDouble(subquery -> subquery.estimateFilterCost(rowCount))
                .sum();
        return access.addOperator(rowCount, subqueryCost / Math.max(1, access.rowCount()), source -> {
            return explainStep(
                    access, available, Conjunct.addFilter(source, findFilters(access.drivingPath(), available)));
        });
    }

    private RowSource explainStep(Plan access, long available, RowSource source) {
        state.getExplanation().addStep(table, access.rowCount(), (available & relevantDependencies) != 0);
        if (!findConjuncts(available).isEmpty()) {
            state.getExplanation().addNote(relation, "Using where");
        }
        return state.getExplanation().measureStep(table, source, state::allocateSlot);
    }

    /** Returns the conjuncts that {@code path} does not enforce, those with subqueries last. */
    private List<Conjunct> findFilters(@Nullable IndexPath path, long available) {
        return findConjuncts(available).stream()
                .filter(conjunct -> path == null || !path.enforcesConjunct(conjunct))
                .sorted(Comparator.comparing(Conjunct::hasKeySubquery))
                .toList();
    }

    private List<Conjunct> findConjuncts(long available) {
        return JoinInput.findEvaluableConjuncts(conjuncts, table.getMask(), available);
    }

    private List<Restriction> findRestrictions(long available) {
        return conjuncts.stream()
                .map(conjunct -> retainUsablePredicates(conjunct, available))
                .filter(restriction -> !restriction.isEmpty())
                .sorted(Comparator.comparingDouble(
                        restriction -> restriction.estimateSelectivity(_ -> Costs.EQUALITY_SELECTIVITY)))
                .limit(Restriction.MAXIMUM_CONJUNCTION_SIZE)
                .toList();
    }

    private Restriction retainUsablePredicates(Conjunct conjunct, long available) {
        return conjunct.restriction()
                .retainPredicates(predicate ->
                        slots.get(predicate.slot()) && Dependencies.isSubset(predicate.dependencies(), available));
    }

    /** Returns the equalities between this table alone, on the left, and outer rows, on the right. */
    private List<Conjunct.Equality> findHashKeys(long available) {
        return conjuncts.stream()
                .flatMap(conjunct -> conjunct.getSymmetricEqualities().stream())
                .filter(equality -> equality.left().dependencies() == table.getMask()
                        && equality.right().dependencies() != Dependencies.NONE
                        && Dependencies.isSubset(equality.right().dependencies(), available))
                .toList();
    }

    private HashLookup createHashLookup(Plan build, List<Conjunct.Equality> keys) {
        return HashLookup.of(
                build.buildSource(),
                Lists.transform(keys, key -> key.left().expression()),
                Lists.transform(keys, key -> key.right().expression()),
                FrameSlots.of(slots),
                state.allocateSlot());
    }
}
