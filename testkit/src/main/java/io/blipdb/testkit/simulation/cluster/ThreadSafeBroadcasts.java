package io.blipdb.testkit.simulation.cluster;

import io.blipdb.group.Group;
import io.blipdb.testkit.simulation.environment.Scheduler;

/** Lets the threads of the SQL layer broadcast. The simulator can observe a broadcast only on its own thread. */
public record ThreadSafeBroadcasts(Scheduler scheduler) implements Variant {
    @Override
    public Group decorateGroup(Group group) {
        return new ForwardingGroup(group) {
            @Override
            public void broadcast(byte[] payload, Object context) {
                scheduler.runOnOwnerThread(() -> group.broadcast(payload, context));
            }
        };
    }
}
