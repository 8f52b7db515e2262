package io.blipdb.server.archive;

import io.blipdb.group.log.LogEntry;
import io.blipdb.group.protocol.ProtocolGroup;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.server.archive.ArchiveMessage.EntriesReply;
import io.blipdb.server.archive.ArchiveMessage.EntriesRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Fetches the committed entries that an archive needs and the local log lacks, and serves such requests. */
final class PeerEntries {
    private static final int REPLY_BYTES = 1 << 20;
    private static final long REPLY_TIMEOUT_SECONDS = 5;

    private final ProtocolGroup group;
    private final PeerMessenger messenger;
    private final Map<Long, CompletableFuture<List<LogEntry>>> repliesBySeqno = new ConcurrentHashMap<>();

    PeerEntries(ProtocolGroup group, PeerMessenger messenger) {
        this.group = group;
        this.messenger = messenger;
    }

    /** Returns entries from {@code seqno} on, or none if the member lacks them or does not reply. */
    List<LogEntry> fetchEntries(int memberId, long seqno) {
        var reply = new CompletableFuture<List<LogEntry>>();
        repliesBySeqno.put(seqno, reply);
        messenger.sendMessage(memberId, new EntriesRequest(seqno).encode());
        List<LogEntry> entries = reply.completeOnTimeout(List.of(), REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        repliesBySeqno.remove(seqno);
        return entries;
    }

    void handleRequest(int senderId, EntriesRequest request) {
        var _ = group.readCommitted(request.seqno(), REPLY_BYTES)
                .thenAcceptAsync(
                        entries -> {
                            boolean hasEntry =
                                    !entries.isEmpty() && entries.getFirst().seqno() == request.seqno();
                            messenger.sendMessage(
                                    senderId,
                                    new EntriesReply(request.seqno(), hasEntry ? entries : List.of()).encode());
                        },
                        Thread::startVirtualThread);
    }

    void handleReply(EntriesReply reply) {
        CompletableFuture<List<LogEntry>> result = repliesBySeqno.get(reply.seqno());
        if (result != null) {
            result.complete(reply.entries());
        }
    }
}
