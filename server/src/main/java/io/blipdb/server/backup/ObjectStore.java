package io.blipdb.server.backup;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The objects under one prefix, with keys that are relative to it. Writes are atomic, and visible to every later read
 * and listing. {@code toString} returns the prefix's URL.
 */
public interface ObjectStore {
    /** {@code entityTag} changes whenever the content is replaced by another. */
    record Metadata(long sizeBytes, String entityTag) {}

    @FunctionalInterface
    interface Visitor {
        /** Returns whether the scan continues. */
        boolean visitObject(String key, Metadata metadata) throws IOException;
    }

    void writeObject(String key, byte[] content) throws IOException;

    /** Writes the object unless it exists. */
    void writeObjectIfAbsent(String key, byte[] content) throws IOException;

    Optional<byte[]> readObject(String key) throws IOException;

    /** Visits the keys in ascending order, in constant memory. The scan is no snapshot. */
    void scanObjects(String keyPrefix, Visitor visitor) throws IOException;

    /** Collects the result of {@link #scanObjects}. */
    default NavigableMap<String, Metadata> listObjects(String keyPrefix) throws IOException {
        NavigableMap<String, Metadata> objects = new TreeMap<>();
        scanObjects(keyPrefix, (key, metadata) -> {
            objects.put(key, metadata);
            return true;
        });
        return objects;
    }

    default boolean hasObjects(String keyPrefix) throws IOException {
        var isFound = new AtomicBoolean();
        scanObjects(keyPrefix, (_, _) -> {
            isFound.set(true);
            return false;
        });
        return isFound.get();
    }

    /** Deletes the object if it exists. */
    void deleteObject(String key) throws IOException;
}
