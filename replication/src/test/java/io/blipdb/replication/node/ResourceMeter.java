package io.blipdb.replication.node;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.blipdb.storage.Directories;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** Reads from Linux the CPU time of this process's threads, RocksDB's included, and the bytes that it writes. */
final class ResourceMeter {
    private static final int WRITTEN_BYTES_FIELD = 3;
    private static final int READ_COUNT_FIELD = 5;

    private final long startNanos = System.nanoTime();
    private final Map<String, Long> startCpuNanos = readCpuNanosByThreadName();
    /** Includes threads that end before the report, such as those of subcompactions. */
    private final long startProcessCpuNanos = readProcessCpuNanos();

    private final long startWrittenBytes = readIoCounter(WRITTEN_BYTES_FIELD);
    private final long startReadCount = readIoCounter(READ_COUNT_FIELD);

    /** Returns the rate, and the costs per operation, since this meter was created. */
    String formatCosts(long operationCount) {
        var text = new StringBuilder("%.0f/s, %d bytes written and %.3f file reads each; us each: total %.1f,"
                .formatted(
                        operationCount * 1e9 / (System.nanoTime() - startNanos),
                        (readIoCounter(WRITTEN_BYTES_FIELD) - startWrittenBytes) / operationCount,
                        (double) (readIoCounter(READ_COUNT_FIELD) - startReadCount) / operationCount,
                        (readProcessCpuNanos() - startProcessCpuNanos) / 1e3 / operationCount));
        readCpuNanosByThreadName().forEach((name, nanos) -> {
            double micros = (nanos - startCpuNanos.getOrDefault(name, 0L)) / 1e3 / operationCount;
            if (micros >= 0.1) {
                text.append(" %s %.1f".formatted(name, micros));
            }
        });
        return text.toString();
    }

    private static Map<String, Long> readCpuNanosByThreadName() {
        Map<String, Long> nanosByName = new TreeMap<>();
        for (Path task : Directories.listEntries(Path.of("/proc/self/task"))) {
            try {
                String name = CharMatcher.anyOf("0123456789#").removeFrom(readField(task.resolve("comm"), 0));
                nanosByName.merge(name, Long.parseLong(readField(task.resolve("schedstat"), 0)), Long::sum);
            } catch (UncheckedIOException _) {
                // The thread has ended; the total still counts it.
            }
        }
        return nanosByName;
    }

    private static long readProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static long readIoCounter(int fieldIndex) {
        return Long.parseLong(readField(Path.of("/proc/self/io"), fieldIndex));
    }

    private static String readField(Path file, int fieldIndex) {
        String text = Directories.executeUnchecked(() -> Files.readString(file));
        return Splitter.on(CharMatcher.whitespace()).splitToList(text).get(fieldIndex);
    }
}
