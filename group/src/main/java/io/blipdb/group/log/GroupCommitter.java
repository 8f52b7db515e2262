package io.blipdb.group.log;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;

/** Hands batches of mutations to the writer, which covers all batches that are queued with one fsync. */
final class GroupCommitter {
    private final LogDirectory directory;
    private final LogWriter writer;
    private final LogExecutors executors;
    private final IntConsumer onBatchesDurable;
    private final Queue<List<Mutation>> batches = new ConcurrentLinkedQueue<>();

    /** A failed fsync may have dropped dirty pages, so a later success would prove nothing. */
    private boolean hasFailed;

    /** {@code onBatchesDurable} runs on the owner's thread with the number of batches that became durable. */
    GroupCommitter(LogDirectory directory, LogWriter writer, LogExecutors executors, IntConsumer onBatchesDurable) {
        this.directory = directory;
        this.writer = writer;
        this.executors = executors;
        this.onBatchesDurable = onBatchesDurable;
    }

    void submit(List<Mutation> batch) {
        batches.add(batch);
        executors.writer().execute(this::commitQueuedBatches);
    }

    private void commitQueuedBatches() {
        int batchCount = batches.size();
        if (batchCount == 0 || hasFailed) {
            return;
        }
        try {
            for (int index = 0; index < batchCount; index++) {
                for (Mutation mutation : batches.remove()) {
                    writer.apply(mutation);
                }
            }
            writer.sync();
            executors.owner().execute(() -> onBatchesDurable.accept(batchCount));
            if (batches.isEmpty()) {
                writer.writeSyncMarker();
            }
        } catch (IOException | RuntimeException | Error e) {
            hasFailed = true;
            executors
                    .onFailure()
                    .accept(new IOException("cannot write the log in " + directory + ": " + e.getMessage(), e));
        }
    }
}
