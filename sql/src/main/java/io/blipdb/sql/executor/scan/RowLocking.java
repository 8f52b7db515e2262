package io.blipdb.sql.executor.scan;

import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.LockedRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Locks the stored rows that make up each input row, and omits the input rows that SKIP LOCKED skips. */
public record RowLocking(RowSource input, List<RowAccess> tables) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return input.produceRows(frame, context, () -> {
            for (RowAccess table : tables) {
                if (frame[table.keySlot()] instanceof byte[] key && !tryLockRow(key, table, context)) {
                    return true;
                }
            }
            return consumer.acceptRow();
        });
    }

    private static boolean tryLockRow(byte[] key, RowAccess table, StatementContext context) {
        LockedRows lockedRows = table.waitPolicy() == LockWaitPolicy.SKIP_LOCKED ? context.findLockedRows() : null;
        boolean isLocked = (lockedRows == null || lockedRows.isEligible(key))
                && context.getTransaction().lockRow(key, table.lockMode(), table.waitPolicy());
        if (isLocked && lockedRows != null) {
            lockedRows.addRow(key);
        }
        return isLocked;
    }
}
