package io.blipdb.group.order;

import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.Role;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;

/**
 * Joins the fragment headers that the sequencer streams with the payloads that their origins send to every member. A
 * chunk whose payloads do not arrive in time is dropped, and {@link CatchUp} fetches it. See
 * journal/payload-dissemination.md.
 */
public final class PayloadResolver {
    private static final long MAX_CACHED_BYTES = 16 << 20;

    private record FragmentId(int originId, long joinViewId, long counter) {
        FragmentId(byte[] fragment) {
            this(Payloads.getOriginId(fragment), Payloads.getJoinViewId(fragment), Payloads.getCounter(fragment));
        }
    }

    private record Chunk(Peer sender, Message.Entries entries, long receivedNanos) {}

    private final NodeContext context;
    private final CatchUp catchUp;
    private final LinkedHashMap<FragmentId, byte[]> fragments = new LinkedHashMap<>();
    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private long cachedBytes;

    public PayloadResolver(NodeContext context, CatchUp catchUp) {
        this.context = context;
        this.catchUp = catchUp;
    }

    public void onSubmission(Message.Submission submission) {
        if (!submission.multicast() || context.replica().getRole() == Role.SEQUENCER) {
            return;
        }
        for (byte[] fragment : submission.fragments()) {
            cachedBytes += fragments.put(new FragmentId(fragment), fragment) == null ? fragment.length : 0;
        }
        while (cachedBytes > MAX_CACHED_BYTES) {
            cachedBytes -= fragments.pollFirstEntry().getValue().length;
        }
    }

    public void onEntries(Peer sender, Message.Entries entries) {
        if (entries.streamed()) {
            chunks.add(new Chunk(sender, entries, context.clock().getNowNanos()));
        } else {
            catchUp.onEntries(sender, entries);
        }
    }

    public void advanceState() {
        while (!chunks.isEmpty()) {
            Chunk chunk = chunks.getFirst();
            chunk.entries().entries().replaceAll(this::resolveEntry);
            if (chunk.entries().entries().stream().noneMatch(entry -> Payloads.isReference(entry.payload()))) {
                catchUp.onEntries(chunk.sender(), chunk.entries());
            } else if (!context.clock()
                    .hasElapsed(chunk.receivedNanos(), context.timeouts().heartbeatNanos())) {
                return;
            }
            chunks.removeFirst();
        }
    }

    private LogEntry resolveEntry(LogEntry entry) {
        byte[] fragment =
                Payloads.isReference(entry.payload()) ? fragments.remove(new FragmentId(entry.payload())) : null;
        if (fragment == null) {
            return entry;
        }
        cachedBytes -= fragment.length;
        return new LogEntry(entry.seqno(), entry.epoch(), fragment);
    }
}
