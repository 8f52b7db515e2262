package io.blipdb.sql.executor.window;

import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.ZeroDates;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One end of a window frame. */
public sealed interface FrameBound {
    /** Returns for each row the index of its frame's first row, or with {@code isEnd} the index after its last. */
    int[] computeIndexes(Partition partition, boolean isEnd);

    /** UNBOUNDED PRECEDING as a start, and UNBOUNDED FOLLOWING as an end. */
    record Unbounded() implements FrameBound {
        @Override
        public int[] computeIndexes(Partition partition, boolean isEnd) {
            return mapRows(partition, _ -> isEnd ? partition.size() : 0);
        }
    }

    /** CURRENT ROW of a RANGE frame. */
    record Peers() implements FrameBound {
        @Override
        public int[] computeIndexes(Partition partition, boolean isEnd) {
            return mapRows(partition, isEnd ? partition::getPeerEnd : partition::getPeerStart);
        }
    }

    /** A number of rows before or after the current row. */
    record RowOffset(Expression offset, boolean following) implements FrameBound {
        @Override
        public int[] computeIndexes(Partition partition, boolean isEnd) {
            long distance = partition.evaluateCount(offset, 0, "ROWS");
            long shift = (following ? distance : -distance) + (isEnd ? 1 : 0);
            return mapRows(partition, rowIndex -> Math.clamp(rowIndex + shift, 0, partition.size()));
        }
    }

    /** The position of {@code limit}, the ORDER BY {@code key} plus or minus an offset. Both have the same type. */
    record ValueOffset(SortKey key, Expression limit, boolean following) implements FrameBound {
        @Override
        public int[] computeIndexes(Partition partition, boolean isEnd) {
            Comparator<@Nullable Object> comparator = key.createComparator();
            int lastSkippedOrder = isEnd ? 0 : -1;
            int[] indexes = new int[partition.size()];
            int index = 0;
            for (int rowIndex = 0; rowIndex < indexes.length; rowIndex++) {
                Object limitValue = partition.evaluateAt(rowIndex, limit);
                if (limitValue == null) {
                    Object keyValue = partition.evaluateAt(rowIndex, key.expression());
                    if (keyValue != null && !ZeroDates.isZero(keyValue)) {
                        // The limit is beyond the range of its type, and so beyond every key but NULL.
                        indexes[rowIndex] = findEndOfValues(partition);
                        continue;
                    }
                    limitValue = keyValue;
                }
                while (index < indexes.length
                        && comparator.compare(partition.evaluateAt(index, key.expression()), limitValue)
                                <= lastSkippedOrder) {
                    index++;
                }
                indexes[rowIndex] = index;
            }
            return indexes;
        }

        /** Returns the index of the first key that is not NULL, or with {@code following} the index after the last. */
        private int findEndOfValues(Partition partition) {
            if (following) {
                int lastIndex = partition.size() - 1;
                return partition.evaluateAt(lastIndex, key.expression()) == null
                        ? partition.getPeerStart(lastIndex)
                        : partition.size();
            }
            return partition.evaluateAt(0, key.expression()) == null ? partition.getPeerEnd(0) : 0;
        }
    }

    private static int[] mapRows(Partition partition, IntUnaryOperator function) {
        int[] indexes = new int[partition.size()];
        Arrays.setAll(indexes, function);
        return indexes;
    }
}
