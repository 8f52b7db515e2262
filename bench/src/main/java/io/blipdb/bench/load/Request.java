package io.blipdb.bench.load;

/**
 * One scheduled arrival.
 *
 * @param arrivalNanos the scheduled time, on the {@link System#nanoTime} scale
 * @param nodeIndex the node at which it arrived, even if another node serves it after a failure
 */
record Request(long arrivalNanos, int nodeIndex, boolean write) {}
