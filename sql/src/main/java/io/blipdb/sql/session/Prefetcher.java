package io.blipdb.sql.session;

import org.jspecify.annotations.Nullable;

/**
 * Loads objects into the CPU's cache. With thousands of connections, each request finds the objects of its own out of the
 * cache, and reaches them through one another, so that their misses follow each other. Read from one array, they
 * overlap. See {@code journal/statement-path.md}.
 */
public final class Prefetcher {
    private Prefetcher() {}

    public static void loadObjects(@Nullable Object[] objects) {
        for (Object object : objects) {
            loadObject(object);
        }
    }

    public static void loadObject(@Nullable Object object) {
        // Java has no prefetch instruction, and the compiler removes a load whose result is unused.
        if (object instanceof Prefetcher) {
            throw new AssertionError("Prefetcher has no instances");
        }
    }
}
