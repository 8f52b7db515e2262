package io.blipdb.testkit.simulation.invariant;

import io.blipdb.group.View;

/** A delivery, reduced to what identifies it. */
public sealed interface OrderedEvent {
    /** A broadcast. Ids increase in the order of the calls. */
    record Broadcast(int originId, long broadcastId, int payloadHash) implements OrderedEvent {}

    /** A view change. */
    record NewView(View view) implements OrderedEvent {}

    /** A change of the cluster version. */
    record NewVersion(int clusterVersion) implements OrderedEvent {}
}
