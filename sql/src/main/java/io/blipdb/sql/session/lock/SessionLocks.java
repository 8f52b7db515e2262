package io.blipdb.sql.session.lock;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.catalog.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The recursive locks that one session holds in one service. Acquiring and releasing block. */
public final class SessionLocks {
    private static final int MIN_POLL_INTERVAL_MILLIS = 5;
    private static final int MAX_POLL_INTERVAL_MILLIS = 25;

    private final NamedLockService service;

    private final long connectionId;
    private final Runnable lockLossHandler;
    private final Multiset<String> heldNames = HashMultiset.create();

    /**
     * {@code lockLossHandler} runs on another thread when the node has lost a lock of the session by leaving the view.
     */
    public SessionLocks(NamedLockService service, long connectionId, Runnable lockLossHandler) {
        this.service = service;

        this.connectionId = connectionId;
        this.lockLossHandler = lockLossHandler;
    }

    /**
     * Returns false once {@code timeout} has passed; a negative one is infinite.
     *
     * @param sleeper waits between attempts, and throws if the statement is killed
     */
    public boolean acquireLock(String name, Duration timeout, Consumer<Duration> sleeper) {
        String normalizedName = normalizeName(name);
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!heldNames.contains(normalizedName) && !service.tryAcquireLock(normalizedName, this)) {
            do {
                if (!timeout.isNegative() && stopwatch.elapsed().compareTo(timeout) >= 0) {
                    return false;
                }
                sleeper.accept(Duration.ofMillis(choosePollIntervalMillis()));
            } while (service.isServing() && !service.isProbablyFree(normalizedName));
        }
        heldNames.add(normalizedName);
        return true;
    }

    /** Returns false if the session does not hold the lock. */
    public boolean releaseLock(String name) {
        String normalizedName = normalizeName(name);
        int previousCount = heldNames.remove(normalizedName, 1);
        if (previousCount == 1) {
            service.releaseLock(normalizedName);
        }
        return previousCount > 0;
    }

    /** Returns the number of acquisitions that were released. */
    public int releaseAllLocks() {
        int acquisitionCount = heldNames.size();
        for (String normalizedName : List.copyOf(heldNames.elementSet())) {
            heldNames.setCount(normalizedName, 0);
            service.releaseLock(normalizedName);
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
        return service.findOwner(normalizeName(name));
    }

    /** Returns whether another session holds the table lock {@code normalizedName} in {@code catalog}. */
    public boolean isExcludedBy(Catalog catalog, String normalizedName) {
        byte[] holder = catalog.getTableLocks().get(normalizedName);
        return holder != null && service.excludesConnection(LockRecord.decode(holder), connectionId);
    }

    /** Returns the exception that repeats a statement in whose snapshot another session holds a table lock. */
    public RuntimeException createWait(Transaction transaction, Catalog latestCatalog, String normalizedName) {
        if (service.isServing() && isExcludedBy(latestCatalog, normalizedName)) {
            return new RestartStatementException(new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, choosePollIntervalMillis(), TimeUnit.MILLISECONDS));
        }
        service.refreshSnapshot(transaction, normalizedName);
        return new TransactionException(
                TransactionException.Reason.CONFLICT,
                "The snapshot cannot move past the lock of table " + normalizedName);
    }

    long getConnectionId() {
        return connectionId;
    }

    void reportLockLoss() {
        lockLossHandler.run();
    }

    public static String normalizeName(String name) {
        return name.toLowerCase(Locale.ROOT);
    }

    private static int choosePollIntervalMillis() {
        return ThreadLocalRandom.current().nextInt(MIN_POLL_INTERVAL_MILLIS, MAX_POLL_INTERVAL_MILLIS);
    }
}
