package io.blipdb.sql.planner.optimizer;

import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.Distinct;
import io.blipdb.sql.executor.operator.Filter;
import io.blipdb.sql.executor.operator.HashKey;
import io.blipdb.sql.executor.operator.LimitChoice;
import io.blipdb.sql.executor.operator.Projection;
import io.blipdb.sql.executor.operator.RowLimit;
import io.blipdb.sql.executor.operator.Slice;
import io.blipdb.sql.executor.operator.Sort;
import io.blipdb.sql.executor.scan.BatchReservation;
import io.blipdb.sql.executor.scan.RowAccess;
import io.blipdb.sql.executor.scan.RowLocking;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans the pipeline of one {@link QueryBlock}: joins, grouping, HAVING, windows, DISTINCT, sort, LIMIT, select items.
 * Where each result row stands for one joined row, rows are locked after the sort, so LIMIT bounds the locks.
 */
final class BlockPlanner {
    /** The assumed value of a LIMIT that is a parameter. */
    private static final double TYPICAL_LIMIT = 20;

    /** The assumed number of rows after which an enclosing query stops a nested one. */
    private static final double TYPICAL_NESTED_ROW_COUNT = 1000;

    private static final long ROW_OVERHEAD_BYTES = 128;
    private static final long VALUE_OVERHEAD_BYTES = 48;

    private final QueryBlock block;
    private final JoinPlanner joins;
    private final @Nullable GroupPlanner groups;

    BlockPlanner(QueryBlock block, List<Conjunct> pushedConjuncts) {
        this.block = block;
        this.joins = new JoinPlanner(
                block.state(), block.joins().simplifyOuterJoins(pushedConjuncts), LooseScanPlanner.create(block));
        Grouping grouping = block.grouping();
        this.groups = grouping == null
                ? null
                : new GroupPlanner(
                        grouping, joins, FrameSlots.of(block.joins().getSlots()), this::addLocking, this::addNote);
    }

    Plan planBlock() {
        Plan rows = groups != null
                ? groups.planGroups(block.limit() != null && block.order().isEmpty())
                : planUngroupedRows();
        if (block.order().isEmpty()) {
            return completePipeline(
                    rows, false, groups == null && block.windows().isEmpty());
        }
        List<ColumnOrder> order = ColumnOrder.fromSortKeys(block.order());
        Plan streamed = order == null ? null : planStreamedBlock(order, rows.rowCount());
        Plan sorted = completePipeline(rows, true, false).shareSource();
        return streamed == null ? sorted : chooseOrdering(streamed, sorted);
    }

    private Plan planUngroupedRows() {
        if (!block.order().isEmpty()
                || !block.windows().isEmpty()
                || (block.limit() == null && block.id().selectType() == Explanation.SelectType.PRIMARY)) {
            return joins.planExhaustiveJoin();
        }
        return joins.planPartialJoin(block.limit() == null ? TYPICAL_NESTED_ROW_COUNT : estimateLimit());
    }

    /**
     * Chooses between an index that provides the order and one that evaluates the conditions. Under LIMIT the first is
     * better if many rows match, but reads the whole table if few do, so the choice is left to each execution.
     */
    private Plan chooseOrdering(Plan streamed, Plan sorted) {
        IndexPath filterPath = sorted.drivingPath();
        boolean isSortPredictable =
                filterPath != null && !filterPath.hasUnpredictableSize() && !filterPath.hasLargeSubquery();
        if (sorted.cost() < streamed.cost()
                && (block.limit() == null
                        || isSortPredictable
                        || sorted.findDriversUnusedBy(streamed).isEmpty())) {
            return sorted;
        }
        if (groups != null && block.limit() == null && streamed.mayFetchManyRows()) {
            return sorted;
        }
        double breakEvenCost =
                block.limit() == null ? streamed.cost() : StartChoice.estimateBreakEvenCost(streamed, sorted);
        return joins.addNarrowAlternative(
                limitRowFetches(streamed, sorted), breakEvenCost, sorted, sorted.cost() < streamed.cost());
    }

    /** Fetching most of a table in the order of a secondary index is slower than sorting it, if it fits in memory. */
    private Plan limitRowFetches(Plan streamed, Plan sorted) {
        IndexPath orderPath = streamed.drivingPath();
        IndexPath sortPath = sorted.drivingPath();
        long rowBytes = block.getValues().stream()
                .mapToLong(value -> VALUE_OVERHEAD_BYTES + value.type().getDisplayLength())
                .sum();
        if (orderPath == null
                || sortPath == null
                || !orderPath.fetchesRow()
                || sortPath.fetchesRow()
                || !findLockedTables().isEmpty()
                || sortPath.getRowCount() * (rowBytes + ROW_OVERHEAD_BYTES) > MemoryAccount.PROCESS_LIMIT_BYTES / 8.0) {
            return streamed;
        }
        RowLimit limit = block.limit();
        long breakEvenCount = Math.round(sortPath.getRowCount() / Costs.POINT_READ);
        return limit == null
                ? sorted
                : streamed.addOperator(source -> new LimitChoice(
                        limit,
                        breakEvenCount,
                        source,
                        block.state().getExplanation().buildUnexplained(sorted)));
    }

