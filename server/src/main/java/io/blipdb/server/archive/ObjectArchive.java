package io.blipdb.server.archive;

import static com.google.common.io.Files.getFileExtension;

import io.blipdb.server.backup.EncryptedObjects;
import io.blipdb.server.backup.ObjectStore;
import io.blipdb.server.backup.ParallelTasks.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An encrypted archive in object storage, with the files {@code archive/CLUSTER_ID/HISTORY/EXTENSION/NAME}. Objects
 * cannot be moved, so each rollback adds a marker {@code archive/CLUSTER_ID/abandoned-HISTORY}, and the current history
 * is their number. Thread-safe.
 */
public final class ObjectArchive implements Archive {
    private final class ObjectHistory implements ArchiveHistory {
        private final EncryptedObjects encrypted;
        private final long clusterId;
        private final int number;

        ObjectHistory(long clusterId) throws IOException {
            this.clusterId = clusterId;
            encrypted = openObjects(true);
            number = findHistoryNumber(clusterId);
        }

        @Override
        public void checkCurrent() throws IOException {
            // Without its header, no object of the prefix can be decrypted.
            if (!encrypted.isHeaderUnchanged()) {
                throw new ArchiveChangedException("the header object of " + store + " was deleted or replaced");
            }
            if (store.readObject(getMarkerPrefix(clusterId) + number).isPresent()) {
                throw new ArchiveChangedException("history %d of %s was abandoned".formatted(number, store));
            }
        }

        @Override
        public RecordWriter createFile(String name) {
            return ObjectFile.createFile(
                    encrypted, getHistoryPrefix(clusterId, number) + getFileExtension(name) + "/" + name, this);
        }

        @Override
        public Archive abandonFiles() throws IOException {
            store.writeObject(getMarkerPrefix(clusterId) + number, new byte[0]);
            return new ObjectArchive(store, passphrase, OptionalInt.of(number));
        }
    }

    /** Opening with a wrong passphrase takes as much time and memory as with the right one. */
    private static final Duration REFUSAL_DURATION = Duration.ofSeconds(30);

    private final ObjectStore store;
    private final String passphrase;
    private final OptionalInt abandonedHistory;
    private @Nullable EncryptedObjects objects;
    private @Nullable IllegalArgumentException refusal;
    private long refusalNanos;

    /** Sends no request. Without {@code abandonedHistory} it is the current archive. */
    public ObjectArchive(ObjectStore store, String passphrase, OptionalInt abandonedHistory) {
        this.store = store;
        this.passphrase = passphrase;
        this.abandonedHistory = abandonedHistory;
    }

    /** Requests are billed, and each sync of a file repeats its earlier records. */
    @Override
    public Limits getLimits() {
        return new Limits(Duration.ofSeconds(1), 16 << 20, 128 << 10);
    }

    @Override
    public ArchiveHistory openHistory(long clusterId) throws IOException {
        return new ObjectHistory(clusterId);
    }

    @Override
    public boolean hasCluster(long clusterId) throws IOException {
        return store.hasObjects(getHistoryPrefix(clusterId, findHistoryNumber(clusterId)));
    }

    @Override
    public void scanFiles(long clusterId, String extension, Task<ArchiveFile> task) throws IOException {
        EncryptedObjects encrypted = openObjects(false);
        // The versions of a file are adjacent, and the longest is the last.
        var previousVersion = new AtomicReference<@Nullable ObjectFile>();
        store.scanObjects(getHistoryPrefix(clusterId, findHistoryNumber(clusterId)) + extension + "/", (key, _) -> {
            var version = new ObjectFile(encrypted, key);
            ObjectFile previous = previousVersion.getAndSet(version);
            if (previous != null && !previous.getName().equals(version.getName())) {
                task.processItem(previous);
            }
            return true;
        });
        ObjectFile lastVersion = previousVersion.get();
        if (lastVersion != null) {
            task.processItem(lastVersion);
        }
    }

    @Override
    public List<Archive> listAbandonedArchives(long clusterId) throws IOException {
        return IntStream.range(0, abandonedHistory.isPresent() ? 0 : countAbandonedHistories(clusterId))
                .<Archive>mapToObj(history -> new ObjectArchive(store, passphrase, OptionalInt.of(history)))
                .toList();
    }

    @Override
    public String toString() {
        return abandonedHistory.isPresent()
                ? store + "/" + ArchiveLayout.ABANDONED_PREFIX + abandonedHistory.getAsInt()
                : store.toString();
    }

    private synchronized EncryptedObjects openObjects(boolean initializesPrefix) throws IOException {
        if (objects != null && objects.isHeaderUnchanged()) {
            return objects;
        }
        if (refusal != null && System.nanoTime() - refusalNanos < REFUSAL_DURATION.toNanos()) {
            throw refusal;
        }
        try {
            objects = initializesPrefix
                    ? EncryptedObjects.openOrInitialize(store, passphrase)
                    : EncryptedObjects.openExisting(store, passphrase);
            return objects;
        } catch (IllegalArgumentException failure) {
            refusal = failure;
            refusalNanos = System.nanoTime();
            throw failure;
        }
    }

    private int findHistoryNumber(long clusterId) throws IOException {
        return abandonedHistory.isPresent() ? abandonedHistory.getAsInt() : countAbandonedHistories(clusterId);
    }

    private static String getHistoryPrefix(long clusterId, int number) {
        return getClusterPrefix(clusterId) + number + "/";
    }

    private int countAbandonedHistories(long clusterId) throws IOException {
        return store.listObjects(getMarkerPrefix(clusterId)).size();
    }

    private static String getMarkerPrefix(long clusterId) {
        return getClusterPrefix(clusterId) + ArchiveLayout.ABANDONED_PREFIX;
    }

    private static String getClusterPrefix(long clusterId) {
        return EncryptedObjects.ARCHIVE_PREFIX + ArchiveLayout.formatClusterId(clusterId) + "/";
    }
}
