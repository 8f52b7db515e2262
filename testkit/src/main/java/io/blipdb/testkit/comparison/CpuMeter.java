package io.blipdb.testkit.comparison;

import com.google.common.base.Splitter;
import io.blipdb.testkit.fault.ClusterUnderTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Measures the CPU time that a cluster's servers and their client use from the creation of the meter. */
final class CpuMeter {
    private static final long NANOS_PER_CLOCK_TICK = 10_000_000;
    private static final List<Long> CLIENT_PROCESS_IDS =
            List.of(ProcessHandle.current().pid());

    /** The mean numbers of busy cores. */
    record Usage(double serverCores, double clientCores) {}

    private final ClusterUnderTest cluster;
    private final long startNanos = System.nanoTime();
    private final long serverStartNanos;
    private final long clientStartNanos;

    CpuMeter(ClusterUnderTest cluster) throws IOException {
        this.cluster = cluster;
        this.serverStartNanos = readCpuNanos(cluster.processIds());
        this.clientStartNanos = readCpuNanos(CLIENT_PROCESS_IDS);
    }

    Usage measureUsage() throws IOException {
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        return new Usage(
                (readCpuNanos(cluster.processIds()) - serverStartNanos) / elapsedNanos,
                (readCpuNanos(CLIENT_PROCESS_IDS) - clientStartNanos) / elapsedNanos);
    }

    /** Sums utime, stime, cutime and cstime, so that an ended child such as sysbench counts. */
    private static long readCpuNanos(List<Long> processIds) throws IOException {
        long ticks = 0;
        for (long processId : processIds) {
            String status = Files.readString(Path.of("/proc/" + processId + "/stat"));
            ticks += Splitter.on(' ')
                    .splitToStream(status.substring(status.lastIndexOf(')')))
                    .skip(12)
                    .limit(4)
                    .mapToLong(Long::parseLong)
                    .sum();
        }
        return ticks * NANOS_PER_CLOCK_TICK;
    }
}
