package io.blipdb.testkit.comparison;

import io.blipdb.testkit.fault.ClusterUnderTest;

/** Measures the CPU time that a cluster's server processes use from the creation of the meter. */
final class ServerCpuMeter {
    private final ClusterUnderTest cluster;
    private final long startNanos = System.nanoTime();
    private final long startCpuNanos;

    ServerCpuMeter(ClusterUnderTest cluster) {
        this.cluster = cluster;
        this.startCpuNanos = readCpuNanos();
    }

    double computeMicrosPerTransaction(double transactionsPerSecond) {
        return 1e6 * (readCpuNanos() - startCpuNanos) / (System.nanoTime() - startNanos) / transactionsPerSecond;
    }

    private long readCpuNanos() {
        return cluster.processIds().stream()
                .mapToLong(processId -> ProcessHandle.of(processId)
                        .flatMap(process -> process.info().totalCpuDuration())
                        .orElseThrow()
                        .toNanos())
                .sum();
    }
}
