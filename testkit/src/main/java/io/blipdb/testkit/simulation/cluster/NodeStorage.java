package io.blipdb.testkit.simulation.cluster;

import io.blipdb.storage.memory.MemoryStore;
import io.blipdb.testkit.simulation.environment.SimulatedDisk;
import java.util.random.RandomGenerator;

/** The data directory of one node. */
public record NodeStorage(SimulatedDisk disk, MemoryStore store) {
    public static NodeStorage createEmpty(RandomGenerator random) {
        return new NodeStorage(new SimulatedDisk(random.nextLong()), new MemoryStore());
    }

    /** Returns a copy of the files, as a backup tool makes it. */
    public NodeStorage copyFiles(RandomGenerator random) {
        return new NodeStorage(disk.copyWithIdentity(random.nextLong()), store.copyDurableState());
    }

    /** Returns a copy of the volume, which the log cannot tell from the original. */
    public NodeStorage snapshotVolume() {
        return new NodeStorage(disk.copyWithIdentity(disk.getIdentity()), store.copyDurableState());
    }
}
