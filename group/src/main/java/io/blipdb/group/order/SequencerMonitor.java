package io.blipdb.group.order;

import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.Status;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Peers;
import io.blipdb.group.state.ProtocolClock;
import io.blipdb.group.state.Replica;

/**
 * Decides whether this member wants a new epoch: a follower because the sequencer has failed, the sequencer because
 * another member has a better {@link Fitness}.
 */
public final class SequencerMonitor {
    private static final int MAX_BACKOFF_SHIFT = 4;
    /** One recent epoch change is forgotten per this many handover timeouts. */
    private static final int BACKOFF_DECAY_TIMEOUTS = 30;

    /** A sequencer without a route is suspected after this fraction of the timeout, plus the jitter of the links. */
    private static final int UNREACHABLE_TIMEOUT_DIVISOR = 20;

    private final NodeContext context;
    private final Replica replica;
    private final Peers peers;
    private final ProtocolClock clock;
    private final Outbox outbox;
    private final IntervalTimer backoffDecay;
    private final ConditionTimer successorTimer;
    private long observedEpoch;
    private long confirmedNanos;
    private long reachableNanos = ProtocolClock.NEVER;
    private int recentEpochCount;

    public SequencerMonitor(NodeContext context, Outbox outbox) {
        this.context = context;
        this.replica = context.replica();
        this.peers = context.peers();
        this.clock = context.clock();
        this.outbox = outbox;
        this.backoffDecay = new IntervalTimer(
                clock, BACKOFF_DECAY_TIMEOUTS * context.timeouts().handoverNanos());
        this.successorTimer = new ConditionTimer(clock);
        this.observedEpoch = replica.getPromisedEpoch();
    }

    /** Doubles with each recent handover after the first, so that slow disks or links can still finish an election. */
    long getTimeoutNanos() {
        return context.timeouts().handoverNanos() << Math.max(0, recentEpochCount - 1);
    }

    Suspicion evaluateSuspicion() {
        trackEpoch();
        return switch (replica.getRole()) {
            case STARTING, CANDIDATE -> Suspicion.NONE;
            case FOLLOWER -> evaluateEpochOwner();
            case SEQUENCER -> shouldResign() ? Suspicion.RESIGNATION : Suspicion.NONE;
        };
    }

    private void trackEpoch() {
        long epoch = replica.getPromisedEpoch();
        if (epoch == observedEpoch) {
            if (recentEpochCount > 0 && backoffDecay.tryAcquire()) {
                recentEpochCount--;
            }
            return;
        }
        if (observedEpoch != 0 && Epochs.getNumber(epoch) != Epochs.getNumber(observedEpoch)) {
            recentEpochCount = Math.min(recentEpochCount + 1, MAX_BACKOFF_SHIFT + 1);
            backoffDecay.restart();
        }
        observedEpoch = epoch;
        confirmedNanos = clock.getNowNanos();
        reachableNanos = ProtocolClock.NEVER;
        successorTimer.reset();
    }

    private Suspicion evaluateEpochOwner() {
        Peer owner = peers.getPeer(Epochs.getOwnerId(observedEpoch));
        if (observedEpoch == 0 || owner.isLocal()) {
            return Suspicion.NO_SEQUENCER;
        }
        Status status = owner.getStatus();
        if (status.promisedEpoch() == observedEpoch) {
            if (!status.role().claimsEpoch() || status.suspecting()) {
                return status.role().claimsEpoch() ? Suspicion.RESIGNATION : Suspicion.NO_SEQUENCER;
            }
            // An echo, not just a heartbeat: a sequencer that sends but cannot receive is useless too.
            confirmedNanos = Math.max(confirmedNanos, owner.getEchoNanos());
        }
        if (hasLostRoute(owner)) {
            return Suspicion.LOST_ROUTE;
        }
        if (clock.hasElapsed(confirmedNanos, getTimeoutNanos())) {
            return Suspicion.NO_ECHO;
        }
        return outbox.getUnorderedAgeNanos() >= 2 * getTimeoutNanos() ? Suspicion.UNORDERED_SUBMISSION : Suspicion.NONE;
    }

    /**
     * The transport sees every packet and combines all members' reports, so it finds a failure long before heartbeats
     * do. An echo after the loss overrules the transport.
     */
    private boolean hasLostRoute(Peer owner) {
        if (context.messenger().isReachable(owner.getId())) {
            reachableNanos = clock.getNowNanos();
            return false;
        }
        long delayNanos = context.timeouts().handoverNanos() / UNREACHABLE_TIMEOUT_DIVISOR
                + context.messenger().getStallToleranceNanos(owner.getId());
        return confirmedNanos <= reachableNanos && clock.hasElapsed(reachableNanos, delayNanos);
    }

    private boolean shouldResign() {
        int fitness = peers.getLocal().getStatus().fitness();
        int ignoredBits = isLeafOfStallingHub(fitness) ? Fitness.WELL_CONNECTED : 0;
        boolean hasSuccessor = false;
        for (Peer peer : peers.getRemotes()) {
            hasSuccessor |= peer.isHeard()
                    && Fitness.justifiesResignation(
                            fitness,
                            LocalFitness.isSlow(context),
                            peer.getStatus().fitness() & ~ignoredBits);
        }
        return successorTimer.hasHeld(hasSuccessor, Fitness.isLeaving(fitness) ? 0 : getTimeoutNanos());
    }

    /**
     * The hub of a star relays everything wherever the sequencer is, and the role would overload one that stalls. If this
     * member is slow too, the shorter routes decide. See journal/resignations.md.
     */
    private boolean isLeafOfStallingHub(int localFitness) {
        int hubCount = 0;
        boolean isHubStalling = false;
        for (Peer peer : peers.getRemotes()) {
            if (peer.isHeard() && Fitness.isWellConnected(peer.getStatus().fitness())) {
                hubCount++;
                isHubStalling = Fitness.isStalling(peer.getStatus().fitness());
            }
        }
        return hubCount == 1
                && isHubStalling
                && !Fitness.isWellConnected(localFitness)
                && context.clock().getStallShare() <= LocalFitness.SLOW_SHARE;
    }
}
