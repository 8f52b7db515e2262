package io.blipdb.sql.planner.optimizer;

/**
 * The estimates for a subquery whose values can be the keys of an index lookup.
 *
 * @param plan produces all values
 * @param testCost the cost of evaluating the subquery for one outer row instead
 */
record KeySubquery(Plan plan, double testCost) {
    /** Returns the cost of filtering {@code rowCount} rows. Many tests are served by a hash table. */
    double estimateFilterCost(double rowCount) {
        return Math.min(rowCount * testCost, 2 * plan.cost() + rowCount);
    }
}
