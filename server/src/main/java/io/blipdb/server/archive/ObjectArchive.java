package io.blipdb.server.archive;

import static com.google.common.io.Files.getFileExtension;

import io.blipdb.server.backup.EncryptedObjects;
import io.blipdb.server.backup.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An encrypted archive in object storage, with the files {@code archive/CLUSTER_ID/HISTORY/EXTENSION/NAME}. Objects
 * cannot be moved, so each rollback adds a marker {@code archive/CLUSTER_ID/abandoned-HISTORY}, and the current history
 * is their number. Thread-safe.
 */
public final class ObjectArchive implements Archive {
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
    public void checkAvailable() throws IOException {
        openObjects(true);
    }

    @Override
    public boolean hasCluster(long clusterId) throws IOException {
        String prefix = findHistoryPrefix(clusterId);
        return !store.listObjects(prefix + getFileExtension(ArchiveLayout.TIMES_SUFFIX))
                        .isEmpty()
                || !store.listObjects(prefix).isEmpty();
    }

    @Override
    public List<ArchiveFile> listFiles(long clusterId, String extension) throws IOException {
        EncryptedObjects encrypted = openObjects(false);
        Map<String, ArchiveFile> filesByKey = new HashMap<>();
        for (String versionKey : store.listObjects(findHistoryPrefix(clusterId) + extension + "/")
                .keySet()) {
            ObjectFile file = ObjectFile.ofVersion(encrypted, versionKey);
            filesByKey.put(file.key(), file);
        }
        return List.copyOf(filesByKey.values());
    }

    @Override
    public RecordWriter createFile(long clusterId, String name) throws IOException {
        return ObjectFile.createFile(
                openObjects(true), findHistoryPrefix(clusterId) + getFileExtension(name) + "/" + name);
    }

    @Override
    public Archive abandonHistory(long clusterId) throws IOException {
        int history = countAbandonedHistories(clusterId);
        store.writeObject(getMarkerPrefix(clusterId) + history, new byte[0]);
        return new ObjectArchive(store, passphrase, OptionalInt.of(history));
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

    private String findHistoryPrefix(long clusterId) throws IOException {
        int history = abandonedHistory.isPresent() ? abandonedHistory.getAsInt() : countAbandonedHistories(clusterId);
        return getClusterPrefix(clusterId) + history + "/";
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
