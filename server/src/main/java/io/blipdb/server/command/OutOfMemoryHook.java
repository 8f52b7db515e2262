package io.blipdb.server.command;

import io.blipdb.storage.NativeFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;

/**
 * No Java code runs once the heap is exhausted, so the launcher gives the JVM a shell command for that case. It creates the
 * file that an environment variable names, which only the node can derive from its configuration.
 */
final class OutOfMemoryHook {
    private static final String VARIABLE_NAME = "BLIPDB_OUT_OF_MEMORY_FILE";

    private OutOfMemoryHook() {}

    /** The launcher has defined the variable, so the C library replaces one pointer, which is safe beside other threads. */
    static void setFile(Path file) throws IOException {
        var setenv = new NativeFunction(
                "setenv", ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.ADDRESS, ValueLayout.JAVA_INT);
        try (Arena arena = Arena.ofConfined()) {
            String path = file.toAbsolutePath().toString();
            if (setenv.call(arena.allocateFrom(VARIABLE_NAME), arena.allocateFrom(path), 1) != 0) {
                throw new IOException("cannot set " + VARIABLE_NAME + " to " + path);
            }
        }
    }
}
