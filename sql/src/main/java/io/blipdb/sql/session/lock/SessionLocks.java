package io.blipdb.sql.session.lock;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The recursive locks that one session holds in one namespace. Only {@link #abandonLocks} does not block. */
public final class SessionLocks {
    private static final int MIN_POLL_INTERVAL_MILLIS = 5;
    private static final int MAX_POLL_INTERVAL_MILLIS = 25;

    private final NamedLockService service;
    private final String namespace;
    private final long connectionId;
    private final Runnable lockLossHandler;
    private final Multiset<String> heldNames = HashMultiset.create();

    /** {@code lockLossHandler} runs on another thread when the node has lost a lock of the session by leaving the view. */
    public SessionLocks(NamedLockService service, String namespace, long connectionId, Runnable lockLossHandler) {
        this.service = service;
        this.namespace = namespace;
        this.connectionId = connectionId;
        this.lockLossHandler = lockLossHandler;
    }

    /**
     * Returns false once {@code timeout} has passed; a negative one is infinite.
     *
     * @param sleeper waits between attempts, and throws if the statement is killed
     */
    public boolean acquireLock(String name, Duration timeout, Consumer<Duration> sleeper) {
        String qualifiedName = qualifyName(name);
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!heldNames.contains(qualifiedName) && !service.tryAcquireLock(qualifiedName, this)) {
            do {
                if (!timeout.isNegative() && stopwatch.elapsed().compareTo(timeout) >= 0) {
                    return false;
                }
                sleeper.accept(Duration.ofMillis(
                        ThreadLocalRandom.current().nextInt(MIN_POLL_INTERVAL_MILLIS, MAX_POLL_INTERVAL_MILLIS)));
            } while (service.isServing() && !service.isProbablyFree(qualifiedName));
        }
        heldNames.add(qualifiedName);
        return true;
    }

    /** Returns false if the session does not hold the lock. */
    public boolean releaseLock(String name) {
        String qualifiedName = qualifyName(name);
        int previousCount = heldNames.remove(qualifiedName, 1);
        if (previousCount == 1) {
            service.releaseLock(qualifiedName);
        }
        return previousCount > 0;
    }

    /** Returns the number of acquisitions that were released. */
    public int releaseAllLocks() {
        int acquisitionCount = heldNames.size();
        for (String qualifiedName : List.copyOf(heldNames.elementSet())) {
            heldNames.setCount(qualifiedName, 0);
            service.releaseLock(qualifiedName);
        }
        return acquisitionCount;
    }

    /** Releases all locks in the background. */
    public void abandonLocks() {
        if (hasLocks()) {
            service.abandonLocks(heldNames.elementSet());
            heldNames.clear();
        }
    }

    public boolean hasLocks() {
        return !heldNames.isEmpty();
    }

    public @Nullable Long findOwner(String name) {
        return service.findOwner(qualifyName(name));
    }

    long getConnectionId() {
        return connectionId;
    }

    void reportLockLoss() {
        lockLossHandler.run();
    }

    private String qualifyName(String name) {
        return namespace + ":" + name.toLowerCase(Locale.ROOT);
    }
}
