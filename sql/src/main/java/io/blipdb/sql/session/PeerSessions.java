package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Sets;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.session.SessionRegistry.KillOutcome;
import io.blipdb.sql.session.SessionRegistry.KillRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Extends KILL and the uniqueness of connection ids to the other nodes of the view. Thread-safe. */
final class PeerSessions implements AutoCloseable {
    private static final long RESEND_INTERVAL_MILLIS = 100;
    private static final long RESERVATION_INTERVAL_MILLIS = 1000;
    private static final Duration OUTCOME_RETENTION = Duration.ofMinutes(5);

    /** A KILL, the {@code outcome} of one, or else the ids from the receiver's range that are open on the sender. */
    record Message(
            long requestId,
            @Nullable KillRequest request,
            @Nullable KillOutcome outcome,
            List<Long> openIds) {}

    private record PendingKill(Message message, Set<Integer> silentPeerIds, CompletableFuture<KillOutcome> outcome) {}

    private final SessionRegistry sessions;
    private final PeerMessenger messenger;
    private final Map<Long, PendingKill> pendingKills = new ConcurrentHashMap<>();

    /** A request that is sent again must not interrupt a later statement. */
    private final Cache<Long, CompletableFuture<KillOutcome>> outcomesByRequestId = Caffeine.newBuilder()
            .expireAfterWrite(OUTCOME_RETENTION)
            .maximumSize(10_000)
            .build();

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("peer-sessions").daemon().factory());

    PeerSessions(SessionRegistry sessions, PeerMessenger messenger, BooleanSupplier isPrimary) {
        this.sessions = sessions;
        this.messenger = messenger;
        messenger.setMessageHandler(this::handleMessage);
        timer.scheduleWithFixedDelay(
                () -> pendingKills.values().forEach(this::sendRequests),
                RESEND_INTERVAL_MILLIS,
                RESEND_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
        timer.scheduleWithFixedDelay(
                () -> {
                    reserveForeignIds();
                    if (isPrimary.getAsBoolean()) {
                        sessions.getIds().addConnectedTime(Duration.ofMillis(RESERVATION_INTERVAL_MILLIS));
                    }
                },
                RESERVATION_INTERVAL_MILLIS,
                RESERVATION_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /**
     * Asks every node, because a session that has just moved can be open on two. The future completes with the first
     * answer of a node that has the connection, or once all others have answered or left the view. Cancelling it ends the
     * requests.
     */
    CompletableFuture<KillOutcome> killSession(KillRequest request) {
        CompletableFuture<KillOutcome> localOutcome = killLocalSession(request);
        return localOutcome.isDone() ? askPeers(request, localOutcome.join()) : localOutcome;
    }

    /**
     * A router that misses the end of a stream resumes its session on another node. So a routed session counts as killed
     * only once every node of the view has a notice of that.
     */
    private CompletableFuture<KillOutcome> killLocalSession(KillRequest request) {
        Session target = sessions.findSession(request.connectionId());
        KillOutcome outcome = sessions.killSession(request);
        if (outcome != KillOutcome.KILLED
                || request.queryOnly()
                || request.isNotice()
                || target == null
                || !target.getMigration().isRouted()) {
            return CompletableFuture.completedFuture(outcome);
        }
        KillRequest notice = KillRequest.createNotice(request.connectionId());
        return askPeers(notice, sessions.killSession(notice)).thenApply(_ -> outcome);
    }

    private CompletableFuture<KillOutcome> askPeers(KillRequest request, KillOutcome localOutcome) {
        long requestId = ThreadLocalRandom.current().nextLong();
        var kill = new PendingKill(
                new Message(requestId, request, null, List.of()),
                Sets.newConcurrentHashSet(messenger.getPeerIds()),
                new CompletableFuture<>());
        // The timer would report NOT_FOUND for a pending kill without peers, so the local outcome comes first.
        recordOutcome(kill, localOutcome);
        pendingKills.put(requestId, kill);
        kill.outcome().whenComplete((_, _) -> pendingKills.remove(requestId));
        sendRequests(kill);
        return kill.outcome();
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void sendRequests(PendingKill kill) {
        kill.silentPeerIds().retainAll(messenger.getPeerIds());
        kill.silentPeerIds().forEach(peerId -> sendMessage(peerId, kill.message()));
        recordOutcome(kill, KillOutcome.NOT_FOUND);
    }

    private static void recordOutcome(PendingKill kill, KillOutcome outcome) {
        boolean isDecisive = outcome != KillOutcome.NOT_FOUND
                && !requireNonNull(kill.message().request()).isNotice();
        if (isDecisive || kill.silentPeerIds().isEmpty()) {
            kill.outcome().complete(outcome);
        }
    }

    private void reserveForeignIds() {
        Map<Integer, List<Long>> idsByOrigin = sessions.getAll().stream()
                .map(Session::getId)
                .collect(Collectors.groupingBy(ConnectionIds::getOriginMemberId));
        for (int peerId : messenger.getPeerIds()) {
            List<Long> ids = idsByOrigin.get(peerId);
            if (ids != null) {
                sendMessage(peerId, new Message(0, null, null, ids));
            }
        }
    }

    private void handleMessage(int senderId, byte[] payload) {
        Message message = CatalogCodec.decodeRecord(payload, Message.class);
        KillRequest request = message.request();
        PendingKill kill = pendingKills.get(message.requestId());
        if (request != null) {
            outcomesByRequestId
                    .get(message.requestId(), _ -> killLocalSession(request))
                    .thenAccept(outcome ->
                            sendMessage(senderId, new Message(message.requestId(), null, outcome, List.of())));
        } else if (message.outcome() != null && kill != null) {
            recordOutcome(kill, message.outcome());
            kill.silentPeerIds().remove(senderId);
            recordOutcome(kill, KillOutcome.NOT_FOUND);
        }
        message.openIds().forEach(sessions::reserveId);
    }

    private void sendMessage(int memberId, Message message) {
        messenger.sendMessage(memberId, CatalogCodec.encodeRecord(message));
    }
}
