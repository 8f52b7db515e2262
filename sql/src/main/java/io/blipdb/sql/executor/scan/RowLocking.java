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
        // Requested before the first row, so that a read without rows is recorded too.
        LockedRows statementRows = skipsLockedRows() ? context.findLockedRows() : null;
        return input.produceRows(frame, context, () -> {
            for (RowAccess table : tables) {
                if (frame[table.keySlot()] instanceof byte[] key && !tryLockRow(key, table, statementRows, context)) {
                    return true;
                }
            }
            return consumer.acceptRow();
        });
    }

    private boolean skipsLockedRows() {
        for (RowAccess table : tables) {
            if (table.waitPolicy() == LockWaitPolicy.SKIP_LOCKED) {
                return true;
            }
        }
        return false;
    }

    private static boolean tryLockRow(
            byte[] key, RowAccess table, @Nullable LockedRows statementRows, StatementContext context) {
        LockedRows lockedRows = table.waitPolicy() == LockWaitPolicy.SKIP_LOCKED ? statementRows : null;
        boolean isLocked = (lockedRows == null || lockedRows.isEligible(key))
                && context.getTransaction().lockRow(key, table.lockMode(), table.waitPolicy());
        if (isLocked && lockedRows != null) {
            lockedRows.addRow(key);
        }
        return isLocked;
    }
}
