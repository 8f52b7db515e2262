package io.blipdb.storage.rocks;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Inserts a batch into the memtable. A large batch is partitioned by key, so that writers need no mutual order. */
final class ParallelWriter implements AutoCloseable {
    /** Below this many mutations per writer, waking a thread costs more than it saves. */
    private static final int MIN_PARTITION_SIZE = 192;

    private final int writerCount;
    private final ExecutorService helpers;
    private final WriteOptions options = new WriteOptions().setDisableWAL(true).setMemtableInsertHintPerBatch(true);

    ParallelWriter(int writerCount) {
        this.writerCount = writerCount;
        this.helpers = Executors.newFixedThreadPool(
                writerCount,
                Thread.ofPlatform().daemon().name("store-writer-", 1).factory());
    }

    /** Returns the pool, which has a thread to spare for a caller of {@link #write}. */
    Executor getExecutor() {
        return helpers;
    }

    /** Returns the approximate number of memtable bytes used. */
    long write(Database database, List<Mutation> mutations) {
        long sizeBytes = 0;
        int startIndex = 0;
        for (int index = 0; index < mutations.size(); index++) {
            if (mutations.get(index) instanceof Mutation.DeleteRange deletion) {
                sizeBytes += writePoints(database, mutations.subList(startIndex, index));
                sizeBytes += writePartition(database, List.of(deletion));
                startIndex = index + 1;
            }
        }
        return sizeBytes + writePoints(database, mutations.subList(startIndex, mutations.size()));
    }

    private long writePoints(Database database, List<Mutation> mutations) {
        int partitionCount = Math.min(writerCount, mutations.size() / MIN_PARTITION_SIZE);
        if (partitionCount <= 1) {
            return writePartition(database, mutations);
        }
        List<CompletableFuture<Long>> results = new ArrayList<>();
        for (List<Mutation> partition : partitionByKey(mutations, partitionCount)) {
            Executor executor = results.size() < partitionCount - 1 ? helpers : Runnable::run;
            results.add(CompletableFuture.supplyAsync(() -> writePartition(database, partition), executor));
        }
        try {
            return results.stream().mapToLong(CompletableFuture::join).sum();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof StorageException cause ? cause : failure;
        }
    }

    private static List<List<Mutation>> partitionByKey(List<Mutation> mutations, int partitionCount) {
        List<List<Mutation>> partitions = new ArrayList<>();
        for (int index = 0; index < partitionCount; index++) {
            partitions.add(new ArrayList<>(2 * mutations.size() / partitionCount));
        }
        for (Mutation mutation : mutations) {
            // Ignoring the low bits keeps adjacent keys together, where the insert hint saves a search.
            partitions
                    .get((Arrays.hashCode(mutation.key()) >>> 4) % partitionCount)
                    .add(mutation);
        }
        return partitions;
    }

    private long writePartition(Database database, List<Mutation> mutations) {
        var encoder = new BatchEncoder(mutations);
        return database.execute(rocks -> {
            while (encoder.hasNextBatch()) {
                try (var batch = new WriteBatch(encoder.encodeNextBatch())) {
                    rocks.write(options, batch);
                }
            }
            return encoder.getMemtableBytes();
        });
    }

    @Override
    public void close() {
        helpers.close();
        options.close();
    }
}
