package io.blipdb.server.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.server.backup.Manifest.Chunk;
import io.blipdb.server.backup.ObjectStore.Metadata;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * Deletes old backups, and then the chunks that no manifest names. It takes no lock, and may pause or stop anywhere: a
 * chunk that no manifest names is never used again. See journal/backups-in-object-storage.md.
 */
public final class BackupPruner {
    public record Result(int deletedBackupCount, long deletedBytes) {}

    /** An incomplete backup counts as running for this long. */
    static final Duration UPLOAD_TIMEOUT = Duration.ofDays(7);

    private BackupPruner() {}

    /** Deletes each backup that {@code keepCount} later complete ones supersede, unless it may be running. */
    public static Result pruneBackups(BackupCatalog catalog, int keepCount, Instant now) throws IOException {
        checkArgument(keepCount > 0, "--keep must be at least 1, got %s", keepCount);
        List<String> expiredNames = findExpiredBackups(catalog, keepCount, now);
        for (String name : expiredNames) {
            catalog.deleteBackup(name);
        }
        return new Result(expiredNames.size(), deleteUnusedChunks(catalog));
    }

    private static List<String> findExpiredBackups(BackupCatalog catalog, int keepCount, Instant now)
            throws IOException {
        NavigableMap<String, Boolean> names = catalog.listNames();
        Map<String, Metadata> storedChunks = catalog.listChunks();
        List<String> expiredNames = new ArrayList<>();
        List<Manifest> keptManifests = new ArrayList<>();
        for (Map.Entry<String, Boolean> entry : names.descendingMap().entrySet()) {
            String name = entry.getKey();
            boolean isComplete = entry.getValue();
            if (countSupersedingBackups(catalog, name, keptManifests) < keepCount) {
                if (isComplete) {
                    checkChunksUnchanged(catalog, name, storedChunks);
                    keptManifests.add(catalog.readManifest(name));
                }
            } else if (isComplete
                    || catalog.readManifest(name)
                            .startTime()
                            .plus(UPLOAD_TIMEOUT)
                            .isBefore(now)) {
                expiredNames.addFirst(name);
            }
        }
        return expiredNames;
    }

    /** Names do not order concurrent backups, which can be of other clusters or have earlier data. */
    private static long countSupersedingBackups(BackupCatalog catalog, String name, List<Manifest> laterManifests)
            throws IOException {
        try {
            Manifest manifest = catalog.readManifest(name);
            return laterManifests.stream()
                    .filter(later ->
                            later.position().clusterId() == manifest.position().clusterId()
                                    && later.seqno() >= manifest.seqno())
                    .count();
        } catch (DamagedObjectException _) {
            // A backup without a readable manifest cannot be restored, so any later one supersedes it.
            return laterManifests.size();
        }
    }

    /** A damaged backup must not displace an older one. */
    private static void checkChunksUnchanged(BackupCatalog catalog, String name, Map<String, Metadata> storedChunks)
            throws IOException {
        try {
            Map<String, String> entityTags = catalog.readCompletion(name).entityTags();
            for (Chunk chunk : catalog.readManifest(name).listChunks()) {
                if (!catalog.getEntityTag(chunk, storedChunks).equals(entityTags.get(chunk.key()))) {
                    throw new DamagedObjectException(catalog.getStore(), chunk.key(), "was replaced");
                }
            }
        } catch (DamagedObjectException failure) {
            throw new IOException(
                    "nothing was pruned, since the backup %s would remain and is damaged: %s. Create a new backup, and keep only later ones"
                            .formatted(name, failure.getMessage()),
                    failure);
        }
    }

    /** Lists the chunks before the manifests, since a backup writes them in the opposite order. */
    private static long deleteUnusedChunks(BackupCatalog catalog) throws IOException {
        Map<String, Metadata> unusedChunks = catalog.listChunks();
        for (String name : catalog.listNames().keySet()) {
            // A manifest that has vanished since the listing ends the run: an unlisted backup may have taken its
            // chunks.
            catalog.readManifest(name).listChunks().forEach(chunk -> unusedChunks.remove(chunk.key()));
        }
        ParallelTasks.processAll(unusedChunks.keySet(), catalog.getStore()::deleteObject);
        return unusedChunks.values().stream().mapToLong(Metadata::sizeBytes).sum();
    }
}
