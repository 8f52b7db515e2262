package io.blipdb.sql.session;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.executor.SessionMetadata.Connection;
import io.blipdb.sql.executor.SessionMetadata.DigestSummary;
import io.blipdb.sql.executor.SessionMetadata.OpenTransaction;
import io.blipdb.sql.session.digest.DigestTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Lists the sessions and statements of this node, and asks the other nodes of the view for theirs. Thread-safe. */
final class ClusterActivity {
    /** A node that takes longer is omitted, so that a blip does not hide the others. */
    private static final Duration REPLY_TIMEOUT = Duration.ofMillis(500);

    private static final long REACHABILITY_POLL_MILLIS = 10;

    /** Keeps a message below the group's limit, with texts of the maximum length. */
    private static final int PART_ROW_COUNT = 100;

    private static final int MAX_CONCURRENT_TASK_COUNT = 256;

    /** What can be listed, and the class of its rows. */
    enum Kind {
        CONNECTIONS(Connection.class),
        TRANSACTIONS(OpenTransaction.class),
        DIGESTS(DigestSummary.class);

        private final Class<? extends Record> rowClass;

        Kind(Class<? extends Record> rowClass) {
            this.rowClass = rowClass;
        }
    }

    /** The rows of the peers that have replied in time, and the number of the others. */
    record PeerRows(List<Record> rows, int silentNodeCount) {}

    /** A request has no parts. */
    record Message(
            long requestId,
            Kind kind,
            boolean showsStatements,
            int partIndex,
            int partCount,
            List<byte[]> encodedRows) {}

    private record Reply(Map<Integer, List<byte[]>> partsByIndex, CompletableFuture<Boolean> completion) {}

    private final Map<Long, Map<Integer, Reply>> repliesByRequestId = new ConcurrentHashMap<>();
    private final Semaphore taskPermits = new Semaphore(MAX_CONCURRENT_TASK_COUNT);
    private final SessionRegistry sessions;
    private final DigestTable digests;
    private final PeerMessenger messenger;

    ClusterActivity(SessionRegistry sessions, DigestTable digests, PeerMessenger messenger) {
        this.sessions = sessions;
        this.digests = digests;
        this.messenger = messenger;
        // The handler must not block, and a part takes milliseconds to encode or decode.
        messenger.setMessageHandler((senderId, payload) -> {
            if (taskPermits.tryAcquire()) {
                Thread.startVirtualThread(() -> {
                    try {
                        handleMessage(senderId, CatalogCodec.decodeRecord(payload, Message.class));
                    } finally {
                        taskPermits.release();
                    }
                });
            }
        });
    }

    List<? extends Record> listLocalRows(Kind kind, boolean showsStatements) {
        return switch (kind) {
            case CONNECTIONS ->
                sessions.getAll().stream()
                        .map(session -> session.describeConnection(showsStatements))
                        .toList();
            case TRANSACTIONS ->
                sessions.getAll().stream()
                        .map(session -> session.describeTransaction(showsStatements))
                        .filter(Objects::nonNull)
                        .toList();
            case DIGESTS -> digests.listSummaries();
        };
    }

    boolean hasPeers() {
        return !messenger.getPeerIds().isEmpty();
    }

    /** Does not wait for an unreachable peer. {@code waiter} blocks until its argument completes, or throws. */
    PeerRows fetchPeerRows(Kind kind, boolean showsStatements, Consumer<CompletableFuture<?>> waiter) {
        long requestId = ThreadLocalRandom.current().nextLong();
        Map<Integer, Reply> replies = messenger.getPeerIds().stream()
                .collect(toImmutableMap(
                        peerId -> peerId, _ -> new Reply(new ConcurrentHashMap<>(), new CompletableFuture<>())));
        repliesByRequestId.put(requestId, replies);
        try {
            replies.keySet()
                    .forEach(peerId ->
                            sendMessage(peerId, new Message(requestId, kind, showsStatements, 0, 0, List.of())));
            Stopwatch stopwatch = Stopwatch.createStarted();
            replies.forEach((peerId, reply) -> {
                while (!reply.completion().isDone()
                        && messenger.isReachable(peerId)
                        && stopwatch.elapsed().compareTo(REPLY_TIMEOUT) < 0) {
                    waiter.accept(reply.completion()
                            .copy()
                            .completeOnTimeout(false, REACHABILITY_POLL_MILLIS, TimeUnit.MILLISECONDS));
                }
            });
        } finally {
            repliesByRequestId.remove(requestId);
        }
        List<Reply> completeReplies = replies.values().stream()
                .filter(reply -> reply.completion().isDone())
                .toList();
        return new PeerRows(
                completeReplies.stream()
                        .flatMap(reply -> reply.partsByIndex().values().stream())
                        .flatMap(List::stream)
                        .<Record>map(encoded -> CatalogCodec.decodeRecord(encoded, kind.rowClass))
                        .toList(),
                replies.size() - completeReplies.size());
    }

    private void handleMessage(int senderId, Message message) {
        if (message.partCount() == 0) {
            List<byte[]> rows = listLocalRows(message.kind(), message.showsStatements()).stream()
                    .map(CatalogCodec::encodeRecord)
                    .toList();
            List<List<byte[]>> parts = rows.isEmpty() ? List.of(rows) : Lists.partition(rows, PART_ROW_COUNT);
            for (int index = 0; index < parts.size(); index++) {
                sendMessage(
                        senderId,
                        new Message(message.requestId(), message.kind(), false, index, parts.size(), parts.get(index)));
            }
            return;
        }
        Reply reply =
                repliesByRequestId.getOrDefault(message.requestId(), Map.of()).get(senderId);
        if (reply != null) {
            reply.partsByIndex().put(message.partIndex(), message.encodedRows());
            if (reply.partsByIndex().size() >= message.partCount()) {
                reply.completion().complete(true);
            }
        }
    }

    private void sendMessage(int nodeId, Message message) {
        messenger.sendMessage(nodeId, CatalogCodec.encodeRecord(message));
    }
}
