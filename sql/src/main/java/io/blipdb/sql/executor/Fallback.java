package io.blipdb.sql.executor;

/**
 * The points at which an execution changes its strategy by the free memory, the amount of data or its thread. No result
 * may depend on them. Each such point asks {@link StatementContext#isForced}, so that a test can reach it with few rows.
 */
public enum Fallback {
    /** A sort writes a run to disk. The overflow of every hash table is sorted too. */
    SORT_SPILL,
    DISTINCT_SPILL,
    /** The rows of new groups wait on disk. */
    GROUP_SPILL,
    /** The further rows of a growing group wait on disk. */
    GROUP_SUSPENSION,
    DISTINCT_COUNT_SPILL,
    WINDOW_PARTITION_SPILL,
    CORRELATED_ROWS_SPILL,
    HASH_TABLE_SPILL,
    /** A join returns from its incomplete hash table to index lookups or scans. */
    HASH_TABLE_ABANDONMENT,
    /** A join or subquery replaces its lookups by a hash table. */
    HASH_TABLE_SWITCH,
    /** A sort under LIMIT discards the rows beyond the limit. */
    SORT_TRUNCATION,
    /** A query takes the other of an ordered index and a sort. */
    LIMIT_ALTERNATIVE,
    /** A query takes an access path without counting the entries of its ranges. */
    RANGE_ALTERNATIVE,
    /** A scan seeks past excluded entries instead of stepping over them. */
    INDEX_SEEK,
    /** A deletion reads a row again instead of buffering it. */
    ROW_REREAD,
    /** An execution leaves the event loop, and starts again on a worker thread. */
    WORKER_THREAD
}
