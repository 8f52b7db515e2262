package io.blipdb.replication.metrics;

/** The context of a broadcast whose time until its delivery is recorded. */
public interface TimedBroadcast {
    Stage getOrderStage();

    long getBroadcastNanos();
}
