package io.blipdb.sql.planner.optimizer;

import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.scan.RowAccess;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One use of a base table. Only the columns that expressions read are decoded and certified. */
public final class StoredRelation implements Relation {
    private final PlanningState state;
    private final Table table;
    private final List<IndexLayout> usableIndexes;
    private final List<RelationColumn> columns = new ArrayList<>();
    private final BitSet readColumns = new BitSet();
    /** The read columns that have a use other than {@link #columnTests}. */
    private final BitSet valueColumns = new BitSet();

    private final List<ColumnTest> columnTests = new ArrayList<>();
    private final int frameOffset;
    private RowAccess access = RowAccess.PLAIN;

    private record ColumnTest(int position, Conjunct conjunct) {}

    /** Creates a relation whose conditions and order may be evaluated with {@code usableIndexes}. */
    public StoredRelation(PlanningState state, Table table, List<IndexLayout> usableIndexes) {
        this.state = state;
        this.table = table;
        this.usableIndexes = usableIndexes;
        this.frameOffset = state.allocateSlots(table.getColumns().size());
        for (int position = 0; position < table.getColumns().size(); position++) {
            columns.add(new RelationColumn(describeColumn(position), frameOffset + position));
        }
    }

    private ResultColumn describeColumn(int position) {
        Column column = table.getColumns().get(position);
        boolean uniqueKey = false;
        boolean multipleKey = false;
        for (Index index : table.getIndexes()) {
            if (!index.isPrimary() && index.parts().getFirst().columnPosition() == position) {
                boolean isUniqueColumn = index.unique() && index.parts().size() == 1;
                uniqueKey |= isUniqueColumn;
                multipleKey |= !isUniqueColumn;
            }
        }
        boolean primaryKey = table.getPrimaryIndex().getColumnPositions().contains(position);
        ResultColumn.Origin origin = new ResultColumn.Origin(
                table.getDatabaseName(),
                table.getName(),
                table.getName(),
                column.name(),
                primaryKey,
                uniqueKey,
                multipleKey,
                column.isAutoIncrement(),
                false,
                false);
        return new ResultColumn(column.name(), column.type(), column.nullable(), origin);
    }

    /** Returns the key columns of the usable indexes, in the order of the table. */
    public List<Column> listIndexedColumns() {
        return usableIndexes.stream()
                .flatMap(layout -> layout.getIndex().getColumnPositions().stream())
                .distinct()
                .sorted()
                .map(table.getColumns()::get)
                .toList();
    }

    public Table getTable() {
        return table;
    }

    public RowAccess getAccess() {
        return access;
    }

    /** Reads the rows in {@code mode}, and keeps their keys, and their stored values if {@code keepsValue}. */
    public void setLocking(LockMode mode, LockWaitPolicy waitPolicy, boolean keepsValue) {
        access = new RowAccess(
                mode, waitPolicy, state.allocateSlot(), keepsValue ? state.allocateSlot() : RowAccess.NO_SLOT, false);
    }

    /** See {@link RowAccess#isSemiConsistent}. It follows {@link #setLocking}. */
    public void enableSemiConsistentReads() {
        access = new RowAccess(access.lockMode(), access.waitPolicy(), access.keySlot(), access.valueSlot(), true);
    }

    PlanningState getState() {
        return state;
    }

    int getFrameOffset() {
        return frameOffset;
    }

    public boolean hasReadColumns() {
        return !readColumns.isEmpty();
    }

    BitSet getReadColumns() {
        return readColumns;
    }

    @Override
    public List<RelationColumn> getColumns() {
        return columns;
    }

    @Override
    public void markColumnRead(int position) {
        readColumns.set(position);
        valueColumns.set(position);
    }

    @Override
    public void markColumnTested(int position, Conjunct conjunct) {
        readColumns.set(position);
        columnTests.add(new ColumnTest(position, conjunct));
    }

    public List<String> listReadColumnNames() {
        return readColumns.stream()
                .mapToObj(position -> table.getColumns().get(position).name())
                .toList();
    }

    /** Returns the read columns, without those that only conjuncts use for which {@code isEnforced} holds. */
    BitSet findDecodedColumns(Predicate<Conjunct> isEnforced) {
        BitSet decoded = (BitSet) valueColumns.clone();
        for (ColumnTest test : columnTests) {
            if (!decoded.get(test.position) && !isEnforced.test(test.conjunct)) {
                decoded.set(test.position);
            }
        }
        return decoded;
    }

    @Override
    public void collectSlots(BitSet slots) {
        readColumns.stream().forEach(position -> slots.set(frameOffset + position));
        IntStream.of(access.keySlot(), access.valueSlot())
                .filter(slot -> slot != RowAccess.NO_SLOT)
                .forEach(slots::set);
    }

    @Override
    public void addDeterminedColumns(BitSet columnPositions) {
        addDeterminedColumns(columnPositions, _ -> false);
    }

    /** Also takes a nullable column as part of a key if {@code isNullRejected} holds for its slot. */
    void addDeterminedColumns(BitSet columnPositions, IntPredicate isNullRejected) {
        for (Index index : table.getIndexes()) {
            if (index.unique()
                    && !OutdatedValues.mayHaveDuplicates(table, index)
                    && index.getColumnPositions().stream()
                            .allMatch(position -> columnPositions.get(position)
                                    && (!table.getColumns().get(position).nullable()
                                            || isNullRejected.test(frameOffset + position)))) {
                columnPositions.set(0, columns.size());
            }
        }
    }

    @Override
    public Plan planAccess(List<Restriction> restrictions) {
        return createSelector().chooseAccess(restrictions);
    }

    @Override
    public @Nullable Plan planOrderedAccess(List<Restriction> restrictions, List<ColumnOrder> order) {
        return createSelector().chooseOrderedAccess(restrictions, order);
    }

    TableStatistics getStatistics() {
        return TableStatistics.of(table, state.getContext().getTransactionManager());
    }

    double estimateEqualitySelectivity(int slot) {
        return getStatistics().estimateEqualitySelectivity(table, slot - frameOffset);
    }

    /** Returns whether the column in {@code slot} alone is the primary key. */
    public boolean isPrimaryKey(int slot) {
        return table.getPrimaryIndex().getColumnPositions().equals(List.of(slot - frameOffset))
                && !OutdatedValues.mayHaveDuplicates(table, table.getPrimaryIndex());
    }

    IndexSelector createSelector() {
        return new IndexSelector(this, usableIndexes);
    }
}
