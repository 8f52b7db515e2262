package io.blipdb.server.backup;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.Optional;

/**
 * The objects under one prefix, with keys that are relative to it. Writes are atomic, and visible to every later read
 * and listing. {@code toString} returns the prefix's URL.
 */
public interface ObjectStore {
    /** {@code entityTag} changes whenever the content is replaced by another. */
    record Metadata(long sizeBytes, String entityTag) {}

    void writeObject(String key, byte[] content) throws IOException;

    /** Writes the object unless it exists. */
    void writeObjectIfAbsent(String key, byte[] content) throws IOException;

    Optional<byte[]> readObject(String key) throws IOException;

    /** Scans the keys in ascending order. The result is no snapshot. */
    NavigableMap<String, Metadata> listObjects(String keyPrefix) throws IOException;

    /** Deletes the object if it exists. */
    void deleteObject(String key) throws IOException;
}
