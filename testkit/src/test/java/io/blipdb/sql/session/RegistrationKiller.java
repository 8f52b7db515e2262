package io.blipdb.sql.session;

import com.google.common.collect.ForwardingConcurrentMap;
import io.blipdb.sql.session.SessionRegistry.KillRequest;
import java.lang.reflect.Field;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/** Executes KILL on another thread at the first instant at which the next new session can be found. */
public final class RegistrationKiller {
    private final CompletableFuture<String> outcome = new CompletableFuture<>();

    /** Replaces the map of the registry of {@code engine}, since no production code calls back in that window. */
    public void observeEngine(SqlEngine engine) throws ReflectiveOperationException {
        SessionRegistry registry = engine.getSessions();
        ConcurrentMap<Long, Session> sessions = new ConcurrentHashMap<>();
        registry.getAll().forEach(session -> sessions.put(session.getId(), session));
        Field field = SessionRegistry.class.getDeclaredField("sessions");
        field.setAccessible(true);
        field.set(registry, new ForwardingConcurrentMap<Long, Session>() {
            @Override
            protected ConcurrentMap<Long, Session> delegate() {
                return sessions;
            }

            @Override
            public @Nullable Session putIfAbsent(Long id, Session session) {
                Session previous = sessions.putIfAbsent(id, session);
                if (!outcome.isDone()) {
                    outcome.complete(killSession(registry, id));
                }
                return previous;
            }
        });
    }

    /** Completes with the name of the KILL's outcome, or with the text of its exception. */
    public CompletableFuture<String> getOutcome() {
        return outcome;
    }

    private static String killSession(SessionRegistry registry, long id) {
        var request = new KillRequest(id, false, "root", true);
        return CompletableFuture.supplyAsync(() -> registry.killSession(request).name(), Thread::startVirtualThread)
                .exceptionally(Throwable::toString)
                .join();
    }
}
