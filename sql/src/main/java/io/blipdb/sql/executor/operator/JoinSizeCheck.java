package io.blipdb.sql.executor.operator;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** Fails a SELECT whose {@code estimatedRowCount} exceeds {@code max_join_size}, unless {@code sql_big_selects} is on. */
public record JoinSizeCheck(RowSource input, double estimatedRowCount) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        if (estimatedRowCount > context.getMaxJoinSize()) {
            throw new SqlException(ErrorCode.TOO_BIG_SELECT);
        }
        return input.produceRows(frame, context, consumer);
    }
}
