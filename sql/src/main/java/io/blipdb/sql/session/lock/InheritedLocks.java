package io.blipdb.sql.session.lock;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells which lock rows of this member come from its previous process and may still be taken over. Their routed sessions
 * may have had no node to move to, as in the last step of an upgrade. Thread-safe.
 */
final class InheritedLocks {
    private final Duration takeoverTimeout;
    private final Stopwatch servingTime = Stopwatch.createUnstarted();
    private final Set<String> rewrittenNames = new HashSet<>();

    InheritedLocks(Duration takeoverTimeout) {
        this.takeoverTimeout = takeoverTimeout;
    }

    /** Starts {@code takeoverTimeout}, unless it has been started. */
    synchronized void startTimeout() {
        if (!servingTime.isRunning()) {
            servingTime.start();
        }
    }

    /** Records that a session of this process writes the rows {@code names}. */
    synchronized void recordWrite(Collection<String> names) {
        if (hasExpired()) {
            rewrittenNames.clear();
        } else {
            rewrittenNames.addAll(names);
        }
    }

    synchronized boolean awaitsTakeover(String name) {
        return !hasExpired() && !rewrittenNames.contains(name);
    }

    private boolean hasExpired() {
        return servingTime.elapsed().compareTo(takeoverTimeout) >= 0;
    }
}
