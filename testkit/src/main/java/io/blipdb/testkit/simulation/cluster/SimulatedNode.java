package io.blipdb.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.state.Witness;
import io.blipdb.testkit.simulation.environment.Gate;
import io.blipdb.testkit.simulation.environment.InjectedIoException;
import io.blipdb.testkit.simulation.invariant.GroupInvariants;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A machine, whose storage outlives its processes. */
public final class SimulatedNode {
    private final int id;
    private final SimulationContext context;
    private final Path transferDirectory;
    private final Gate logDevice = new Gate();
    private final Gate storeDevice = new Gate();
    private final List<GroupEvent> events = new ArrayList<>();
    private NodeStorage storage;
    private GroupInvariants groupInvariants;
    private Gate processGate = new Gate();
    private @Nullable NodeProcess process;
    private Witness witness = new SimulatedWitness();
    private boolean diskIntact = true;
    private boolean rebooted;

    SimulatedNode(int id, SimulationContext context, Path transferDirectory) {
        this.id = id;
        this.context = context;
        this.groupInvariants = context.invariants();
        this.transferDirectory = transferDirectory;
        this.storage = NodeStorage.createEmpty(context.scheduler().getRandom());
    }

    public int getId() {
        return id;
    }

    public Gate getLogDevice() {
        return logDevice;
    }

    public Gate getStoreDevice() {
        return storeDevice;
    }

    public NodeStorage getStorage() {
        return storage;
    }

    public List<GroupEvent> getEvents() {
        return events;
    }

    public boolean isRunning() {
        return process != null;
    }

    public NodeProcess getProcess() {
        return requireNonNull(process, "the node is not running");
    }

    public GroupStatus getStatus() {
        return getProcess().getGroup().getStatus();
    }

    public boolean isPrimary() {
        return isRunning() && getStatus().primary();
    }

    /** Returns false from a loss of synced data until the node is primary again. */
    public boolean isDiskIntact() {
        return diskIntact;
    }

    /** Returns true from a reboot until the node is primary again. */
    public boolean wasRebooted() {
        return rebooted;
    }

    public Witness getWitness() {
        return witness;
    }

    /** Moves the volume of the stopped node to a machine on which it ran earlier, and which has not rebooted since. */
    public void replaceWitness(Witness earlierWitness) {
        witness = earlierWitness;
    }

    /** Kills the process. The page cache survives. */
    public void kill() {
        processGate.terminate();
        if (process != null) {
            process.closeStore();
        }
        process = null;
        storage = new NodeStorage(storage.disk(), storage.store().copyDurableState());
    }

    public void losePower() {
        kill();
        storage.disk().losePower(context.scheduler().getRandom());
        witness = new SimulatedWitness();
        rebooted = true;
    }

    /** Kills the process and substitutes storage that may lack synced data. The witness survives. */
    public void replaceStorage(NodeStorage replacement) {
        storage = replacement;
        groupInvariants = context.invariants();
        diskIntact = false;
        kill();
    }

    /** Takes a snapshot of a node of another simulation, against whose history this node's deliveries are then checked. */
    public void replaceStorageByForeignVolume(SimulatedNode foreignNode) {
        replaceStorage(foreignNode.storage.snapshotVolume());
        groupInvariants = foreignNode.groupInvariants;
    }

    GroupInvariants getGroupInvariants() {
        return groupInvariants;
    }

    @Override
    public String toString() {
        return "node" + id;
    }

    void startProcess(GroupConfig config) {
        processGate = new Gate();
        try {
            process = new NodeProcess(this, context, processGate, config);
        } catch (IOException failure) {
            onLogFailure(failure);
        }
    }

    Path getTransferDirectory() {
        return transferDirectory;
    }

    void markDiskIntact() {
        diskIntact = true;
        rebooted = false;
    }

    void recordGroupEvent(GroupEvent event) {
        events.add(event);
        context.trace().recordEvent("event " + event.kind(), this, event.message());
    }

    /** The process exits at a failed write. Either the machine goes down too, or the page cache survives. */
    void onLogFailure(Throwable failure) {
        if (Throwables.getRootCause(failure) instanceof InjectedIoException) {
            context.trace().recordEvent("stopped in the middle of a write", this);
            if (context.scheduler().drawChance(0.3)) {
                losePower();
            } else {
                kill();
            }
        } else {
            reportUnexpectedFailure(failure);
        }
    }

    /** Throws from the scheduler, because the caller may be inside a future that would swallow the exception. */
    void reportUnexpectedFailure(Throwable failure) {
        context.scheduler().scheduleAfter(0, () -> {
            throw new IllegalStateException(this + " failed: " + failure, failure);
        });
    }
}
