package io.blipdb.sql.executor.scan;

import io.blipdb.replication.RowReservation;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.MemoryReservation;
import io.blipdb.sql.executor.operator.RowLimit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Precedes {@link RowLocking} under SKIP LOCKED. It reads ahead, so that one request to the lock server can find the
 * first available rows among many candidates, and then passes on all rows unchanged.
 */
public record BatchReservation(
        RowSource input, RowAccess table, @Nullable RowLimit limit, FrameSlots slots) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        long rowCount = limit == null ? Long.MAX_VALUE : limit.evaluateEnd(frame, context);
        RowReservation reservation = context.getTransaction().beginReservation(rowCount, table.lockMode());
        List<@Nullable Object[]> candidates = new ArrayList<>();
        boolean[] isReserved = {false};
        RowConsumer completion = () -> {
            isReserved[0] = true;
            reservation.complete();
            // The last candidate is the current row, so the input finds its slots as it left them.
            return slots.replayRows(candidates, frame, context, consumer);
        };
        try (MemoryReservation memory = new MemoryReservation(context)) {
            boolean completed = input.produceRows(frame, context, () -> {
                if (isReserved[0]) {
                    return consumer.acceptRow();
                }
                candidates.add(slots.saveValues(frame));
                memory.reserveRow(candidates.getLast());
                return !(frame[table.keySlot()] instanceof byte[] key)
                        || reservation.offerKey(key)
                        || completion.acceptRow();
            });
            return isReserved[0] ? completed : completion.acceptRow();
        }
    }
}
