package io.blipdb.testkit.comparison;

/**
 * One timed run of one workload.
 *
 * @param cpuMicros CPU time of all server processes per transaction, the on-sale's reads included
 */
record Throughput(double perSecond, double p99Millis, double abortPercent, double cpuMicros) {}
