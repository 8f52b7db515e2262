package io.blipdb.server.local;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads and sets the cores on which a process may run, on Linux. */
public final class CpuAffinity {
    private static final String ALLOWED_CORES_PREFIX = "Cpus_allowed_list:";
    private static final Path TASKSET = Path.of("/usr/bin/taskset");
    private static final int MIN_WINDOW_CORE_COUNT = 2;

    private CpuAffinity() {}

    /** Returns the cores of this process. */
    public static List<Integer> readAllowedCores() throws IOException {
        return readAllowedCores(Path.of("/proc/self"));
    }

    /** Returns the cores of the process or thread that has {@code procDirectory}. */
    public static List<Integer> readAllowedCores(Path procDirectory) throws IOException {
        List<Integer> cores = new ArrayList<>();
        for (String line : Files.readAllLines(procDirectory.resolve("status"))) {
            if (line.startsWith(ALLOWED_CORES_PREFIX)) {
                cores.addAll(parseCores(line.substring(ALLOWED_CORES_PREFIX.length())));
            }
        }
        return cores;
    }

    /** Returns the prefix that runs a command on {@code cores}. */
    public static List<String> getCommandPrefix(List<Integer> cores) {
        return List.of("taskset", "--cpu-list", formatCores(cores));
    }

    public static String formatCores(List<Integer> cores) {
        return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    /** Returns the prefix that confines one of {@code nodeCount} nodes to its window, or none without taskset. */
    public static List<String> getWindowPrefix(int nodeIndex, int nodeCount) throws IOException {
        return Files.isExecutable(TASKSET)
                ? getCommandPrefix(selectWindow(readAllowedCores(), nodeIndex, nodeCount))
                : List.of();
    }

    /**
     * Selects a quarter more than an equal share of {@code cores}; the overlap lets a busy node borrow from its
     * neighbor. The threads of a node wake each other constantly, which costs less on few cores
     * (journal/tail-latency.md).
     */
    static List<Integer> selectWindow(List<Integer> cores, int nodeIndex, int nodeCount) {
        int coreCount = Math.max(MIN_WINDOW_CORE_COUNT, Math.ceilDiv(5 * cores.size(), 4 * nodeCount));
        int firstIndex = nodeIndex * cores.size() / nodeCount;
        return IntStream.range(0, Math.min(coreCount, cores.size()))
                .mapToObj(offset -> cores.get((firstIndex + offset) % cores.size()))
                .toList();
    }

    static List<Integer> parseCores(String ranges) {
        List<Integer> cores = new ArrayList<>();
        for (String range : Splitter.on(',').trimResults().split(ranges)) {
            List<Integer> bounds =
                    Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList();
            IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).forEach(cores::add);
        }
        return cores;
    }
}
