package io.blipdb.group.state;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.Frame;
import io.blipdb.group.format.FrameDecoder;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Voter;
import io.blipdb.group.log.Log;
import io.blipdb.group.transport.Transport;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The collaborators that every part of one member's protocol core uses.
 *
 * @param idGenerator yields positive random ids, with room above them for counting
 */
public record NodeContext(
        GroupConfig config,
        Timeouts timeouts,
        ProtocolClock clock,
        Replica replica,
        Peers peers,
        LearnerPeers learners,
        Messenger messenger,
        LongSupplier idGenerator,
        EventSink events) {
    public static NodeContext load(
            GroupConfig config,
            Log log,
            Witness witness,
            Transport transport,
            RandomGenerator random,
            Consumer<GroupEvent> eventConsumer,
            DeliveryPosition storePosition) {
        LongSupplier idGenerator = () -> random.nextLong(1L << 32, Voter.COPIED_LOG_BIT);
        EventSink events = new EventSink(eventConsumer);
        Timeouts timeouts = Timeouts.deriveFrom(config);
        ProtocolClock clock = new ProtocolClock(timeouts, idGenerator.getAsLong());
        Replica replica = new ReplicaLoader(config, log, witness, idGenerator, events)
                .loadReplica(ResumePoint.decode(storePosition, config.members()), storePosition.seqno(), clock);
        Peers peers = new Peers(config, replica, transport, clock, timeouts);
        peers.refreshMembers();
        LearnerPeers learners = new LearnerPeers(clock, timeouts);
        return new NodeContext(
                config,
                timeouts,
                clock,
                replica,
                peers,
                learners,
                new Messenger(transport, replica, peers, learners),
                idGenerator,
                events);
    }

    public long generateId() {
        return idGenerator.getAsLong();
    }

    /** Returns the owner of the promised epoch if it is known to have won that epoch. */
    public @Nullable Peer findSequencer() {
        return findEpochOwner(role -> role == Role.SEQUENCER);
    }

    /** Returns the owner of the promised epoch if it is known to be its sequencer or a candidate for it. */
    public @Nullable Peer findSequencerOrCandidate() {
        return findEpochOwner(Role::claimsEpoch);
    }

    private @Nullable Peer findEpochOwner(Predicate<Role> roleCondition) {
        long epoch = replica.getPromisedEpoch();
        Peer owner = peers.getPeer(Epochs.getOwnerId(epoch));
        boolean matches = owner.isLocal()
                ? roleCondition.test(replica.getRole())
                : roleCondition.test(owner.getStatus().role())
                        && owner.getStatus().promisedEpoch() == epoch;
        return matches ? owner : null;
    }

    /** Returns null, and warns, if {@code encoded} is malformed. */
    public @Nullable Frame decodeFrame(int senderId, ByteBuffer encoded) {
        try {
            return FrameDecoder.decode(encoded);
        } catch (IllegalArgumentException exception) {
            events.emit(
                    GroupEvent.Kind.WARNING,
                    "dropped a malformed frame from %s: %s".formatted(peers.getName(senderId), exception.getMessage()));
            return null;
        }
    }

    /** Advances the clock to the host's {@code nowNanos}, and reports a pause. */
    public void advanceClock(long nowNanos) {
        long pauseNanos = clock.advanceTo(nowNanos);
        if (pauseNanos >= timeouts.settleNanos()) {
            events.emit(
                    GroupEvent.Kind.BLIP,
                    "this member was paused for %d ms".formatted(TimeUnit.NANOSECONDS.toMillis(pauseNanos)));
        }
    }
}
