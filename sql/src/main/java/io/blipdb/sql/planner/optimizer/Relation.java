package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.LazyValue;
import io.blipdb.sql.expression.RowValue;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table or a bound query: columns in frame slots, and ways to produce its rows. */
public interface Relation {
    List<RelationColumn> getColumns();

    /**
     * Returns the cheapest plan, which may omit rows that fail {@code restrictions}. Call it only after all expressions
     * that read the relation are bound.
     */
    Plan planAccess(List<Restriction> restrictions);

    /** Like {@link #planAccess}, for a plan that streams its rows in {@code order}. Returns null if there is none. */
    default @Nullable Plan planOrderedAccess(List<Restriction> restrictions, List<ColumnOrder> order) {
        return null;
    }

    /** Adds to {@code columnPositions} the columns whose values follow from the values of those already in it. */
    default void addDeterminedColumns(BitSet columnPositions) {}

    /** Returns whether the rows, and not only their order, can depend on the order in which a plan reads its input. */
    default boolean dependsOnRowOrder() {
        return false;
    }

    /** Records that an expression reads the column. */
    default void markColumnRead(int position) {}

    /** Records that {@code conjunct} reads the column. It needs no value if an index range enforces it. */
    default void markColumnTested(int position, Conjunct conjunct) {
        markColumnRead(position);
    }

    /**
     * Offers a condition on the columns in {@code slots}, which the caller enforces. Plans may omit the rows that fail
     * it.
     */
    default void offerCondition(Expression condition, BitSet slots) {}

    /**
     * Declares that the reader evaluates each column with its {@link #findLazyValue}, and buffers rows only by
     * {@link #collectSlots}. A query may then leave its select items to the reader, which excludes rows first.
     */
    default void deferComputations() {}

    /** Returns whether this is a single SELECT, whose columns are its select items. */
    default boolean isQueryBlock() {
        return false;
    }

    /** Returns whether this is a query whose rows are the joined rows of its tables. */
    default boolean isMerged() {
        return false;
    }

    /** Returns what computes the column at its first use, or null if each produced row holds its value. */
    default @Nullable LazyValue findLazyValue(int position) {
        return null;
    }

    /** Declares that the order of the rows does not matter. */
    default void discardOrder() {}

    /** Adds the frame slots that make up a row to {@code slots}. */
    default void collectSlots(BitSet slots) {
        getColumns().forEach(column -> slots.set(column.slot()));
    }

    default List<RowValue> getValues() {
        return getColumns().stream().map(RelationColumn::toValue).toList();
    }
}
