package io.blipdb.sql.executor.write;

/** How a write statement alternates between reading and writing, which its stored programs can observe. */
public enum EvaluationOrder {
    /** It computes all values before its first write. */
    VALUES_FIRST,
    /** It finds all rows first, and computes the values of each just before it writes that. */
    ROWS_FIRST,
    /** It writes each row before it looks for the next. */
    ROW_BY_ROW,
    /** MySQL goes row by row, but only the rows that remain after a handled error can show that. */
    UNOBSERVED
}
