package io.blipdb.sql.executor.window;

import io.blipdb.sql.expression.Expression;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** NTILE: numbers buckets whose sizes differ by at most one, the larger ones first. */
public record TileFunction(Expression bucketCount) implements WindowFunction {
    @Override
    public void computeResults(Partition partition, @Nullable Object[] results) {
        long count = partition.evaluateCount(bucketCount, 1, "ntile");
        int start = 0;
        for (long bucket = 1; start < results.length; bucket++) {
            int end = start + (int) (results.length / count) + (bucket <= results.length % count ? 1 : 0);
            Arrays.fill(results, start, end, bucket);
            start = end;
        }
    }
}
