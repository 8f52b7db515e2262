package io.blipdb.sql.planner.optimizer;

/** The constants of the cost model. The unit of cost is the time to read one row in a sequential scan. */
final class Costs {
    static final double POINT_READ = 5;
    static final double SEEK = 12;

    /**
     * How much longer point reads take than their cost says. With the true cost, join ordering would scan
     * small tables, and so certify all their rows.
     */
    static final double LOOKUP_DISCOUNT = 2;

    /**
     * Following a secondary index entry to its row. The value is deliberately below the time that this takes: whatever
     * a transaction reads is certified, so the narrower index is better than the slightly faster one.
     */
    static final double ROW_FETCH = 0.9;

    /** Added to the cost of reading a whole table, however small: the scan conflicts with every write to it. */
    static final double FULL_SCAN_PENALTY = 1000;

    static final double HASH_INSERTION = 1.5;
    static final double BUFFERED_ROW = 0.2;
    static final double SORTED_ROW = 2;
    static final double GROUPED_ROW = 0.3;

    /** The fraction of rows that have one value of a column, unless a sample shows it to be less. */
    static final double EQUALITY_SELECTIVITY = 0.1;

    private Costs() {}
}
