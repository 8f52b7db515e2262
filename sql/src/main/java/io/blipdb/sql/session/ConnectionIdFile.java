package io.blipdb.sql.session;

import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.error.PeriodicTasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries {@link ConnectionIds} over a restart, after which the node greets clients before it knows which of its sessions
 * live on elsewhere. Each of those is listed in the file, or was allocated below the file's counter.
 */
final class ConnectionIdFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionIdFile.class);

    /** How far the saved counter is ahead of the current one. The file is written again after half of that. */
    private static final int COUNTER_MARGIN = 1 << 16;

    /** A random offset below this keeps two starts from one disk snapshot apart. */
    private static final int MAX_START_OFFSET = 1 << 20;

    record Contents(int counter, List<Long> usedIds) {}

    private final Path path;
    private final ConnectionIds ids;
    private final Supplier<List<Long>> openIds;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("connection-ids").daemon().factory());

    private int counterAtSave;

    /** Restores {@code ids}, which must have allocated nothing, from {@code path} if that exists. */
    ConnectionIdFile(Path path, ConnectionIds ids, Supplier<List<Long>> openIds) {
        this.path = path;
        this.ids = ids;
        this.openIds = openIds;
        loadContents();
        saveContents();
        PeriodicTasks.scheduleTask(timer, this::saveIfDue, 1, 1, TimeUnit.SECONDS);
    }

    synchronized void saveIfDue() {
        if (ids.getCounter() - counterAtSave >= COUNTER_MARGIN / 2) {
            saveContents();
        }
    }

    @Override
    public void close() {
        timer.shutdown();
    }

    private void loadContents() {
        try {
            Contents contents = CatalogCodec.decodeRecord(Files.readAllBytes(path), Contents.class);
            contents.usedIds().forEach(ids::reserveId);
            ids.setCounter(contents.counter() + ThreadLocalRandom.current().nextInt(MAX_START_OFFSET));
        } catch (NoSuchFileException absent) {
            LOG.debug("{} does not exist, so connection ids start at a random value", path);
        } catch (IOException | RuntimeException failure) {
            LOG.warn("Cannot read {}, so connection ids start at a random value: {}", path, failure.toString());
        }
    }

    private void saveContents() {
        counterAtSave = ids.getCounter();
        // In this order, an id that is reserved because its session closes meanwhile is in one of the lists.
        List<Long> usedIds = ids.listUsedIds(openIds.get());
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".new");
        try {
            try {
                Files.write(
                        temporaryPath,
                        CatalogCodec.encodeRecord(new Contents(counterAtSave + COUNTER_MARGIN, usedIds)),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.TRUNCATE_EXISTING,
                        StandardOpenOption.SYNC);
                Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException failure) {
                // An outdated counter would repeat recent ids more often than a random one.
                Files.deleteIfExists(path);
                throw failure;
            }
        } catch (IOException failure) {
            LOG.warn("Cannot write {}: {}", path, failure.toString());
        }
    }
}
