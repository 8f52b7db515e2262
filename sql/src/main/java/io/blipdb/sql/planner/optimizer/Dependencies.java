package io.blipdb.sql.planner.optimizer;

/** 64-bit sets of what an expression depends on, seen from one query block. The low bits are the block's tables. */
public final class Dependencies {
    public static final int MAXIMUM_TABLE_COUNT = 61;

    /** The value is constant during one execution of the statement. */
    public static final long NONE = 0;

    public static final long TABLES = (1L << MAXIMUM_TABLE_COUNT) - 1;

    /** A value that the block computes after its joins, such as an aggregate. */
    public static final long COMPUTED = 1L << 61;

    /** A row of an enclosing query block, or the current iteration of a recursion. */
    public static final long OUTER = 1L << 62;

    /** A value that can change at each evaluation, such as RAND(). */
    public static final long VOLATILE = 1L << 63;

    private Dependencies() {}

    public static boolean isSubset(long dependencies, long available) {
        return (dependencies & ~available) == 0;
    }
}
