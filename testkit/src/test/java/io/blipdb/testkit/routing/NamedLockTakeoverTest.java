package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Runnables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.Keys;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.session.lock.NamedLockService;
import io.blipdb.sql.session.lock.SessionLocks;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The takeover of a named lock on a node where another session tries to acquire it. */
@Timeout(300)
class NamedLockTakeoverTest {
    private static final String LOCK_NAME = "job";
    private static final String POLLER_THREAD_NAME = "lock-poller";
    private static final long HOLDER_CONNECTION_ID = 1;
    private static final long POLLER_CONNECTION_ID = 2;

    /** The nodes' own services would delete rows in their keyspace that they have not claimed. */
    private static final int UNUSED_KEYSPACE_ID = 100_000;

    /** How long the poller's attempt stays suspended if the takeover waits for it. */
    private static final Duration SUSPENSION_TIMEOUT = Duration.ofSeconds(30);

    private final Scheduler scheduler = new Scheduler(1);
    private final CountDownLatch attemptStart = new CountDownLatch(1);
    private final CountDownLatch attemptRelease = new CountDownLatch(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    @Test
    void takeoverSucceedsAfterAFailedAttemptOfAnotherSession() {
        assertThat(takeOverLock(false)).as("the result of the takeover").isTrue();
    }

    @Test
    void takeoverSucceedsDuringAFailingAttemptOfAnotherSession() {
        assertThat(takeOverLock(true)).as("the result of the takeover").isTrue();
    }

    private boolean takeOverLock(boolean overlapsAttempt) {
        try (NamedLockService source = createService(0);
                NamedLockService target = createService(1)) {
            assertThat(awaitResult(startAcquisition("lock-holder", source, HOLDER_CONNECTION_ID)))
                    .as("the acquisition by the holder")
                    .isTrue();
            CompletableFuture<Boolean> attempt = startAcquisition(POLLER_THREAD_NAME, target, POLLER_CONNECTION_ID);
            runUntil(() -> attemptStart.getCount() == 0);
            if (!overlapsAttempt) {
                attemptRelease.countDown();
                runUntil(attempt::isDone);
            }

            SessionLocks successor = createLocks(target, HOLDER_CONNECTION_ID);
            successor.setMoveCount(1);
            CompletableFuture<Boolean> takeover =
                    startThread("lock-takeover", () -> successor.takeOverLocks(Map.of(LOCK_NAME, 1)));
            Stopwatch suspension = Stopwatch.createStarted();
            runUntil(() -> takeover.isDone() || suspension.elapsed().compareTo(SUSPENSION_TIMEOUT) > 0);
            attemptRelease.countDown();

            assertThat(awaitResult(attempt)).as("the acquisition by the poller").isFalse();
            return awaitResult(takeover);
        }
    }

    /** The service suspends the transaction of the poller's thread until {@link #attemptRelease}. */
    private NamedLockService createService(int nodeId) {
        TransactionManager manager = getTransactionManager(nodeId);
        TransactionManager proxy = Reflection.newProxy(TransactionManager.class, (_, method, arguments) -> {
            if (method.getName().equals("executeBlocking")
                    && Thread.currentThread().getName().equals(POLLER_THREAD_NAME)) {
                attemptStart.countDown();
                attemptRelease.await();
            }
            try {
                return method.invoke(manager, arguments);
            } catch (InvocationTargetException failure) {
                throw failure.getTargetException();
            }
        });
        return new NamedLockService(proxy, Keys.getKeyspaceStart(UNUSED_KEYSPACE_ID), (_, _) -> false, _ -> false);
    }

    private TransactionManager getTransactionManager(int nodeId) {
        return cluster.getNodes().getNode(nodeId).getProcess().getTransactionManager();
    }

    private boolean awaitResult(CompletableFuture<Boolean> result) {
        runUntil(result::isDone);
        return result.join();
    }

    /** The callers of the services are real threads, for which the simulation does not wait. */
    private void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted())
                    .as("the test's timeout")
                    .isFalse();
            cluster.runFor(Duration.ofMillis(5));
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
    }

    private static CompletableFuture<Boolean> startAcquisition(
            String threadName, NamedLockService service, long connectionId) {
        SessionLocks locks = createLocks(service, connectionId);
        return startThread(threadName, () -> locks.acquireLock(LOCK_NAME, Duration.ZERO, _ -> {}));
    }

    private static SessionLocks createLocks(NamedLockService service, long connectionId) {
        SessionLocks locks = new SessionLocks(service, connectionId, Runnables.doNothing(), Runnables.doNothing());
        locks.allowMoves();
        return locks;
    }

    private static CompletableFuture<Boolean> startThread(String name, Supplier<Boolean> body) {
        return CompletableFuture.supplyAsync(
                body, task -> Thread.ofPlatform().name(name).daemon().start(task));
    }
}
