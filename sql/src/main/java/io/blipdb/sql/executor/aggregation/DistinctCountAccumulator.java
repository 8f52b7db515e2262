package io.blipdb.sql.executor.aggregation;

import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.HashKey;
import io.blipdb.sql.executor.operator.KeyedRows;
import io.blipdb.sql.executor.operator.MemoryReservation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.function.aggregate.Accumulator;
import io.blipdb.sql.function.aggregate.Aggregate;
import io.blipdb.sql.type.SqlType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * COUNT(DISTINCT). Keys that do not fit in memory wait on disk. It is never a window function, so it has one result.
 */
public final class DistinctCountAccumulator implements Accumulator {
    private final HashKey key;
    private final Set<Object> seenKeys = new HashSet<>();
    private long retainedBytes;
    private long overflowCount;
    private @Nullable KeyedRows overflow;

    private DistinctCountAccumulator(HashKey key) {
        this.key = key;
    }

    public static Aggregate createAggregate(List<Expression> arguments) {
        HashKey key = new HashKey(arguments);
        return new Aggregate(SqlType.BIGINT, false, () -> new DistinctCountAccumulator(key));
    }

    @Override
    public long addRow(@Nullable Object[] row, EvaluationContext context) {
        Object rowKey = key.computeJoinKey(row, context);
        if (rowKey == null) {
            return 0;
        }
        if (overflow != null) {
            if (!seenKeys.contains(rowKey)) {
                overflow.addRow(rowKey, new Object[0]);
            }
            return 0;
        }
        long sizeBytes = seenKeys.add(rowKey) ? MemoryReservation.estimateHashEntryBytes(rowKey) : 0;
        retainedBytes += sizeBytes;
        if (context instanceof StatementContext statement
                && (statement.getMemoryAccount().shouldSpill(retainedBytes)
                        || statement.isForced(Fallback.DISTINCT_COUNT_SPILL))) {
            overflow = new KeyedRows(0, statement);
        }
        return sizeBytes;
    }

    @Override
    public Object getResult(EvaluationContext context) {
        if (overflow != null) {
            try (KeyedRows rows = overflow) {
                overflow = null;
                rows.visitRows((_, isFirstOfKey) -> {
                    overflowCount += isFirstOfKey ? 1 : 0;
                    return true;
                });
            }
        }
        return seenKeys.size() + overflowCount;
    }
}
