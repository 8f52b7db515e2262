package io.blipdb.testkit.comparison;

/** One timed run of one workload. */
record Throughput(double perSecond, double p99Millis, double abortPercent, CpuMeter.Usage cpuUsage) {
    /** Returns the CPU time of all server processes per transaction, the on-sale's reads included. */
    double getServerCpuMicros() {
        return 1e6 * cpuUsage.serverCores() / perSecond;
    }
}
