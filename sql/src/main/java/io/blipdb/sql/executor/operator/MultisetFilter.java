package io.blipdb.sql.executor.operator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/**
 * INTERSECT ALL or EXCEPT ALL of inputs that write the same slots. Each right row matches at most one left row. A
 * {@link Distinct} left input gives the forms without ALL.
 */
public record MultisetFilter(RowSource left, RowSource right, HashKey key, boolean keepsMatches) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        Multiset<Object> rightKeys = HashMultiset.create();
        try (MemoryReservation memory = new MemoryReservation(context)) {
            right.produceRows(frame, context, () -> {
                Object rowKey = key.computeGroupKey(frame, context);
                if (rightKeys.add(rowKey, 1) == 0) {
                    memory.reserveHashEntry(rowKey);
                }
                return true;
            });
            return left.produceRows(
                    frame,
                    context,
                    () -> rightKeys.remove(key.computeGroupKey(frame, context)) != keepsMatches
                            || consumer.acceptRow());
        }
    }
}
