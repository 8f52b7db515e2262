package io.blipdb.sql.executor.scan;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Locks the stored rows that make up each input row, and omits the input rows that SKIP LOCKED skips. */
public record RowLocking(RowSource input, List<RowAccess> tables) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return input.produceRows(frame, context, () -> {
            for (RowAccess table : tables) {
                if (frame[table.keySlot()] instanceof byte[] key
                        && !context.getTransaction().lockRow(key, table.lockMode(), table.waitPolicy())) {
                    return true;
                }
            }
            return consumer.acceptRow();
        });
    }
}
