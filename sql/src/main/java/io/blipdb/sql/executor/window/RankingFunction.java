package io.blipdb.sql.executor.window;

import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The window functions without arguments. A constant has the function's name. */
public enum RankingFunction implements WindowFunction {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST;

    public SqlType getType() {
        return this == PERCENT_RANK || this == CUME_DIST ? SqlType.DOUBLE : SqlType.BIGINT_UNSIGNED;
    }

    @Override
    public void computeResults(Partition partition, @Nullable Object[] results) {
        long peerGroupCount = 0;
        for (int rowIndex = 0; rowIndex < results.length; rowIndex++) {
            int peerStart = partition.getPeerStart(rowIndex);
            if (peerStart == rowIndex) {
                peerGroupCount++;
            }
            results[rowIndex] = switch (this) {
                case ROW_NUMBER -> rowIndex + 1L;
                case RANK -> peerStart + 1L;
                case DENSE_RANK -> peerGroupCount;
                case PERCENT_RANK -> (double) peerStart / Math.max(1, results.length - 1);
                case CUME_DIST -> (double) partition.getPeerEnd(rowIndex) / results.length;
            };
        }
    }
}
