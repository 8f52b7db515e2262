package io.blipdb.group.order;

import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Answers peers' fetches from the local log. Each iteration of the group thread serves about one full reply, because
 * every barrier and commit waits for several iterations. See {@code journal/catch-up-at-the-source.md}.
 */
public final class FetchServer {
    private static final int MAX_QUEUED_REQUEST_COUNT = 256;
    private static final int MAX_DISK_READ_COUNT = 8;
    private static final int MAX_PAYLOAD_SCAN_BYTES = 4 * Message.Entries.TARGET_SIZE_BYTES;

    /** Less than a full reply, which takes about a millisecond to encode, compress and encrypt. */
    private static final int ITERATION_BUDGET_BYTES = Message.Entries.TARGET_SIZE_BYTES / 4;

    private record Request(int memberId, Message.Fetch range, long receivedNanos) {}

    private final NodeContext context;
    private final Log log;
    private final List<Request> requests = new ArrayList<>();
    private int diskReadCount;
    private long remainingBudgetBytes;

    public FetchServer(NodeContext context) {
        this.context = context;
        this.log = context.replica().getLog();
    }

    public void onFetch(Peer sender, Message.Fetch range) {
        requests.removeIf(request ->
                request.memberId() == sender.getId() && request.range().fromSeqno() == range.fromSeqno());
        if (requests.size() < MAX_QUEUED_REQUEST_COUNT) {
            requests.add(new Request(sender.getId(), range, context.clock().getNowNanos()));
        }
    }

    /** Answers at once from memory or not at all, since the sender falls back to a fetch. */
    public void onPayloadRequest(Peer sender, Message.PayloadRequest request) {
        List<byte[]> fragments = CachedEntries.readRange(
                        log,
                        request.fromSeqno(),
                        Math.min(request.toSeqno(), log.getLastSeqno()),
                        MAX_PAYLOAD_SCAN_BYTES)
                .stream()
                .map(LogEntry::payload)
                .filter(payload -> Payloads.isFragment(payload) && Payloads.getOriginId(payload) == request.originId())
                .toList();
        if (!fragments.isEmpty() && context.messenger().isWritable(sender.getId())) {
            context.messenger().sendMessage(sender.getId(), new Message.PayloadReply(fragments));
        }
    }

    public void flushOutput() {
        remainingBudgetBytes = ITERATION_BUDGET_BYTES;
        for (Iterator<Request> iterator = requests.iterator(); iterator.hasNext() && remainingBudgetBytes > 0; ) {
            Request request = iterator.next();
            if (isObsolete(request) || (context.messenger().isWritable(request.memberId()) && tryServe(request))) {
                iterator.remove();
            }
        }
    }

    private boolean isObsolete(Request request) {
        long fromSeqno = request.range().fromSeqno();
        return fromSeqno < log.getFirstSeqno()
                || fromSeqno > Math.min(log.getLastSeqno(), request.range().toSeqno())
                || context.clock()
                        .hasElapsed(request.receivedNanos(), context.timeouts().contactNanos());
    }

    private boolean tryServe(Request request) {
        long fromSeqno = request.range().fromSeqno();
        long toSeqno = Math.min(request.range().toSeqno(), log.getLastSeqno());
        List<LogEntry> cached = CachedEntries.readRange(log, fromSeqno, toSeqno, Message.Entries.TARGET_SIZE_BYTES);
        if (!cached.isEmpty()) {
            sendEntries(request.memberId(), cached);
            remainingBudgetBytes -=
                    cached.stream().mapToLong(entry -> entry.payload().length).sum();
            return true;
        }
        if (diskReadCount == MAX_DISK_READ_COUNT) {
            return false;
        }
        diskReadCount++;
        remainingBudgetBytes -= Message.Entries.TARGET_SIZE_BYTES;
        log.read(fromSeqno, Message.Entries.TARGET_SIZE_BYTES, entries -> {
            diskReadCount--;
            if (!entries.isEmpty()) {
                sendEntries(request.memberId(), CachedEntries.trimAfter(entries, toSeqno));
            }
        });
        return true;
    }

    private void sendEntries(int memberId, List<LogEntry> entries) {
        context.messenger().sendMessage(memberId, LogMatcher.describeEntries(context.replica(), entries, false));
    }
}
