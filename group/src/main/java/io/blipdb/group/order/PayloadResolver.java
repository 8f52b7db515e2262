package io.blipdb.group.order;

import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.Role;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.ProtocolClock;
import io.blipdb.group.state.Replica;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Joins the fragment headers that the sequencer streams with the payloads that their origins send to every member. It
 * asks the sequencer for payloads that are lost or late. If that fails too, it drops the chunk, which {@link CatchUp}
 * then fetches. See journal/payload-dissemination.md.
 */
public final class PayloadResolver {

    /** Further behind, as after a pause, parallel fetches are much faster than one round trip for each gap. */
    private static final long MAX_LAG_ENTRY_COUNT = 8192;

    private record Chunk(Peer sender, Message.Entries entries, int sizeBytes, long receivedNanos) {}

    private final NodeContext context;
    private final ProtocolClock clock;
    private final long heartbeatNanos;
    private final CatchUp catchUp;
    private final PayloadCache cache;
    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private final Map<Integer, Origin> originsById = new HashMap<>();
    private long queuedBytes;
    private long progressNanos;
    private long observedEpoch;

    public PayloadResolver(NodeContext context, CatchUp catchUp, PayloadCache cache) {
        this.context = context;
        this.cache = cache;
        this.clock = context.clock();
        this.heartbeatNanos = context.timeouts().heartbeatNanos();
        this.catchUp = catchUp;
    }

    public void onSubmission(Message.Submission submission) {
        boolean isOrderedHere = context.replica().getRole() == Role.SEQUENCER
                && submission.epoch() == context.replica().getPromisedEpoch();
        if (submission.multicast() && !isOrderedHere) {
            catchUp.onPushedData();
            submission.fragments().forEach(cache::addFragment);
            byte[] lastFragment = submission.fragments().getLast();
            getOrigin(lastFragment).recordReceipt(lastFragment);
        }
    }

    public void onPayloadReply(Message.PayloadReply reply) {
        reply.fragments().forEach(cache::addFragment);
        getOrigin(reply.fragments().getFirst()).requestTimer.expire();
    }

    public void onEntries(Peer sender, Message.Entries entries) {
        if (entries.streamed()) {
            chunks.add(new Chunk(sender, entries, entries.computeSizeBytes(), clock.getNowNanos()));
            queuedBytes += chunks.getLast().sizeBytes();
            catchUp.onPushedData();
            catchUp.recordStreamActivity();
        } else {
            catchUp.onEntries(sender, entries);
        }
    }

    public void onPathChanged(int memberId) {
        if (memberId == Epochs.getOwnerId(context.replica().getPromisedEpoch())) {
            originsById.values().forEach(origin -> origin.requestTimer.expire());
        }
    }

    public void advanceState() {
        if (observedEpoch != context.replica().getPromisedEpoch()) {
            observedEpoch = context.replica().getPromisedEpoch();
            restoreUncommittedPayloads();
        }
        while (!chunks.isEmpty()) {
            Chunk chunk = chunks.getFirst();
            chunk.entries().entries().replaceAll(this::resolveEntry);
            if (chunk.entries().entries().stream().noneMatch(entry -> Payloads.isReference(entry.payload()))) {
                progressNanos = clock.getNowNanos();
                catchUp.onEntries(chunk.sender(), chunk.entries());
            } else if (!isObsolete(chunk)) {
                catchUp.recordStreamActivity();
                requestOverduePayloads(chunk);
                return;
            }
            queuedBytes -= chunks.removeFirst().sizeBytes();
        }
    }

    /** The next sequencer may lack these entries, and then orders their fragments again. */
    private void restoreUncommittedPayloads() {
        Replica replica = context.replica();
        CachedEntries.readRange(
                        replica.getLog(),
                        replica.getCommitted().seqno() + 1,
                        replica.getLast().seqno(),
                        Integer.MAX_VALUE)
                .forEach(entry -> cache.addFragment(entry.payload()));
        chunks.forEach(chunk -> chunk.entries().entries().forEach(entry -> cache.addFragment(entry.payload())));
    }

    /** Returns {@code entry} with the fragment that it refers to, or else unchanged. */
    private LogEntry resolveEntry(LogEntry entry) {
        if (!Payloads.isReference(entry.payload())) {
            return entry;
        }
        byte[] fragment = entry.epoch() < observedEpoch
                ? cache.findFragment(entry.payload())
                : cache.removeFragment(entry.payload());
        return fragment == null ? entry : new LogEntry(entry.seqno(), entry.epoch(), fragment);
    }

    /** The timeouts are long because a fetch repeats every payload of the chunk, which congests a slow link further. */
    private boolean isObsolete(Chunk chunk) {
        LogEntry last = chunk.entries().entries().getLast();
        return last.epoch() < context.replica().getPromisedEpoch()
                || context.replica().containsPosition(new LogPosition(last.epoch(), last.seqno()))
                || context.peers().findHighestCommittedSeqno() - last.seqno() > MAX_LAG_ENTRY_COUNT
                || queuedBytes > context.config().bufferLimits().getUnresolvedBytes()
                || clock.hasElapsed(chunk.receivedNanos(), context.timeouts().contactNanos())
                || clock.hasElapsed(
                        Math.max(chunk.receivedNanos(), progressNanos),
                        2 * context.timeouts().handoverNanos());
    }

    /** A request also covers the later chunks, which probably lack the same origin's payloads. */
    private void requestOverduePayloads(Chunk chunk) {
        for (LogEntry entry : chunk.entries().entries()) {
            byte[] payload = entry.payload();
            if (Payloads.isReference(payload) && getOrigin(payload).tryStartRequest(entry, chunk.receivedNanos())) {
                long toSeqno = Math.max(
                        chunk.entries().getLastSeqno(),
                        chunks.getLast().entries().getLastSeqno());
                Message request = new Message.PayloadRequest(Payloads.getOriginId(payload), entry.seqno(), toSeqno);
                context.messenger().sendMessage(chunk.sender().getId(), request);
            }
        }
    }

    private Origin getOrigin(byte[] fragment) {
        return originsById.computeIfAbsent(Payloads.getOriginId(fragment), _ -> new Origin());
    }

    /** What has arrived from one origin, which distinguishes a lost payload from one that is still in a queue. */
    private final class Origin {
        private final IntervalTimer requestTimer = new IntervalTimer(clock, 4 * heartbeatNanos);
        private long lastJoinViewId;
        private long lastCounter;
        private long receivedNanos = ProtocolClock.NEVER;

        void recordReceipt(byte[] fragment) {
            lastJoinViewId = Payloads.getJoinViewId(fragment);
            lastCounter = Payloads.getCounter(fragment);
            receivedNanos = clock.getNowNanos();
        }

        boolean tryStartRequest(LogEntry entry, long waitStartNanos) {
            byte[] reference = entry.payload();

            // A copy of a large payload that is merely queued would congest the links further.
            long queueingNanos = Payloads.isLarge(reference) ? 3 * heartbeatNanos : 0;
            boolean isOverdue = (Payloads.getJoinViewId(reference) == lastJoinViewId
                            && Payloads.getCounter(reference) <= lastCounter)
                    || !context.messenger().isReachable(Payloads.getOriginId(reference))
                    || clock.hasElapsed(Math.max(waitStartNanos, receivedNanos), heartbeatNanos / 2 + queueingNanos)
                    || clock.hasElapsed(waitStartNanos, heartbeatNanos + queueingNanos);
            return isOverdue && requestTimer.tryAcquire();
        }
    }
}
