package io.blipdb.sql.session;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The open sessions of a node, by connection id. Thread-safe. */
final class SessionRegistry {
    private static final Duration KILL_RETENTION = Duration.ofMinutes(30);
    private static final Duration DEPARTURE_RETENTION = Duration.ofSeconds(2);
    private static final int MAX_KILLED_ID_COUNT = 50_000;

    /** What a KILL asks for, with what the check of its privilege needs. */
    record KillRequest(long connectionId, boolean queryOnly, String userName, boolean hasSuper) {
        /** Returns the notice that a routed connection has been killed. No account has its empty user name. */
        static KillRequest createNotice(long connectionId) {
            return new KillRequest(connectionId, false, "", true);
        }

        @JsonIgnore
        boolean isNotice() {
            return userName.isEmpty();
        }
    }

    enum KillOutcome {
        NOT_FOUND,
        DENIED,
        KILLED,
        /** The routed connection has left the answering node, and its router may yet resume it. */
        DEPARTED
    }

    private record Departure(String userName, long nanos) {
        /** Returns whether the connection may not have reached its next node. */
        boolean isRecent() {
            return System.nanoTime() - nanos < DEPARTURE_RETENTION.toNanos();
        }
    }

    private final Map<Long, Session> sessions = new ConcurrentHashMap<>();
    private final ConnectionIds ids;

    /** The open sessions whose id another one in {@link #sessions} has. The monitor guards it. */
    private final ListMultimap<Long, Session> duplicatesById = ArrayListMultimap.create();

    /** The routed connections that must not resume here, although their router may not know that they were killed. */
    private final Cache<Long, Boolean> killedIds = Caffeine.newBuilder()
            .expireAfterWrite(KILL_RETENTION)
            .maximumSize(MAX_KILLED_ID_COUNT)
            .build();

    /**
     * The routed connections that have left this node. A silent router resumes its sessions when it returns. Waking a
     * thread for the cache's maintenance would cost a quarter of each move.
     */
    private final Cache<Long, Departure> departuresById = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(KILL_RETENTION)
            .maximumSize(MAX_KILLED_ID_COUNT)
            .build();

    private final Map<Session, AccountIdentity> accountsBySession = new HashMap<>();
    private final Multiset<AccountIdentity> connectedAccounts = HashMultiset.create();
    private final StatementSlots statementSlots = new StatementSlots();

    /** The first id is random, so that a KILL meant for a connection from before a restart finds none. */
    SessionRegistry(int memberId) {
        ids = new ConnectionIds(memberId, ThreadLocalRandom.current().nextInt());
    }

    long allocateId() {
        return ids.allocateId(id -> sessions.containsKey(id) || isKilled(id));
    }

    ConnectionIds getIds() {
        return ids;
    }

    List<Long> listOpenIds() {
        return List.copyOf(sessions.keySet());
    }

    void reserveId(long id) {
        ids.reserveId(id);
    }

    /**
     * A session with the same id belongs to the same connection, and stays until it closes or until {@link
     * #tryReplaceEarlierSession}. Of two attempts of one login, only the router knows which it has abandoned.
     */
    synchronized void register(Session session) {
        if (sessions.putIfAbsent(session.getId(), session) != null) {
            duplicatesById.put(session.getId(), session);
        }
    }

    /**
     * Closes the session that the connection had here before. Returns false if that is from a later move, or after KILL. A
     * copy is no move until its promotion, so it neither refuses {@code session} nor is closed.
     */
    boolean tryReplaceEarlierSession(Session session) {
        Session previous;
        synchronized (this) {
            Session registered = sessions.get(session.getId());
            previous = registered == null || registered.getMigration().isCopy() ? null : registered;
            boolean hasMovedAgain = previous != null
                    && previous.getMigration().getMoveCount()
                            > session.getMigration().getMoveCount();
            if (hasMovedAgain || isKilled(session.getId())) {
                return false;
            }
            duplicatesById.remove(session.getId(), session);
            sessions.put(session.getId(), session);
        }
        if (previous != null && !previous.equals(session)) {
            previous.getClient().runOnEventLoop(() -> {
                previous.getMigration().closeForMove();
                previous.getClient().abandon();
            });
        }
        return true;
    }

    synchronized void unregister(Session session) {
        long id = session.getId();
        duplicatesById.remove(id, session);
        if (duplicatesById.containsKey(id) && session.equals(sessions.get(id))) {
            Session successor = duplicatesById.get(id).removeLast();
            sessions.put(id, successor);
            if (isKilled(id)) {
                successor.getClient().getEventLoop().execute(successor.getClient()::disconnect);
            }
        }
        sessions.remove(id, session);
        uncountConnection(session);
    }

    StatementSlots getStatementSlots() {
        return statementSlots;
    }

    /** Counts {@code session} for {@code account} alone, or throws error 1226. A {@code maxCount} of 0 is no limit. */
    synchronized void countConnection(Session session, AccountIdentity account, int maxCount) {
        uncountConnection(session);
        if (maxCount > 0 && connectedAccounts.count(account) >= maxCount) {
            throw new SqlException(
                    ErrorCode.USER_LIMIT_REACHED, account.name().user(), "max_user_connections", maxCount);
        }
        accountsBySession.put(session, account);
        connectedAccounts.add(account);
    }

    @Nullable
    Session findSession(long id) {
        return sessions.get(id);
    }

    Collection<Session> getAll() {
        return sessions.values();
    }

    /** Returns whether {@code request} is permitted to close a connection that has left this node. */
    boolean hasDeparted(KillRequest request) {
        Departure departure = departuresById.getIfPresent(request.connectionId());
        return departure != null
                && !request.queryOnly()
                && (request.hasSuper() || departure.userName().equals(request.userName()));
    }

    void recordDeparture(long id, String userName) {
        departuresById.put(id, new Departure(userName, System.nanoTime()));
        ids.reserveId(id);
    }

    /**
     * Returns whether {@code request} has to wait for the end of a move. A {@code target} that is being resumed may not have
     * its account yet, and has not begun its statement.
     */
    boolean isAwaitingMove(KillRequest request, @Nullable Session target) {
        if (target == null) {
            Departure departure = departuresById.getIfPresent(request.connectionId());
            return departure != null && departure.isRecent() && !isKilled(request.connectionId());
        }
        return target.getMigration().isResuming() && (request.queryOnly() || !isPermitted(request, target));
    }

    static boolean isPermitted(KillRequest request, Session target) {
        return request.hasSuper() || target.getUserName().equals(request.userName());
    }

    /** Executes KILL on this node. It needs SUPER for the connections of other users. */
    KillOutcome killSession(KillRequest request) {
        if (request.isNotice()) {
            recordKill(request.connectionId());
        }
        Session target = sessions.get(request.connectionId());
        if (target == null) {
            return KillOutcome.NOT_FOUND;
        }
        if (!isPermitted(request, target)) {
            return KillOutcome.DENIED;
        }
        target.markStatementKilled();
        if (request.queryOnly()) {
            target.interruptStatement();
        } else {
            target.killConnection();
        }
        return KillOutcome.KILLED;
    }

    /** The monitor orders it with {@link #tryReplaceEarlierSession}: a session is either refused there, or found afterwards. */
    private synchronized void recordKill(long id) {
        killedIds.put(id, true);
    }

    /** Returns whether this node has a notice that the routed connection was killed, or closed by its router. */
    boolean isKilled(long id) {
        return killedIds.getIfPresent(id) != null;
    }

    private synchronized void uncountConnection(Session session) {
        AccountIdentity account = accountsBySession.remove(session);
        if (account != null) {
            connectedAccounts.remove(account);
        }
    }
}