    /**
     * Returns a plan that takes {@code order} from an index instead of sorting, or null if there is none.
     * {@code maximumRowCount} is the estimate of another plan, which may know the conditions better.
     */
    @Nullable
    Plan planStreamedBlock(List<ColumnOrder> order, double maximumRowCount) {
        if (!block.windows().isEmpty()) {
            return null;
        }
        Plan rows = groups == null ? joins.planOrderedJoin(order) : groups.planOrderedGroups(order);
        return rows == null
                ? null
                : completePipeline(
                        rows.addOperator(Math.min(rows.rowCount(), maximumRowCount), 0, source -> source), false, true);
    }

    private Plan completePipeline(Plan rows, boolean sorts, boolean stopsEarly) {
        double limit = estimateLimit();
        Plan input = stopsEarly ? rows.stopAfter(limit) : rows;
        int sortCount = block.windows().size() + (sorts ? 1 : 0);
        return input.addOperator(
                Math.min(limit, input.rowCount()),
                sortCount * Costs.SORTED_ROW,
                source -> buildPipeline(source, sorts));
    }

    private double estimateLimit() {
        RowLimit limit = block.limit();
        if (limit == null) {
            return Double.MAX_VALUE;
        }
        return limit.count() instanceof Constant(Long count, SqlType _) && count > 0 ? (double) count : TYPICAL_LIMIT;
    }

    private RowSource buildPipeline(RowSource rows, boolean sorts) {
        BitSet liveSlots = block.joins().getSlots();
        boolean locksLast = groups == null && block.windows().isEmpty() && !block.distinct();
        RowSource source = locksLast || groups != null ? rows : addLocking(rows);
        if (block.grouping() != null) {
            block.grouping().collectSlots(liveSlots);
        }
        source = Filter.of(addProjection(source, OutputColumn.Stage.BEFORE_HAVING, liveSlots), block.having());
        for (Window window : block.windows()) {
            source = window.createOperator(source, FrameSlots.of(liveSlots));
            window.functions().keySet().forEach(liveSlots::set);
        }
        source = addProjection(source, OutputColumn.Stage.BEFORE_SORT, liveSlots);
        if (block.distinct()) {
            addNote("Using temporary");
            source = new Distinct(source, new HashKey(block.getValues()), FrameSlots.of(liveSlots));
        }
        RowLimit limit = block.limit();
        if (sorts) {
            addNote("Using filesort");
            source = new Sort(
                    source, block.order(), FrameSlots.of(liveSlots), locksLast && skipsLockedRows() ? null : limit);
        }
        if (locksLast) {
            source = addLocking(addReservation(source, liveSlots));
        }
        return addProjection(limit == null ? source : new Slice(source, limit), OutputColumn.Stage.LAST, liveSlots);
    }

    private RowSource addProjection(RowSource source, OutputColumn.Stage stage, BitSet liveSlots) {
        List<Projection.Computation> computations = OutputColumn.getComputations(block.outputs(), stage);
        computations.forEach(computation -> liveSlots.set(computation.slot()));
        return Projection.of(source, computations);
    }

    private List<RowAccess> findLockedTables() {
        List<RowAccess> accesses = new ArrayList<>();
        for (SourceTable table : block.joins().getAllTables()) {
            if (table.getRelation() instanceof StoredRelation stored
                    && stored.getAccess().isLocking()) {
                accesses.add(stored.getAccess());
            }
        }
        return accesses;
    }

    private boolean skipsLockedRows() {
        return findLockedTables().stream().anyMatch(access -> access.waitPolicy() == LockWaitPolicy.SKIP_LOCKED);
    }

    private RowSource addReservation(RowSource source, BitSet liveSlots) {
        List<RowAccess> tables = findLockedTables();
        if (tables.size() != 1
                || !skipsLockedRows()
                || (block.limit() == null && block.id().selectType() != Explanation.SelectType.PRIMARY)) {
            return source;
        }
        // Omitting a row of an outer-joined table creates a NULL-extended one. No other session locks a temporary row.
        boolean skipsInScan = block.joins().getAllTables().stream()
                .anyMatch(table -> table.getRelation() instanceof StoredRelation stored
                        && stored.getAccess().isLocking()
                        && !table.isOuterJoined()
                        && !stored.getTable().isTemporary());
        return new BatchReservation(
                source,
                tables.getFirst(),
                block.limit(),
                FrameSlots.of(liveSlots),
                skipsInScan,
                skipsInScan ? block.state().findScanInputs() : null);
    }

    private RowSource addLocking(RowSource source) {
        List<RowAccess> tables = findLockedTables();
        return tables.isEmpty() ? source : new RowLocking(source, tables);
    }

    private void addNote(String note) {
        block.state().getExplanation().addNote(block.id(), note);
    }
}
