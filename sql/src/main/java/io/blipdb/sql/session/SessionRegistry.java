package io.blipdb.sql.session;

import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;

/** The open sessions of a node, by connection id. Thread-safe. */
final class SessionRegistry {
    private final Map<Long, Session> sessions = new ConcurrentHashMap<>();

    /**
     * Drivers cancel a statement with KILL on a new connection, which a proxy may route to another node. With a random
     * first id, that finds no connection instead of an unrelated one.
     */
    private final AtomicInteger lastId =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());

    Session register(LongFunction<Session> factory) {
        long id;
        do {
            id = lastId.incrementAndGet() & Integer.MAX_VALUE;
        } while (id == 0 || sessions.containsKey(id));
        Session session = factory.apply(id);
        sessions.put(id, session);
        return session;
    }

    void unregister(Session session) {
        sessions.remove(session.getId());
    }

    Collection<Session> getAll() {
        return sessions.values();
    }

    /** Executes KILL for {@code account}, which needs SUPER for the connections of other users. */
    void killSession(long id, boolean queryOnly, Account account) {
        Session target = sessions.get(id);
        if (target == null) {
            throw new SqlException(ErrorCode.NO_SUCH_THREAD, id);
        }
        if (!target.getUserName().equals(account.name().user())
                && !account.hasPrivilege(Privilege.SUPER, PrivilegeScope.GLOBAL)) {
            throw new SqlException(ErrorCode.KILL_DENIED_ERROR, id);
        }
        if (queryOnly) {
            target.interruptStatement();
        } else {
            target.getClient().disconnect();
        }
    }
}
