package io.blipdb.testkit.simulation.environment;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The behavior of every link while no fault is injected.
 *
 * @param disorderProbability the chance, each, that a packet is lost, duplicated, or delayed past later ones
 */
public record NetworkProfile(long latencyNanos, long bytesPerSecond, double disorderProbability) {
    public static final NetworkProfile RELIABLE = new NetworkProfile(MILLISECONDS.toNanos(1), 100_000_000, 0);
}
