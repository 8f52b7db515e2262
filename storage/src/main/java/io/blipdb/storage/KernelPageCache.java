package io.blipdb.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.FileSystems;
import java.nio.file.Path;

/** Advice to Linux about its page cache. Elsewhere, and if the kernel refuses it, it has no effect. */
public final class KernelPageCache {
    private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;

    /** Linked on first use, since other systems lack {@code posix_fadvise}. */
    private static final class Functions {
        static final NativeFunction OPEN = new NativeFunction("open", JAVA_INT, ADDRESS, JAVA_INT);
        static final NativeFunction ADVISE =
                new NativeFunction("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final NativeFunction CLOSE = new NativeFunction("close", JAVA_INT, JAVA_INT);
    }

    private KernelPageCache() {}

    /** Frees the cached pages of {@code file} that are already on the disk. */
    public static void evictFile(Path file) throws IOException {
        if (!IS_LINUX || !file.getFileSystem().equals(FileSystems.getDefault())) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Functions.OPEN.call(arena.allocateFrom(file.toString()), O_RDONLY);
            if (descriptor >= 0) {
                var _ = Functions.ADVISE.call(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
                var _ = Functions.CLOSE.call(descriptor);
            }
        }
    }
}
