package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Sets;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.error.PeriodicTasks;
import io.blipdb.sql.session.SessionRegistry.KillOutcome;
import io.blipdb.sql.session.SessionRegistry.KillRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Extends KILL and the uniqueness of connection ids to the other nodes of the view. Thread-safe. */
final class PeerSessions implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerSessions.class);
    private static final int LOCAL_ID = -1;
    private static final long RESEND_INTERVAL_MILLIS = 100;
    private static final long RESERVATION_INTERVAL_MILLIS = 1000;
    private static final Duration OUTCOME_RETENTION = Duration.ofMinutes(5);

    /**
     * A KILL, the answer to one, or else the ids from the receiver's range that are open on the sender. An answer without
     * an {@code outcome} withdraws the sender's earlier one.
     */
    record Message(
            long requestId,
            @Nullable KillRequest request,
            @Nullable KillOutcome outcome,
            List<Long> openIds) {}

    /** {@code silentNodeIds} may contain {@link #LOCAL_ID}, and {@code localOutcomes} is this node's cache for the KILL. */
    private record PendingKill(
            Message message,
            Set<Integer> silentNodeIds,
            ConcurrentMap<Long, CompletableFuture<Optional<KillOutcome>>> localOutcomes,
            AtomicBoolean hasDeparted,
            CompletableFuture<KillOutcome> outcome) {}

    private final SessionRegistry sessions;
    private final PeerMessenger messenger;
    private final Map<Long, PendingKill> pendingKills = new ConcurrentHashMap<>();

    /** A request that is sent again must not interrupt a later statement. */
    private final Cache<Long, CompletableFuture<Optional<KillOutcome>>> outcomesByRequestId = Caffeine.newBuilder()
            .expireAfterWrite(OUTCOME_RETENTION)
            .maximumSize(10_000)
            .build();

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("peer-sessions").daemon().factory());

    PeerSessions(SessionRegistry sessions, PeerMessenger messenger, BooleanSupplier isPrimary) {
        this.sessions = sessions;
        this.messenger = messenger;
        messenger.setMessageHandler(this::handleMessage);
        PeriodicTasks.scheduleTask(
                timer,
                () -> pendingKills.values().forEach(this::sendRequests),
                RESEND_INTERVAL_MILLIS,
                RESEND_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
        PeriodicTasks.scheduleTask(
                timer,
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
     * answer of a node that has the connection, or once all others have answered or left the view. Until then all are asked
     * again, since the session may move to one that has answered. Cancelling the future ends the requests.
     */
    CompletableFuture<KillOutcome> killSession(KillRequest request) {
        long requestId = ThreadLocalRandom.current().nextLong();
        var kill = new PendingKill(
                new Message(requestId, request, null, List.of()),
                Sets.newConcurrentHashSet(listNodeIds()),
                new ConcurrentHashMap<>(),
                new AtomicBoolean(),
                new CompletableFuture<>());
        pendingKills.put(requestId, kill);
        kill.outcome().whenComplete((_, _) -> pendingKills.remove(requestId));
        sendRequests(kill);
        return kill.outcome();
    }

    /**
     * A router that misses the end of a stream resumes its session on another node. So a routed session counts as killed
     * only once every node of the view has a notice of that, and its statement only once the router cannot repeat it.
     *
     * @return no outcome while the session is moving
     */
    private CompletableFuture<Optional<KillOutcome>> killLocalSession(long requestId, KillRequest request) {
        Session target = sessions.findSession(request.connectionId());
        if (target != null && target.getMigration().getKillHistory().isAcknowledged(requestId)) {
            return createAnswer(KillOutcome.KILLED);
        }
        if (!request.isNotice() && sessions.isAwaitingMove(request, target)) {
            return createAnswer(null);
        }
        if (target == null && !request.isNotice()) {
            return createAnswer(sessions.hasDeparted(request) ? KillOutcome.DEPARTED : KillOutcome.NOT_FOUND);
        }
        if (request.isNotice() || target == null || !target.getMigration().isRouted()) {
            return createAnswer(sessions.killSession(request));
        }
        if (request.queryOnly() && SessionRegistry.isPermitted(request, target)) {
            target.getMigration().getKillHistory().addRequestId(requestId);
        }
        KillOutcome outcome = sessions.killSession(request);
        if (outcome != KillOutcome.KILLED) {
            // After NOT_FOUND the target has just been unregistered, and the next request learns whether it has moved.
            return createAnswer(outcome == KillOutcome.DENIED ? outcome : null);
        }
        return request.queryOnly()
                ? target.getMigration()
                        .checkDeparture()
                        .thenApply(hasLeft -> hasLeft ? Optional.empty() : Optional.of(outcome))
                : killSession(KillRequest.createNotice(request.connectionId())).thenApply(_ -> Optional.of(outcome));
    }

    private static CompletableFuture<Optional<KillOutcome>> createAnswer(@Nullable KillOutcome outcome) {
        return CompletableFuture.completedFuture(Optional.ofNullable(outcome));
    }

    /**
     * Reports a session that throws, as one does whose event loop has shut down, as not found. The exception would stop the
     * node in the handler of a peer's message, and cancel the resend task on the timer.
     */
    private CompletableFuture<Optional<KillOutcome>> tryKillLocalSession(Message message) {
        KillRequest request = requireNonNull(message.request());
        try {
            return killLocalSession(message.requestId(), request);
        } catch (RuntimeException failure) {
            LOG.warn("KILL of connection {} failed", request.connectionId(), failure);
            return createAnswer(KillOutcome.NOT_FOUND);
        }
    }

    /**
     * Executes the KILL of {@code message}, unless {@code outcomes} shows that it is under way or has found its session.
     *
     * @param answerHandler receives null while the outcome is pending
     */
    private void answerRequest(
            Message message,
            ConcurrentMap<Long, CompletableFuture<Optional<KillOutcome>>> outcomes,
            Consumer<@Nullable KillOutcome> answerHandler) {
        CompletableFuture<Optional<KillOutcome>> answer =
                outcomes.computeIfAbsent(message.requestId(), _ -> tryKillLocalSession(message));
        if (!answer.isDone()) {
            answerHandler.accept(null);
        }
        answer.thenAccept(outcome -> {
            if (outcome.filter(PeerSessions::isFound).isEmpty()) {
                outcomes.remove(message.requestId(), answer);
            }
            answerHandler.accept(outcome.orElse(null));
        });
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private List<Integer> listNodeIds() {
        List<Integer> nodeIds = new ArrayList<>(messenger.getPeerIds());
        nodeIds.addFirst(LOCAL_ID);
        return nodeIds;
    }

    private void sendRequests(PendingKill kill) {
        List<Integer> nodeIds = listNodeIds();
        kill.silentNodeIds().retainAll(nodeIds);
        Message message = kill.message();
        for (int nodeId : isNotice(kill) ? kill.silentNodeIds() : nodeIds) {
            if (nodeId == LOCAL_ID) {
                answerRequest(message, kill.localOutcomes(), answer -> recordAnswer(kill, LOCAL_ID, answer));
            } else {
                sendMessage(nodeId, message);
            }
        }
        completeIfAnswered(kill);
    }

    private static boolean isFound(KillOutcome outcome) {
        return outcome == KillOutcome.KILLED || outcome == KillOutcome.DENIED;
    }

    private static void recordAnswer(PendingKill kill, int nodeId, @Nullable KillOutcome outcome) {
        if (outcome == null) {
            kill.silentNodeIds().add(nodeId);
            return;
        }
        if (isFound(outcome) && !isNotice(kill)) {
            kill.outcome().complete(outcome);
        } else if (outcome == KillOutcome.DEPARTED) {
            kill.hasDeparted().set(true);
        }
        kill.silentNodeIds().remove(nodeId);
        completeIfAnswered(kill);
    }

    private static void completeIfAnswered(PendingKill kill) {
        if (kill.silentNodeIds().isEmpty()) {
            kill.outcome().complete(kill.hasDeparted().get() ? KillOutcome.DEPARTED : KillOutcome.NOT_FOUND);
        }
    }

    private static boolean isNotice(PendingKill kill) {
        return requireNonNull(kill.message().request()).isNotice();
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
            answerRequest(
                    message,
                    outcomesByRequestId.asMap(),
                    outcome -> sendMessage(senderId, new Message(message.requestId(), null, outcome, List.of())));
        } else if (kill != null) {
            recordAnswer(kill, senderId, message.outcome());
        }
        message.openIds().forEach(sessions::reserveId);
    }

    private void sendMessage(int memberId, Message message) {
        messenger.sendMessage(memberId, CatalogCodec.encodeRecord(message));
    }
}
