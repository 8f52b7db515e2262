package io.blipdb.sql.executor.scan;

import com.google.common.base.Equivalence;
import com.google.common.collect.Lists;
import io.blipdb.replication.LockWaitPolicy;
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
 * Precedes {@link RowLocking} under SKIP LOCKED. It reads ahead, so that one lock request can find the first available rows
 * among many candidates, and then passes on those that are not skipped.
 *
 * @param skipsInScan whether the scans of {@code table} may omit locked rows before they load them
 * @param scanInputs null if no other statement can use the rows of {@code input}
 */
public record BatchReservation(
        RowSource input,
        RowAccess table,
        @Nullable RowLimit limit,
        FrameSlots slots,
        boolean skipsInScan,
        @Nullable ScanInputs scanInputs)
        implements RowSource {
    /** Returns the reservation that reads the rows of {@code access} and lets its scans omit locked ones, or null. */
    static @Nullable RowReservation findReservation(RowAccess access, StatementContext context) {
        return access.waitPolicy() == LockWaitPolicy.SKIP_LOCKED
                ? (RowReservation) context.getExecutionCache().get(access)
                : null;
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        long rowCount = limit == null ? Long.MAX_VALUE : limit.evaluateEnd(frame, context);
        try (RowReservation reservation = context.getTransaction().beginReservation(rowCount, table.lockMode())) {
            // A shared scan would miss the program's own writes, or show them to other transactions.
            List<Object> sharedRows = scanInputs == null || context.isInProgram()
                    ? null
                    : reservation.shareScan(
                            scanInputs.createKey(Equivalence.identity().wrap(this), context), scanInputs.keyspaceId());
            if (sharedRows == null) {
                return scanRows(reservation, frame, context, consumer);
            }
            boolean needsMoreRows = slots.replayRows(
                    Lists.transform(sharedRows, row -> (@Nullable Object[]) row), frame, context, consumer);
            if (needsMoreRows) {
                reservation.complete();
            }
            return needsMoreRows;
        }
    }

    private boolean scanRows(
            RowReservation reservation, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        List<@Nullable Object[]> candidates = new ArrayList<>();
        boolean[] isReserved = {false};
        long warningCount = context.getWarningCount();
        RowConsumer completion = () -> {
            isReserved[0] = true;
            if (context.getWarningCount() != warningCount) {
                reservation.stopSharing();
            }
            reservation.complete();
            // The last candidate is the current row, so the input finds its slots as it left them.
            return slots.replayRows(candidates, frame, context, consumer);
        };
        if (skipsInScan) {
            context.getExecutionCache().put(table, reservation);
        }
        try (MemoryReservation memory = new MemoryReservation(context)) {
            boolean completed = input.produceRows(frame, context, () -> {
                if (isReserved[0]) {
                    return consumer.acceptRow();
                }
                candidates.add(slots.saveValues(frame));
                memory.reserveRow(candidates.getLast());
                return !(frame[table.keySlot()] instanceof byte[] key)
                        || reservation.offerRow(key, candidates.getLast())
                        || completion.acceptRow();
            });
            return isReserved[0] ? completed : completion.acceptRow();
        } finally {
            context.getExecutionCache().remove(table);
        }
    }
}
