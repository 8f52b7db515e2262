package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** Applies LIMIT. It stops its input at the last row needed, so that nothing beyond it is read, locked or certified. */
public record Slice(RowSource input, RowLimit limit) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return new Counter(limit.evaluateOffset(frame, context), limit.evaluateEnd(frame, context), consumer)
                .consumeRows(input, frame, context);
    }

    /** Passes on the rows from {@code offset} to {@code end} (exclusive). */
    static final class Counter implements RowConsumer {
        private final long offset;
        private final long end;
        private final RowConsumer consumer;
        private long rowCount;
        private boolean consumerStopped;

        Counter(long offset, long end, RowConsumer consumer) {
            this.offset = offset;
            this.end = end;
            this.consumer = consumer;
        }

        long getRowCount() {
            return rowCount;
        }

        /** Returns false only if the consumer stopped the iteration. */
        boolean consumeRows(RowSource input, @Nullable Object[] frame, StatementContext context) {
            if (end > offset) {
                input.produceRowsFrom(offset, frame, context, this);
            }
            return !consumerStopped;
        }

        @Override
        public boolean acceptRow() {
            consumerStopped = !consumer.acceptRow();
            return ++rowCount < end - offset && !consumerStopped;
        }
    }
}
