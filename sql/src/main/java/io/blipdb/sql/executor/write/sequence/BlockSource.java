package io.blipdb.sql.executor.write.sequence;

import java.util.concurrent.CompletableFuture;

/** The cluster-wide counter of one table. */
@FunctionalInterface
public interface BlockSource {
    /** Reserves {@code valueCount} values that are at least {@code minimum} and above every earlier reservation. */
    CompletableFuture<ValueBlock> reserveBlock(long minimum, long valueCount);
}
