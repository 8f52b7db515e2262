package io.blipdb.server.backup;

import io.blipdb.server.backup.BackupCatalog.Completion;
import io.blipdb.server.backup.Manifest.Chunk;
import io.blipdb.server.backup.ObjectStore.Metadata;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads one backup, without a lock. Its manifest protects its chunks from {@link BackupPruner}, so it is written
 * before them. A reused chunk is protected without interruption, since the backup that it came from still exists once
 * this manifest does.
 */
public final class BackupUploader {
    public record Result(String name, long sizeBytes, long uploadedBytes) {}

    private record NewChunk(String key, HashedChunk source) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(BackupUploader.class);

    private final BackupCatalog catalog;
    private final BackupFiles files;
    private final Map<String, String> reusableKeysByDigest = new HashMap<>();
    private final Set<String> parentNames = new HashSet<>();
    private final List<NewChunk> newChunks = new ArrayList<>();

    private BackupUploader(BackupCatalog catalog, BackupFiles files) {
        this.catalog = catalog;
        this.files = files;
    }

    /** With {@code isFull}, the backup shares no chunk with an earlier one. */
    public static Result uploadBackup(
            BackupCatalog catalog,
            BackupFiles files,
            BackupPosition position,
            long seqno,
            Instant startTime,
            boolean isFull)
            throws IOException {
        return new BackupUploader(catalog, files).uploadFiles(position, seqno, startTime, isFull);
    }

    private Result uploadFiles(BackupPosition position, long seqno, Instant startTime, boolean isFull)
            throws IOException {
        Map<String, List<HashedChunk>> hashedFiles = HashedChunk.hashFiles(files);
        NavigableMap<String, Boolean> names = catalog.listNames();
        catalog.checkClusterId(names, position.clusterId());
        String name = BackupCatalog.generateName(names);
        if (!isFull) {
            findReusableChunks(names);
        }
        var manifest = new Manifest(position, seqno, startTime, assignKeys(name, hashedFiles));
        catalog.writeManifest(name, manifest);
        try {
            // Of two clusters that both found the prefix empty, at least one sees the other's manifest here.
            catalog.checkConcurrentBackups(names.keySet(), position.clusterId());
        } catch (IllegalArgumentException refusal) {
            catalog.deleteBackup(name);
            throw refusal;
        }
        for (String parentName : parentNames) {
            if (!catalog.hasManifest(parentName)) {
                catalog.deleteBackup(name);
                return uploadBackup(catalog, files, position, seqno, startTime, isFull);
            }
        }
        ParallelTasks.processAll(
                newChunks,
                chunk -> catalog.getObjects()
                        .writeObject(chunk.key(), chunk.source().readContent(files)));
        completeBackup(name, manifest);
        long uploadedBytes = newChunks.stream()
                .mapToLong(chunk -> chunk.source().sizeBytes())
                .sum();
        return new Result(name, manifest.computeSizeBytes(), uploadedBytes);
    }

    /** Takes the newest complete backup and the incomplete ones after it, so an interrupted upload resumes. */
    private void findReusableChunks(NavigableMap<String, Boolean> names) throws IOException {
        Map<String, Metadata> storedChunks = catalog.listChunks();
        for (Map.Entry<String, Boolean> entry : names.descendingMap().entrySet()) {
            try {
                addReusableChunks(entry.getKey(), entry.getValue(), storedChunks);
            } catch (DamagedObjectException failure) {
                LOGGER.warn("Reusing nothing of the backup {}: {}", entry.getKey(), failure.getMessage());
            }
            if (entry.getValue()) {
                return;
            }
        }
    }

    private void addReusableChunks(String parentName, boolean isComplete, Map<String, Metadata> storedChunks)
            throws IOException {
        Map<String, String> entityTags =
                isComplete ? catalog.readCompletion(parentName).entityTags() : Map.of();
        for (Chunk chunk : catalog.readManifest(parentName).listChunks()) {
            Metadata metadata = storedChunks.get(chunk.key());
            // An incomplete backup may not have confirmed that its own parents exist, so only its own chunks count.
            if (metadata != null
                    && chunk.hasSizeOf(metadata)
                    && (isComplete
                            ? metadata.entityTag().equals(entityTags.get(chunk.key()))
                            : chunk.key().startsWith(BackupCatalog.getChunkPrefix(parentName)))) {
                reusableKeysByDigest.putIfAbsent(chunk.sha256(), chunk.key());
                parentNames.add(parentName);
            }
        }
    }

    private Map<String, List<Chunk>> assignKeys(String name, Map<String, List<HashedChunk>> hashedFiles) {
        Map<String, List<Chunk>> keyedFiles = new TreeMap<>();
        hashedFiles.forEach((fileName, hashedChunks) -> {
            List<Chunk> chunks = new ArrayList<>();
            for (HashedChunk hashed : hashedChunks) {
                String newKey = BackupCatalog.getChunkPrefix(name) + newChunks.size();
                String key = reusableKeysByDigest.getOrDefault(hashed.sha256(), newKey);
                chunks.add(new Chunk(key, hashed.offset(), hashed.sizeBytes(), hashed.sha256()));
                if (key.equals(newKey)) {
                    newChunks.add(new NewChunk(key, hashed));
                }
            }
            keyedFiles.put(fileName, chunks);
        });
        return keyedFiles;
    }

    private void completeBackup(String name, Manifest manifest) throws IOException {
        Map<String, Metadata> storedChunks = catalog.listChunks();
        Map<String, String> entityTags = new TreeMap<>();
        for (Chunk chunk : manifest.listChunks()) {
            entityTags.put(chunk.key(), catalog.getEntityTag(chunk, storedChunks));
        }
        catalog.getObjects().checkHeaderUnchanged();
        if (!catalog.hasManifest(name)) {
            throw new IOException("the backup " + name + " was deleted before it was complete");
        }
        catalog.writeCompletion(name, new Completion(entityTags));
    }
}
