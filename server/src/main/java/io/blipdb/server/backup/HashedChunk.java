package io.blipdb.server.backup;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A part of a local file. {@code sha256} identifies it, which a file's name does not, since every store numbers its files.
 * {@code crc32c} checks its second read, at a tenth of the cost.
 */
record HashedChunk(String fileName, long offset, int sizeBytes, String sha256, HashCode crc32c) {
    static final int MAX_BYTES = 8 << 20;

    /** Fits the CPU's cache, so that hashing does not displace the node's data from it. */
    private static final int BUFFER_BYTES = 64 << 10;

    /** Maps the name of each of {@code files} to its consecutive chunks. */
    static Map<String, List<HashedChunk>> hashFiles(BackupFiles files) throws IOException {
        Map<String, List<HashedChunk>> hashedFiles = new ConcurrentHashMap<>();
        ParallelTasks.processAll(files.getFileNames(), fileName -> {
            List<HashedChunk> chunks = new ArrayList<>();
            long fileBytes = files.getSizeBytes(fileName);
            for (long offset = 0; offset < fileBytes; offset += MAX_BYTES) {
                chunks.add(hashRange(files, fileName, offset, (int) Math.min(MAX_BYTES, fileBytes - offset)));
            }
            hashedFiles.put(fileName, chunks);
        });
        return new TreeMap<>(hashedFiles);
    }

    /** Throws if the content differs from the one that was hashed. */
    byte[] readContent(BackupFiles files) throws IOException {
        byte[] content = new byte[sizeBytes];
        for (int start = 0; start < sizeBytes; start += BUFFER_BYTES) {
            files.readRange(
                    fileName,
                    offset + start,
                    ByteBuffer.wrap(content, start, Math.min(BUFFER_BYTES, sizeBytes - start)));
        }
        if (!Hashing.crc32c().hashBytes(content).equals(crc32c)) {
            throw new IOException("two reads of %s differ after offset %d".formatted(fileName, offset));
        }
        return content;
    }

    private static HashedChunk hashRange(BackupFiles files, String fileName, long offset, int sizeBytes)
            throws IOException {
        Hasher sha256 = Hashing.sha256().newHasher();
        Hasher crc32c = Hashing.crc32c().newHasher();
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int start = 0; start < sizeBytes; start += BUFFER_BYTES) {
            int lengthBytes = Math.min(BUFFER_BYTES, sizeBytes - start);
            files.readRange(fileName, offset + start, ByteBuffer.wrap(buffer, 0, lengthBytes));
            sha256.putBytes(buffer, 0, lengthBytes);
            crc32c.putBytes(buffer, 0, lengthBytes);
        }
        return new HashedChunk(fileName, offset, sizeBytes, sha256.hash().toString(), crc32c.hash());
    }
}
