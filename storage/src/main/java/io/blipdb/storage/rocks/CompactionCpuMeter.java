package io.blipdb.storage.rocks;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads from Linux the CPU time of RocksDB's compaction threads. Where that is unavailable, it reports none. */
final class CompactionCpuMeter {
    private static final String THREAD_NAME_PREFIX = "rocksdb:low";

    /** Finding the threads reads a file of every thread of the process. */
    private static final int POLLS_PER_SEARCH = 20;

    private final Path taskDirectory;
    private final Map<Path, Long> cpuNanosByTask = new HashMap<>();
    private long pollCount;

    /** {@code taskDirectory} has the layout of {@code /proc/self/task}. */
    CompactionCpuMeter(Path taskDirectory) {
        this.taskDirectory = taskDirectory;
    }

    /** Returns the CPU time since the previous call. A new thread counts from the search that finds it. */
    long pollCpuNanos() {
        long usedNanos = 0;
        for (Map.Entry<Path, Long> task : cpuNanosByTask.entrySet()) {
            long cpuNanos = readCpuNanos(task.getKey());
            usedNanos += Math.max(0, cpuNanos - task.setValue(cpuNanos));
        }
        if (pollCount++ % POLLS_PER_SEARCH == 0) {
            cpuNanosByTask.clear();
            listTasks().stream()
                    .filter(task -> readOrEmpty(task.resolve("comm")).startsWith(THREAD_NAME_PREFIX))
                    .forEach(task -> cpuNanosByTask.put(task, readCpuNanos(task)));
        }
        return usedNanos;
    }

    private List<Path> listTasks() {
        try {
            return MoreFiles.listFiles(taskDirectory);
        } catch (IOException unavailable) {
            return List.of();
        }
    }

    private static long readCpuNanos(Path task) {
        String fields = readOrEmpty(task.resolve("schedstat"));
        int endIndex = fields.indexOf(' ');
        return endIndex < 0 ? 0 : Long.parseLong(fields.substring(0, endIndex));
    }

    private static String readOrEmpty(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException threadEnded) {
            return "";
        }
    }
}
