package io.blipdb.group.order;

import io.blipdb.group.Member;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Role;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.ProtocolClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * The outstanding fetches. Their number follows the delay of the replies, so that they keep a link busy but leave its
 * queue short, also at a relay.
 */
final class FetchWindow {
    private static final int MAX_REQUEST_COUNT = 24;
    private static final int MIN_REQUEST_COUNT = 2;
    private static final int MAX_TIMEOUT_SHIFT = 4;

    private record Request(int sourceId, long fromSeqno, long toSeqno, long sentNanos) {}

    private final NodeContext context;

    private final List<Request> requests = new ArrayList<>();
    private final long[] replyNanos = new long[Member.ID_LIMIT];
    private final long[] timedOutNanos = new long[Member.ID_LIMIT];
    private int limit = MAX_REQUEST_COUNT;
    private int timeoutShift;
    private long postponedNanos = ProtocolClock.NEVER;
    private long lowestLatencyNanos = Long.MAX_VALUE;
    private int averageEntryBytes = 1024;

    FetchWindow(NodeContext context) {
        this.context = context;
        Arrays.fill(timedOutNanos, ProtocolClock.NEVER);
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    boolean isFull() {
        return requests.size() >= limit;
    }

    /** Requests a prefix of the range that should fit one reply, and returns the seqno after that prefix. */
    long sendRequest(Peer source, long fromSeqno, long toSeqno) {
        int entryCount = Math.max(1, Message.Entries.TARGET_SIZE_BYTES * 3 / 4 / averageEntryBytes);
        long lastSeqno = Math.min(toSeqno, fromSeqno + entryCount - 1);
        requests.add(new Request(
                source.getId(), fromSeqno, lastSeqno, context.clock().getNowNanos()));
        context.messenger().sendMessage(source.getId(), new Message.Fetch(fromSeqno, lastSeqno));
        return lastSeqno + 1;
    }

    void onReply(Peer source, Message.Entries reply) {
        replyNanos[source.getId()] = context.clock().getNowNanos();
        averageEntryBytes =
                (averageEntryBytes + reply.computeSizeBytes() / reply.entries().size()) / 2;
        for (Iterator<Request> iterator = requests.iterator(); iterator.hasNext(); ) {
            Request request = iterator.next();
            if (request.sourceId() == source.getId() && request.fromSeqno() == reply.getFirstSeqno()) {
                iterator.remove();
                timeoutShift = Math.max(0, timeoutShift - 1);
                adjustLimit(context.clock().getNowNanos() - request.sentNanos());
            }
        }
    }

    private void adjustLimit(long latencyNanos) {
        lowestLatencyNanos = Math.min(lowestLatencyNanos, latencyNanos);
        boolean isQueueing =
                latencyNanos - lowestLatencyNanos > context.timeouts().handoverNanos() / 2;
        limit = Math.clamp(limit + (isQueueing ? -1 : 1), MIN_REQUEST_COUNT, MAX_REQUEST_COUNT);
    }

    /** Restarts the timeouts, because the replies are queued behind data that is still arriving. */
    void postponeTimeouts() {
        postponedNanos = context.clock().getNowNanos();
    }

    void cancelRequests(int sourceId) {
        requests.removeIf(request -> request.sourceId() == sourceId);
    }

    /** Forgets all requests and timeouts once the log is complete. */
    void reset() {
        requests.clear();
        limit = MAX_REQUEST_COUNT;
        timeoutShift = 0;
        lowestLatencyNanos = Long.MAX_VALUE;
    }

    /** Abandons the requests to a source that has stopped answering or has skipped one. */
    void expireRequests() {
        ProtocolClock clock = context.clock();
        long timeoutNanos = context.timeouts().handoverNanos() << timeoutShift;
        for (Request request : requests) {
            long startNanos = Math.max(request.sentNanos(), postponedNanos);
            long progressNanos = Math.max(startNanos, replyNanos[request.sourceId()]);
            if (clock.hasElapsed(progressNanos, timeoutNanos) || clock.hasElapsed(startNanos, 4 * timeoutNanos)) {
                timedOutNanos[request.sourceId()] = clock.getNowNanos();
                limit = Math.max(MIN_REQUEST_COUNT, limit / 2);
                timeoutShift = Math.min(MAX_TIMEOUT_SHIFT, timeoutShift + 1);
                cancelRequests(request.sourceId());
                return;
            }
        }
    }

    /**
     * Returns a cost for asking {@code source}: a recent timeout is worse than being the sequencer, then load counts.
     */
    int computeCost(Peer source) {
        int cost = source.getStatus().role() == Role.SEQUENCER ? MAX_REQUEST_COUNT : 0;
        if (!context.clock()
                .hasElapsed(timedOutNanos[source.getId()], context.timeouts().contactNanos())) {
            cost += 2 * MAX_REQUEST_COUNT;
        }
        for (Request request : requests) {
            cost += request.sourceId() == source.getId() ? 1 : 0;
        }
        return cost;
    }

    /** Returns the seqno after the request that covers {@code seqno}, or {@code seqno} if none does. */
    long skipRequested(long seqno) {
        for (Request request : requests) {
            if (request.fromSeqno() <= seqno && seqno <= request.toSeqno()) {
                return request.toSeqno() + 1;
            }
        }
        return seqno;
    }

    /** Returns the start of the first request after {@code seqno}, or {@link Long#MAX_VALUE}. */
    long findNextRequested(long seqno) {
        long next = Long.MAX_VALUE;
        for (Request request : requests) {
            next = request.fromSeqno() > seqno ? Math.min(next, request.fromSeqno()) : next;
        }
        return next;
    }
}
