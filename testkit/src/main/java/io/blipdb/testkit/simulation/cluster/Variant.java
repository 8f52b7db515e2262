package io.blipdb.testkit.simulation.cluster;

import io.blipdb.group.Group;
import io.blipdb.group.StartMode;
import io.blipdb.group.VersionRange;
import io.blipdb.group.log.Log;
import io.blipdb.group.state.Witness;
import io.blipdb.group.transport.TransportListener;
import io.blipdb.replication.Transaction;

/** Lets a test break the system on purpose, to show that the invariants notice. */
public interface Variant {
    Variant PRODUCTION = new Variant() {};

    default Log decorateLog(int nodeId, Log log) {
        return log;
    }

    default Witness decorateWitness(SimulatedNode node, Witness witness) {
        return witness;
    }

    default TransportListener decorateListener(TransportListener listener) {
        return listener;
    }

    default StartMode decorateStartMode(StartMode startMode) {
        return startMode;
    }

    /** Returns the cluster versions of the release with which a process of {@code nodeId} starts. */
    default VersionRange getVersions(int nodeId) {
        return VersionRange.SUPPORTED;
    }

    default Group decorateGroup(Group group) {
        return group;
    }

    default Transaction decorateTransaction(Transaction transaction) {
        return transaction;
    }
}
