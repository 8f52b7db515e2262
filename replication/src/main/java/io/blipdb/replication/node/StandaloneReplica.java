package io.blipdb.replication.node;

import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.storage.Store;
import io.blipdb.storage.memory.MemoryStore;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A complete single-node replication layer without a log, for the warm-up and for tests of the layers above it. */
public final class StandaloneReplica implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StandaloneReplica.class);

    private final Replica replica;

    private StandaloneReplica(Replica replica) {
        this.replica = replica;
    }

    public static StandaloneReplica open(DeltaEvaluator evaluator) {
        return open(new MemoryStore(), evaluator);
    }

    /** Takes ownership of {@code store}. */
    public static StandaloneReplica open(Store store, DeltaEvaluator evaluator) {
        // Never created, since a single node takes no full copy.
        Path transferDirectory = Path.of(System.getProperty("java.io.tmpdir"), "blipdb-" + UUID.randomUUID());
        var options = new ReplicaOptions(transferDirectory, ReplicaOptions.DEFAULT_TRANSFER_BYTES_PER_SECOND);
        Consumer<Throwable> failureHandler = failure -> LOGGER.error("The standalone replica has stopped", failure);
        return new StandaloneReplica(Replica.start(store, new LoopbackGroup(), evaluator, options, failureHandler));
    }

    public TransactionManager getTransactionManager() {
        return replica.getTransactionManager();
    }

    public ChannelService getChannels() {
        return replica.getChannels();
    }

    @Override
    public void close() {
        replica.close();
    }
}
