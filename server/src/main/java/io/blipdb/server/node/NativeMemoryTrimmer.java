package io.blipdb.server.node;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes malloc return its free pages when the process nears its memory limit. glibc keeps what compactions and the JIT
 * compiler have freed, which was 231 MiB on a 1 GiB node (journal/recovery.md). A node with room to spare is left
 * alone, since trimmed pages must be faulted in again.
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

    private static void trimAbove(long thresholdBytes) {
        try {
            ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
            while (true) {
                Thread.sleep(CHECK_INTERVAL);
                if (readUnreclaimableBytes() > thresholdBytes) {
                    ManagementFactory.getPlatformMBeanServer().invoke(commands, "systemTrimNativeHeap", null, null);
                }
            }
        } catch (IOException | JMException | InterruptedException e) {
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
