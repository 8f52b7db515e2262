package io.blipdb.sql.planner.optimizer;

import java.util.List;

/** A table or an outer-joined group, as a unit of join ordering. */
interface JoinInput {
    long getTableMask();

    /** Returns the mask of the tables that must be joined first. */
    long getPrecedingTables();

    /** Returns whether a condition links the input to the values in {@code available}. */
    default boolean isConnectedTo(long available) {
        return true;
    }

    /**
     * Plans the input as the inner side of a join, with the conditions that become evaluable there.
     *
     * @param available the {@link Dependencies} whose values are in the frame
     * @param runCount the estimated number of outer rows, over which a set-up cost is spread
     */
    Plan planStep(long available, double runCount);

    /** Returns the conjuncts that depend on {@code tableMask} and otherwise only on {@code available}. */
    static List<Conjunct> findEvaluableConjuncts(List<Conjunct> conjuncts, long tableMask, long available) {
        return conjuncts.stream()
                .filter(conjunct -> (conjunct.dependencies() & tableMask) != 0
                        && Dependencies.isSubset(conjunct.dependencies(), available | tableMask))
                .toList();
    }
}
