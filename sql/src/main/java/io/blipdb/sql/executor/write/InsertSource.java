package io.blipdb.sql.executor.write;

import io.blipdb.sql.executor.write.table.WriteContext;
import org.jspecify.annotations.Nullable;

/** Where the rows of an {@link InsertStatement} come from. */
public interface InsertSource {
    /** The rows of one execution. Their number is known in advance, so that their generated ids are consecutive. */
    record Rows(long rowCount, WriteContext.RowOrigin origin, RowReader reader) {}

    @FunctionalInterface
    interface RowReader {
        /** Stores the values of the next row in {@code row}, which holds the constant defaults. */
        void readRow(@Nullable Object[] row);
    }

    Rows openRows(@Nullable Object[] frame, WriteContext context);
}
