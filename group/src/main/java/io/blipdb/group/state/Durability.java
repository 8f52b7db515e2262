package io.blipdb.group.state;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Metadata;
import io.blipdb.group.log.Log;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * What is known to be on disk. This is the one rule for what may leave a member: incarnations, promises,
 * acknowledgements and barrier replies are read from here, never from {@link Replica}. The {@link Witness} gets
 * them first.
 */
public final class Durability {
    private final long maxUnsyncedBytes;

    private record PendingSync(Metadata metadata, LogPosition last, long startNanos) {}

    private final Log log;
    private final Witness witness;
    private final ProtocolClock clock;
    private final Deque<PendingSync> pendingSyncs = new ArrayDeque<>();
    private final Runnable syncCallback = this::onSynced;
    private boolean dirty = true;
    private long incarnation;
    private long generation;
    private long promisedEpoch;
    private LogPosition highestDurable = LogPosition.ZERO;
    private LogPosition acknowledged = LogPosition.ZERO;
    private LogPosition committed = LogPosition.ZERO;

    /** The incarnation that is known to have forgotten nothing that it reported, or 0. */
    private long confirmedIncarnation;

    /** A new incarnation until it is durable, otherwise 0. */
    private long nextIncarnation;

    Durability(Log log, Witness witness, ProtocolClock clock, long maxUnsyncedBytes) {
        this.maxUnsyncedBytes = maxUnsyncedBytes;
        this.witness = witness;
        this.log = log;
        this.clock = clock;
    }

    public long getIncarnation() {
        return incarnation;
    }

    public long getPromisedEpoch() {
        return promisedEpoch;
    }

    public LogPosition getHighestDurable() {
        return highestDurable;
    }

    public LogPosition getAcknowledged() {
        return acknowledged;
    }

    public boolean hasCapacity() {
        return log.getUnsyncedBytes() < maxUnsyncedBytes;
    }

    public boolean isStalled(long timeoutNanos) {
        return !pendingSyncs.isEmpty()
                && clock.hasElapsed(pendingSyncs.getFirst().startNanos(), timeoutNanos);
    }

    boolean isConfirmed(long queriedIncarnation) {
        return confirmedIncarnation == queriedIncarnation;
    }

    void confirmIncarnation(long newIncarnation) {
        confirmedIncarnation = newIncarnation;
        writeWitness();
    }

    /** Without this, a crash between the sync of {@code newIncarnation} and its callback would look like a reboot. */
    void announceIncarnation(long newIncarnation) {
        confirmedIncarnation = newIncarnation;
        nextIncarnation = newIncarnation;
        witness.writeState(
                requireNonNullElse(witness.readState(), Witness.State.EMPTY).withNextIncarnation(newIncarnation));
    }

    /** The log's hint trails the commit position, so after a restart only this keeps the last commits from truncation. */
    void recordCommitted(LogPosition position) {
        if (position.seqno() > committed.seqno()) {
            committed = position;
            writeWitness();
        }
    }

    void markDirty() {
        dirty = true;
    }

    boolean isDirty() {
        return dirty;
    }

    void startSync(Metadata metadata, LogPosition last) {
        dirty = false;
        pendingSyncs.add(new PendingSync(metadata, last, clock.getNowNanos()));
        log.sync(syncCallback);
    }

    private void onSynced() {
        PendingSync sync = pendingSyncs.removeFirst();
        incarnation = sync.metadata().incarnation();
        if (incarnation == nextIncarnation) {
            nextIncarnation = 0;
        }
        generation = sync.metadata().generation();
        promisedEpoch = sync.metadata().promisedEpoch();
        highestDurable = LogPosition.max(highestDurable, sync.last());
        // An entry copied after a higher promise must not count: that epoch's sequencer may never have seen it.
        if (sync.last().epoch() == promisedEpoch) {
            acknowledged = sync.last();
        }
        writeWitness();
    }

    private void writeWitness() {
        // Until the first sync, the state of the previous process is the valid one.
        if (incarnation != 0) {
            witness.writeState(new Witness.State(
                    incarnation,
                    isConfirmed(incarnation) ? generation : 0,
                    promisedEpoch,
                    acknowledged,
                    committed,
                    nextIncarnation));
        }
    }
}
