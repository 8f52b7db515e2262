package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** Applies LIMIT. It stops its input at the last row needed, so that nothing beyond it is read, locked or certified. */
public record Slice(RowSource input, RowLimit limit) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        Counter counter =
                new Counter(limit.evaluateOffset(frame, context), limit.evaluateEnd(frame, context), consumer);
        if (counter.end > counter.offset) {
            input.produceRows(frame, context, counter);
        }
        return !counter.consumerStopped;
    }

    private static final class Counter implements RowConsumer {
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

        @Override
        public boolean acceptRow() {
            consumerStopped = ++rowCount > offset && !consumer.acceptRow();
            return !consumerStopped && rowCount < end;
        }
    }
}
