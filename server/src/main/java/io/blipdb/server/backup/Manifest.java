package io.blipdb.server.backup;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Describes one backup. {@code files} maps the name of each file to its consecutive chunks. */
public record Manifest(BackupPosition position, long seqno, Instant startTime, Map<String, List<Chunk>> files) {
    /** A part of a file, in the object {@code key}. Backups share chunks, and no key is ever written with two contents. */
    public record Chunk(String key, long offset, int sizeBytes, String sha256) {
        boolean hasSizeOf(ObjectStore.Metadata metadata) {
            return metadata.sizeBytes() == sizeBytes + EncryptedObjects.OVERHEAD_BYTES;
        }
    }

    public long computeSizeBytes() {
        return listChunks().stream().mapToLong(Chunk::sizeBytes).sum();
    }

    List<Chunk> listChunks() {
        return files.values().stream().flatMap(List::stream).toList();
    }
}
