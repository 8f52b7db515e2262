package io.blipdb.mysql;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Starts the logins of one event loop a few at a time. If thousands of clients that reconnect were greeted at once, the
 * statements of open connections would wait behind all their handshakes. Only its event loop uses it.
 */
final class LoginQueue {
    static final int MAX_ACTIVE_COUNT = 4;

    /** A login counts as active for at most this long, so slow or silent clients leave a rate of 1,000 a second. */
    static final long ACTIVE_TIMEOUT_MILLIS = 4;

    /** A connection that has not been greeted. */
    interface PendingLogin {
        void startHandshake(Runnable onAuthenticated);
    }

    private final EventExecutor eventLoop;

    /** Bounded by {@code max_connections}. */
    private final SequencedSet<PendingLogin> pendingLogins = new LinkedHashSet<>();

    private int activeCount;

    LoginQueue(EventExecutor eventLoop) {
        this.eventLoop = eventLoop;
    }

    void addLogin(PendingLogin login) {
        pendingLogins.add(login);
        startLogins();
    }

    void removeLogin(PendingLogin login) {
        pendingLogins.remove(login);
    }

    private void startLogins() {
        while (activeCount < MAX_ACTIVE_COUNT && !pendingLogins.isEmpty()) {
            activeCount++;
            Future<?> timeout = eventLoop.schedule(this::endLogin, ACTIVE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            pendingLogins.removeFirst().startHandshake(() -> {
                if (timeout.cancel(false)) {
                    endLogin();
                }
            });
        }
    }

    private void endLogin() {
        activeCount--;
        startLogins();
    }
}
