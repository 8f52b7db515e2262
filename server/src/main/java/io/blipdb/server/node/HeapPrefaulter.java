package io.blipdb.server.node;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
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

    private static final long MAPPING_BYTES = 4 << 20;

    /** A safepoint waits for one step, which takes a millisecond where a hypervisor has to provide the pages. */
    private static final long STEP_BYTES = 256 << 10;

    /** Limits the thread to a tenth of a core. Unpaced, it took a core from the event loops for up to half a second. */
    private static final int PAUSE_PER_WORK_RATIO = 9;

    private final Thread thread =
            Thread.ofPlatform().name("heap-prefaulter").daemon().unstarted(this::runLoop);
    private volatile long goalBytes;
    private volatile long prefaultedBytes;

    private HeapPrefaulter() {}

    static HeapPrefaulter start() {
        HeapPrefaulter prefaulter = new HeapPrefaulter();
        prefaulter.thread.start();
        return prefaulter;
    }

    /** Has the pages between the committed heap and {@code newGoalBytes} allocated in the background. */
    void setGoalBytes(long newGoalBytes) {
        goalBytes = newGoalBytes;
        LockSupport.unpark(thread);
    }

    long getPrefaultedBytes() {
        return prefaultedBytes;
    }

    private void runLoop() {
        try (FileChannel heapFile = FileChannel.open(findHeapFile())) {
            long offset = 0;
            while (true) {
                offset = Math.max(offset, Runtime.getRuntime().totalMemory());
                if (offset + MAPPING_BYTES <= goalBytes) {
                    prefaultRange(heapFile, offset);
                    offset += MAPPING_BYTES;
                    prefaultedBytes = offset;
                } else {
                    LockSupport.park();
                }
            }
        } catch (IOException failure) {
            LOGGER.info("The heap is not prefaulted: {}", failure.toString());
        }
    }

    private static void prefaultRange(FileChannel heapFile, long offset) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mapping = heapFile.map(FileChannel.MapMode.READ_ONLY, offset, MAPPING_BYTES, arena);
            for (long stepOffset = 0; stepOffset < MAPPING_BYTES; stepOffset += STEP_BYTES) {
                long startNanos = System.nanoTime();
                mapping.asSlice(stepOffset, STEP_BYTES).load();
                LockSupport.parkNanos(PAUSE_PER_WORK_RATIO * (System.nanoTime() - startNanos));
            }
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
