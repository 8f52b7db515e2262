package io.blipdb.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.blipdb.storage.NativeFunction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The memory file in which ZGC keeps the heap on Linux. The JVM gives it huge pages only if an administrator has
 * enabled them for shared memory, whereas a process may request them with {@code MADV_COLLAPSE} since Linux 6.1. One
 * thread uses this class, and its read-only mapping cannot change the heap.
 */
final class HeapFile {
    static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
    private static final String FILE_NAME = "/memfd:java_heap";

    private static final int PROT_NONE = 0;
    private static final int PROT_READ = 1;
    private static final int MAP_SHARED_FIXED = 0x11;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MAP_FAILED = -1;
    private static final int MADV_POPULATE_READ = 22;
    private static final int MADV_COLLAPSE = 25;

    private final NativeFunction mmap =
            new NativeFunction("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private final NativeFunction madvise = new NativeFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    private final int descriptor;

    /** A huge page needs an aligned address, which {@code FileChannel.map} does not provide. */
    private final long mappingAddress;

    /** Throws {@link NoSuchFileException} on another operating system or with another collector. */
    HeapFile() throws IOException {
        descriptor = findDescriptor();
        long reservedAddress = mapRange(0, 2 * HUGE_PAGE_BYTES, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1, 0);
        mappingAddress = Math.ceilDiv(reservedAddress, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    }

    /** Allocates {@link #HUGE_PAGE_BYTES} at {@code offset}, a multiple of it, as one page if the kernel has one. */
    void allocateRange(long offset) throws IOException {
        var _ = mapRange(mappingAddress, HUGE_PAGE_BYTES, PROT_READ, MAP_SHARED_FIXED, descriptor, offset);
        // Only a range that has at least one page can be collapsed.
        if (!adviseMapping(1, MADV_POPULATE_READ)) {
            throw new IOException("MADV_POPULATE_READ failed; it needs Linux 5.14");
        }
        if (!adviseMapping(HUGE_PAGE_BYTES, MADV_COLLAPSE)) {
            var _ = adviseMapping(HUGE_PAGE_BYTES, MADV_POPULATE_READ);
        }
    }

    private boolean adviseMapping(long sizeBytes, int advice) throws IOException {
        return madvise.call(mappingAddress, sizeBytes, advice) == 0;
    }

    private long mapRange(long address, long sizeBytes, int protection, int flags, int fileDescriptor, long offset)
            throws IOException {
        long result = mmap.call(address, sizeBytes, protection, flags, fileDescriptor, offset);
        if (result == MAP_FAILED) {
            throw new IOException("mmap of " + sizeBytes + " bytes at offset " + offset + " failed");
        }
        return result;
    }

    private static int findDescriptor() throws IOException {
        try (Stream<Path> descriptors = Files.list(DESCRIPTOR_DIRECTORY)) {
            return descriptors
                    .filter(HeapFile::isHeapFile)
                    .map(path -> Integer.valueOf(path.getFileName().toString()))
                    .findFirst()
                    .orElseThrow(() -> new NoSuchFileException(FILE_NAME));
        }
    }

    private static boolean isHeapFile(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().startsWith(FILE_NAME);
        } catch (IOException descriptorClosed) {
            return false;
        }
    }
}
