package io.blipdb.server.config;

import com.google.common.net.InetAddresses;
import com.sun.management.OperatingSystemMXBean;
import io.blipdb.replication.HeapBudget;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** The share of the machine that one node may use: explicit limits, or else an equal share among colocated members. */
public record NodeResources(int coreCount, long memoryBytes, long logRetentionBytes) {
    private static final long MIN_MEMORY_BYTES = 512L << 20;
    private static final int LOG_PERCENT_OF_VOLUME = 10;
    private static final int HEAP_BYTES_PER_CONNECTION = 32 << 10;
    private static final Path CPU_INFO_FILE = Path.of("/proc/cpuinfo");

    /** The data directory of {@code config} must exist. */
    public static NodeResources detect(NodeConfig config) throws IOException {
        int nodeCount = (int) config.members().stream()
                        .filter(member -> isColocated(member, config.local()))
                        .count()
                + (config.learner() == null ? 0 : 1);
        // The JVM's figures respect CPU affinity and container limits.
        int availableCoreCount = Runtime.getRuntime().availableProcessors();
        long totalMemoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        int coreShare = Math.ceilDiv(Math.max(availableCoreCount, countMachineCores()), nodeCount);
        long volumeBytes = config.dataDirectory().toFile().getTotalSpace();
        NodeConfig.ResourceLimits limits = config.limits();
        return new NodeResources(
                limits.coreCount().orElse(Math.min(availableCoreCount, coreShare)),
                limits.memoryBytes().orElse(Math.max(MIN_MEMORY_BYTES, totalMemoryBytes / nodeCount)),
                limits.logRetentionBytes().orElse(volumeBytes / 100 * LOG_PERCENT_OF_VOLUME / nodeCount));
    }

    /** The heap size that the garbage collector aims to stay below. Large transactions may exceed it. */
    public long getHeapTargetBytes() {
        return Math.min(memoryBytes / 3, Runtime.getRuntime().maxMemory() * 3 / 4);
    }

    /** Native memory for the store's write buffers, block cache and memtables. */
    public long getStoreMemoryBytes() {
        return memoryBytes >= 2L << 30 ? memoryBytes / 4 : memoryBytes / 8;
    }

    /** The part of {@link #getStoreMemoryBytes} that the write buffers may take. */
    public long getWriteBufferBytes() {
        return getStoreMemoryBytes() / 7 * 3;
    }

    /** Heap for the store's range cache. */
    public long getStoreHeapBytes() {
        return Math.min(memoryBytes / 8, HeapBudget.PROCESS.getStoreBytes());
    }

    public long getLogTailBytes() {
        return Math.min(HeapBudget.PROCESS.getGroupBufferLimits().getLogTailBytes(), memoryBytes / 64);
    }

    /** Statements take 60% of a node's CPU in the on-sale and 80% in a read-only load. */
    public int getEventLoopThreadCount() {
        return Math.ceilDiv(coreCount * 3, 4);
    }

    /** Returns how many of {@code maxConnections} the heap can hold, with their buffers and unaccounted small objects. */
    public int limitConnectionCount(int maxConnections) {
        return (int) Math.min(maxConnections, HeapBudget.PROCESS.getConnectionBytes() / HEAP_BYTES_PER_CONNECTION);
    }

    public int getWorkerThreadCount() {
        return Math.max(16, 4 * coreCount);
    }

    private static boolean isColocated(MemberConfig member, MemberConfig local) {
        String host = member.host();
        return host.equals(local.host())
                || (InetAddresses.isInetAddress(host)
                        && InetAddresses.forString(host).isLoopbackAddress());
    }

    /** Returns 0 if unknown. */
    private static int countMachineCores() throws IOException {
        return Files.isReadable(CPU_INFO_FILE)
                ? (int) Files.readAllLines(CPU_INFO_FILE).stream()
                        .filter(line -> line.startsWith("processor"))
                        .count()
                : 0;
    }
}
