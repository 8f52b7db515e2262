package io.blipdb.group.learner;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.format.Message;
import io.blipdb.group.order.RoundLimiter;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** A replica's read barrier. Its upstream adds each round to one of its own, which starts after the request arrives. */
final class DelegatedBarrier {
    private record Round(long id, List<BarrierCallback> callbacks) {}

    private final Consumer<Message> sender;
    private final IntervalTimer resendTimer;
    private final RoundLimiter limiter;
    private final Deque<Round> rounds = new ArrayDeque<>();
    private List<BarrierCallback> waiting = new ArrayList<>();
    /** Starts at a random value, so that a reply to an earlier process matches no round. */
    private long lastRoundId;

    DelegatedBarrier(NodeContext context, Consumer<Message> sender) {
        this.sender = sender;
        this.resendTimer = new IntervalTimer(context.clock(), context.timeouts().heartbeatNanos());
        this.limiter = new RoundLimiter(context.clock());
        this.lastRoundId = context.generateId();
    }

    void addRequest(BarrierCallback callback) {
        waiting.add(callback);
    }

    /** A reply also answers the earlier rounds, since their requests are older. */
    void onReply(Message.BarrierReply reply) {
        while (reply.roundId() <= lastRoundId
                && !rounds.isEmpty()
                && rounds.getFirst().id() <= reply.roundId()) {
            rounds.removeFirst()
                    .callbacks()
                    .forEach(callback -> callback.onBarrier(reply.durable().seqno()));
        }
    }

    void onUpstreamChanged() {
        resendTimer.expire();
    }

    void failAll() {
        rounds.add(new Round(0, waiting));
        waiting = new ArrayList<>();
        while (!rounds.isEmpty()) {
            rounds.removeFirst().callbacks().forEach(BarrierCallback::onNonPrimary);
        }
    }

    void flushOutput() {
        if (!waiting.isEmpty() && limiter.tryStartRound(rounds.size(), false)) {
            waiting.forEach(BarrierCallback::onRoundStarting);
            rounds.add(new Round(++lastRoundId, waiting));
            waiting = new ArrayList<>();
            resendTimer.expire();
        }
        if (!rounds.isEmpty() && resendTimer.tryAcquire()) {
            sender.accept(new Message.BarrierRequest(lastRoundId));
        }
    }
}
