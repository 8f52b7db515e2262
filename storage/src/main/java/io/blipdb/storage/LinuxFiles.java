package io.blipdb.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileSystems;
import java.nio.file.Path;

/** File operations of Linux that Java lacks. Elsewhere, and if the kernel refuses them, they have no effect. */
public final class LinuxFiles {
    private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
    private static final int O_RDONLY = 0;
    private static final int O_WRONLY = 1;
    private static final int FALLOC_FL_KEEP_SIZE = 1;
    private static final int POSIX_FADV_DONTNEED = 4;

    // The layout of struct statvfs on 64-bit Linux, in 8-byte words.
    private static final int STATVFS_WORD_COUNT = 14;
    private static final int F_FILES_INDEX = 5;
    private static final int F_FAVAIL_INDEX = 7;

    /** Linked on first use, since other systems lack some of them. */
    private static final class Functions {
        static final NativeFunction OPEN = new NativeFunction("open", JAVA_INT, ADDRESS, JAVA_INT);
        static final NativeFunction ADVISE =
                new NativeFunction("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final NativeFunction ALLOCATE =
                new NativeFunction("posix_fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
        static final NativeFunction RESERVE =
                new NativeFunction("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
        static final NativeFunction STATVFS = new NativeFunction("statvfs", JAVA_INT, ADDRESS, ADDRESS);
        static final NativeFunction CLOSE = new NativeFunction("close", JAVA_INT, JAVA_INT);
    }

    private LinuxFiles() {}

    /** Frees the cached pages of {@code file} that are already on the disk. */
    public static void evictCachedPages(Path file) throws IOException {
        if (isSupported(file)) {
            callWithDescriptor(Functions.ADVISE, file, O_RDONLY, 0L, 0L, POSIX_FADV_DONTNEED);
        }
    }

    /** Allocates disk blocks for the first {@code sizeBytes} of {@code file}, without writing them. */
    static void allocateBlocks(Path file, long sizeBytes) throws IOException {
        if (isSupported(file)) {
            callWithDescriptor(Functions.ALLOCATE, file, O_WRONLY, 0L, sizeBytes);
        }
    }

    /** Like {@link #allocateBlocks}, but the size of {@code file} stays, so that appended bytes use the blocks. */
    public static void reserveBlocks(Path file, long sizeBytes) throws IOException {
        if (isSupported(file)) {
            callWithDescriptor(Functions.RESERVE, file, O_WRONLY, FALLOC_FL_KEEP_SIZE, 0L, sizeBytes);
        }
    }

    /** Returns the free inodes of the volume of {@code file}, or {@code Long.MAX_VALUE} if it reports no limit. */
    public static long countFreeInodes(Path file) throws IOException {
        if (!isSupported(file)) {
            return Long.MAX_VALUE;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment statistics = arena.allocate(JAVA_LONG, STATVFS_WORD_COUNT);
            boolean hasLimit = Functions.STATVFS.call(arena.allocateFrom(file.toString()), statistics) == 0
                    && statistics.getAtIndex(JAVA_LONG, F_FILES_INDEX) > 0;
            long freeCount = statistics.getAtIndex(JAVA_LONG, F_FAVAIL_INDEX);
            return hasLimit && freeCount >= 0 ? freeCount : Long.MAX_VALUE;
        }
    }

    private static boolean isSupported(Path file) {
        return IS_LINUX && file.getFileSystem().equals(FileSystems.getDefault());
    }

    private static void callWithDescriptor(NativeFunction function, Path file, int openFlags, Object... arguments)
            throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Functions.OPEN.call(arena.allocateFrom(file.toString()), openFlags);
            if (descriptor >= 0) {
                var _ = function.call(Lists.asList(descriptor, arguments).toArray());
                var _ = Functions.CLOSE.call(descriptor);
            }
        }
    }
}
