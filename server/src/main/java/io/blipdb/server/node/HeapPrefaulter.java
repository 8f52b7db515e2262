package io.blipdb.server.node;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the kernel, and a hypervisor below it, provide the pages into which the heap grows next, so that an event loop
 * does not wait for them. On Linux ZGC keeps its heap in a memory file that it fills from the start, and reading a
 * mapping of that file allocates its pages without changing them.
 */
final class HeapPrefaulter {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapPrefaulter.class);
    private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
    private static final String HEAP_FILE_NAME = "/memfd:java_heap";

    private boolean isUnsupported;
    private long prefaultedBytes;

    /** Allocates the pages from {@code fromBytes} to {@code toBytes} that no earlier call has covered. */
    void prefaultRange(long fromBytes, long toBytes) {
        long startBytes = Math.max(fromBytes, prefaultedBytes);
        if (isUnsupported || startBytes >= toBytes) {
            return;
        }
        try (FileChannel channel = FileChannel.open(findHeapFile());
                Arena arena = Arena.ofConfined()) {
            channel.map(FileChannel.MapMode.READ_ONLY, startBytes, toBytes - startBytes, arena)
                    .load();
            prefaultedBytes = toBytes;
        } catch (IOException failure) {
            isUnsupported = true;
            LOGGER.info("The heap is not prefaulted: {}", failure.toString());
        }
    }

    private static Path findHeapFile() throws IOException {
        try (Stream<Path> descriptors = Files.list(DESCRIPTOR_DIRECTORY)) {
            return descriptors
                    .filter(HeapPrefaulter::isHeapFile)
                    .findFirst()
                    .orElseThrow(() -> new NoSuchFileException(HEAP_FILE_NAME));
        }
    }

    private static boolean isHeapFile(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().startsWith(HEAP_FILE_NAME);
        } catch (IOException descriptorClosed) {
            return false;
        }
    }
}
