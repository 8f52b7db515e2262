package io.blipdb.group.order;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Peers;
import io.blipdb.group.state.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Finds a seqno that covers every commit so far, without a clock and without the sequencer. Any quorum includes a
 * member that holds the latest commit, so it suffices to wait for the highest durable position in some quorum of
 * replies. Further replies may form a quorum with a lower position, and so spare the wait for entries that are still in
 * flight.
 */
public final class ReadBarrier {
    private static final LogPosition NO_TARGET = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

    /** {@code localDurable} is the local reply, which the {@link Peer} replaces by that to a later round. */
    private record Round(
            long id,
            long startNanos,
            Membership membership,
            LogPosition localDurable,
            List<BarrierCallback> callbacks) {}

    private record AnsweredRound(Round round, LogPosition target) {}

    private final NodeContext context;
    private final Replica replica;
    private final Peers peers;
    private final Deque<Round> unansweredRounds = new ArrayDeque<>();
    private final Deque<AnsweredRound> answeredRounds = new ArrayDeque<>();
    private final BarrierRequests requests;
    private final RoundLimiter limiter;
    private List<BarrierCallback> waiting = new ArrayList<>();
    /** Starts at a random value, so that a reply to an earlier process matches no round. */
    private long lastRoundId;

    public ReadBarrier(NodeContext context) {
        this.context = context;
        this.replica = context.replica();
        this.peers = context.peers();
        this.requests = new BarrierRequests(context);
        this.limiter = new RoundLimiter(context.clock());
        this.lastRoundId = context.generateId();
    }

    public void addRequest(BarrierCallback callback) {
        waiting.add(callback);
    }

    public void failAll() {
        answeredRounds.forEach(answered -> waiting.addAll(answered.round().callbacks()));
        unansweredRounds.forEach(round -> waiting.addAll(round.callbacks()));
        answeredRounds.clear();
        unansweredRounds.clear();
        takeWaiting().forEach(BarrierCallback::onNonPrimary);
    }

    public void onRequest(Peer sender, Message.BarrierRequest request) {
        context.messenger().sendMessage(sender.getId(), createReply(request.roundId()));
    }

    public void onReply(Peer sender, Message.BarrierReply reply) {
        if (reply.roundId() <= lastRoundId) {
            sender.recordBarrierReply(reply);
            requests.onReply(sender, reply.roundId());
        }
    }

    public void onPathChanged() {
        requests.onPathChanged();
    }

    /** {@code isPaced} says that the event loop limits its iterations, each of which then sends to every peer anyway. */
    public void advanceState(boolean isPaced) {
        completeRounds();
        long previousRoundId = lastRoundId;
        while (!waiting.isEmpty() && limiter.tryStartRound(unansweredRounds.size(), isPaced)) {
            List<BarrierCallback> callbacks = takeWaiting();
            callbacks.forEach(BarrierCallback::onRoundStarting);
            Message.BarrierReply localReply = createReply(++lastRoundId);
            unansweredRounds.add(new Round(
                    lastRoundId,
                    context.clock().getNowNanos(),
                    replica.getMembership(),
                    localReply.durable(),
                    callbacks));
            peers.getLocal().recordBarrierReply(localReply);
            completeRounds();
        }
        if (!unansweredRounds.isEmpty() && lastRoundId != previousRoundId) {
            requests.sendRequest(lastRoundId);
        } else if (!unansweredRounds.isEmpty()) {
            requests.repeatRequest(lastRoundId);
        }
    }

    private void completeRounds() {
        while (!unansweredRounds.isEmpty() && isAnswered(unansweredRounds.getFirst())) {
            Round round = unansweredRounds.removeFirst();
            limiter.recordAnswer(round.startNanos());
            round.callbacks().forEach(BarrierCallback::onQuorumReplied);
            answeredRounds.add(new AnsweredRound(round, findLowestTarget(round, NO_TARGET)));
        }
        LogPosition committed = replica.getCommitted();
        while (!answeredRounds.isEmpty()) {
            AnsweredRound answered = answeredRounds.removeFirst();
            LogPosition target = findLowestTarget(answered.round(), answered.target());
            if (target.isAfter(committed)) {
                answeredRounds.addFirst(new AnsweredRound(answered.round(), target));
                return;
            }
            List<BarrierCallback> callbacks = answered.round().callbacks();
            if (hasMembershipChanged(answered.round())) {
                waiting.addAll(callbacks);
            } else {
                // A target from an earlier epoch may have been truncated; the commit position then covers its prefix.
                long seqno = Math.min(target.seqno(), committed.seqno());
                callbacks.forEach(callback -> callback.onBarrier(seqno));
            }
        }
    }

    /** The replies of an outdated quorum prove only that the voters have changed, so the round must be repeated. */
    @SuppressWarnings("ReferenceEquality") // Each membership entry is decoded to its own instance.
    private boolean hasMembershipChanged(Round round) {
        return round.membership() != replica.getMembership();
    }

    private boolean isAnswered(Round round) {
        return peers.isQuorum(peer -> peer.getBarrierReply().roundId() >= round.id());
    }

    /**
     * Returns the lowest position below {@code knownTarget} that a quorum of replies does not exceed, or that target.
     */
    private LogPosition findLowestTarget(Round round, LogPosition knownTarget) {
        LogPosition target = chooseTarget(round, peers.getLocal(), knownTarget);
        for (Peer peer : peers.getRemotes()) {
            target = chooseTarget(round, peer, target);
        }
        return target;
    }

    private LogPosition chooseTarget(Round round, Peer candidate, LogPosition knownTarget) {
        LogPosition position = getRepliedPosition(round, candidate);
        boolean isBetter = knownTarget.isAfter(position)
                && peers.isQuorum(peer -> peer.getBarrierReply().roundId() >= round.id()
                        && !getRepliedPosition(round, peer).isAfter(position));
        return isBetter ? position : knownTarget;
    }

    private static LogPosition getRepliedPosition(Round round, Peer peer) {
        return peer.isLocal() ? round.localDurable() : peer.getBarrierReply().durable();
    }

    private Message.BarrierReply createReply(long roundId) {
        return new Message.BarrierReply(roundId, replica.getDurability().getHighestDurable());
    }

    private List<BarrierCallback> takeWaiting() {
        List<BarrierCallback> taken = waiting;
        waiting = new ArrayList<>();
        return taken;
    }
}
