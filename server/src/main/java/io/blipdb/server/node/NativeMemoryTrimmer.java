package io.blipdb.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes malloc return its free pages when the process nears its memory limit. glibc keeps what compactions and the JIT
 * compiler have freed, which was 231 MiB on a 1 GiB node (journal/recovery.md). A node with room to spare is left alone,
 * since trimmed pages must be faulted in again.
 */
final class NativeMemoryTrimmer {
    private static final Logger LOGGER = LoggerFactory.getLogger(NativeMemoryTrimmer.class);
    private static final Path STATUS_FILE = Path.of("/proc/self/status");
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final int THRESHOLD_PERCENT = 75;

    private NativeMemoryTrimmer() {}

    static void startThread(long memoryBytes) {
        if (Files.isReadable(STATUS_FILE)) {
            Thread.ofPlatform()
                    .name("memory-trimmer")
                    .daemon()
                    .start(() -> trimAbove(memoryBytes / 100 * THRESHOLD_PERCENT));
        }
    }

    /** Calls glibc directly, because the JVM's own command for it delays safepoints by 40 to 60 ms. */
    @SuppressWarnings("restricted")
    private static void trimAbove(long thresholdBytes) {
        try {
            Linker linker = Linker.nativeLinker();
            MemorySegment trimFunction = linker.defaultLookup().findOrThrow("malloc_trim");
            MethodHandle trim = linker.downcallHandle(trimFunction, FunctionDescriptor.of(JAVA_INT, JAVA_LONG));
            while (true) {
                Thread.sleep(CHECK_INTERVAL);
                if (readUnreclaimableBytes() > thresholdBytes) {
                    trim.invoke(0L);
                }
            }
        } catch (Throwable e) {
            LOGGER.warn("Cannot return unused native memory to the operating system: {}", e.toString());
        }
    }

    /** ZGC's heap counts as shared memory. */
    private static long readUnreclaimableBytes() throws IOException {
        return Files.readAllLines(STATUS_FILE).stream()
                .filter(line -> line.startsWith("RssAnon:") || line.startsWith("RssShmem:"))
                .mapToLong(line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) << 10)
                .sum();
    }
}
