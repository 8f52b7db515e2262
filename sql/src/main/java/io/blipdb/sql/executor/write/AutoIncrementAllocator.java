package io.blipdb.sql.executor.write;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.write.sequence.AutoIncrementSequence;
import io.blipdb.sql.executor.write.sequence.StoredCounter;
import java.util.concurrent.Executor;

/** The AUTO_INCREMENT sequences of one node. Thread-safe. */
public final class AutoIncrementAllocator {
    /** Evicting a sequence only leaves a gap, and it discards those of dropped tables. */
    private static final int MAX_SEQUENCE_COUNT = 10_000;

    private final LoadingCache<Integer, AutoIncrementSequence> sequences;

    public AutoIncrementAllocator(TransactionManager transactionManager, Executor reservationExecutor) {
        sequences = Caffeine.newBuilder()
                .maximumSize(MAX_SEQUENCE_COUNT)
                .build(id -> new AutoIncrementSequence(new StoredCounter(transactionManager, id, reservationExecutor)));
    }

    public AutoIncrementSequence getSequence(Table table) {
        return sequences.get(table.getDefinition().autoIncrementId());
    }
}
