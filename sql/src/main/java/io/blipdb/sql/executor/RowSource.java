package io.blipdb.sql.executor;

import org.jspecify.annotations.Nullable;

/**
 * An immutable operator of a plan.
 *
 * <p>One execution of a statement has one <em>frame</em>: an array with a slot for each column of each table, for each
 * computed column and for each piece of operator state, subqueries included. An operator produces a row by writing its
 * own slots and calling the consumer, so joins and correlated subqueries copy nothing.
 */
public interface RowSource {
    /** Passes each row to {@code consumer}. Returns false if the consumer stopped the iteration. */
    boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer);

    /** Like {@link #produceRows}, without the first {@code offset} rows. */
    default boolean produceRowsFrom(
            long offset, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        long[] rowCount = {0};
        return produceRows(frame, context, () -> ++rowCount[0] <= offset || consumer.acceptRow());
    }

    /** Returns the number of rows, and leaves their slots in {@code frame} undefined. */
    default long countRows(@Nullable Object[] frame, StatementContext context) {
        long[] rowCount = {0};
        produceRows(frame, context, () -> ++rowCount[0] > 0);
        return rowCount[0];
    }
}
