package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.group.Delivery;
import io.blipdb.group.Group;
import io.blipdb.replication.certification.Certifier;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.testing.Rows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Transactions and the applier on threads of their own. */
class LockManagerConcurrencyTest {
    private static final int TIMEOUT_SECONDS = 60;

    private final AtomicLong lastId = new AtomicLong();
    private final Queue<Delivery.Message> messages = new ConcurrentLinkedQueue<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Certifier certifier = new Certifier(new Rows(), ConflictWindow.DEFAULT_CAPACITY_BYTES);
    private final LockManager manager = new LockManager(
            Reflection.newProxy(Group.class, (_, method, arguments) -> switch (method.getName()) {
                case "getLocalMemberId" -> 0;
                case "getEvictionTimeout" -> Duration.ofHours(1);
                case "broadcast" ->
                    messages.add(
                            new Delivery.Message(lastId.incrementAndGet(), 0, (byte[]) arguments[0], arguments[1]));
                default -> throw new UnsupportedOperationException(method.getName());
            }),
            new ContentionTracker(Ticker.systemTicker()),
            new Counters(Ticker.systemTicker()),
            Ticker.systemTicker());

    @AfterEach
    void stopThreads() {
        threads.shutdownNow();
    }

    @Test
    void transactionRunsWhileTheMaintenanceHoldsItsMonitor() throws Exception {
        Runnable transaction = () -> {
            LockOwner owner = createOwner();
            CompletableFuture<?> grant = requestLock(owner, 1);
            applyMessages();
            assertThat(grant).isCompleted();
            manager.requestWeakLocks(owner, List.of(createLock(2)), LockPurpose.EXCLUSION);
            assertThat(manager.dropWeakRequest(owner)).isFalse();
            endTransaction(owner);
            applyMessages();
        };

        synchronized (manager) {
            threads.submit(transaction).get(TIMEOUT_SECONDS, SECONDS);
        }

        assertThat(manager.getTable().isEmpty()).isTrue();
    }

    @Test
    void transactionReadsItsLocksWhileTheWriterChangesAnotherHolder() throws Exception {
        var writerStarted = new CountDownLatch(1);
        var writerReleased = new CountDownLatch(1);
        LockOwner owner = createOwner();
        var table = new SharedLockTable(new LockTable(2, (_, event) -> {
            if (event.transactionId() != owner.id) {
                writerStarted.countDown();
                Uninterruptibles.awaitUninterruptibly(writerReleased);
            }
        }));
        acquireInTable(table, owner.id, 1);
        owner.hasSentCommand = true;
        owner.holderSnapshot = table.createHolderSnapshot(owner.id);
        var reader = new LockTableReader(table);
        threads.execute(() -> acquireInTable(table, owner.id + 1, 2));
        writerStarted.await();

        try {
            var answers = threads.submit(() -> List.of(
                    reader.isHeld(owner, createLock(1)),
                    reader.isHeld(owner, createLock(2)),
                    reader.hasRoomForOptionalLocks(owner, List.of(createLock(3)))));

            assertThat(answers.get(TIMEOUT_SECONDS, SECONDS)).containsExactly(true, false, true);
        } finally {
            writerReleased.countDown();
        }
    }

    @Test
    void concurrentTransactionsExcludeEachOtherAndLeaveNoLock() throws Exception {
        List<AtomicInteger> holderCounts =
                IntStream.range(0, 3).mapToObj(_ -> new AtomicInteger()).toList();
        List<CompletableFuture<?>> clients = new ArrayList<>();
        for (int clientIndex = 0; clientIndex < 6; clientIndex++) {
            clients.add(CompletableFuture.runAsync(
                    () -> IntStream.range(0, 300).forEach(index -> runTransaction(index, holderCounts)), threads));
        }
        var allClients = CompletableFuture.allOf(clients.toArray(CompletableFuture<?>[]::new));

        threads.submit(() -> {
                    while (!allClients.isDone() && !Thread.interrupted()) {
                        applyMessages();
                        LockSupport.parkNanos(10_000);
                    }
                    applyMessages();
                })
                .get(TIMEOUT_SECONDS, SECONDS);

        allClients.get();
        assertThat(manager.getTable().isEmpty()).isTrue();
    }

    /** The release races with the sending and the grant of the weak request. */
    private void runTransaction(int index, List<AtomicInteger> holderCounts) {
        int rowId = index % holderCounts.size();
        LockOwner owner = createOwner();
        requestLock(owner, rowId).join();
        assertThat(holderCounts.get(rowId).incrementAndGet()).isOne();
        manager.requestWeakLocks(owner, List.of(createLock(100 + (int) owner.id)), LockPurpose.EXCLUSION);
        if (index % 2 == 0) {
            requestLock(owner, 100_000 + (int) owner.id).join();
            assertThat(owner.hasUngrantedWeakLocks()).isFalse();
        }
        assertThat(manager.getTable().isHeld(owner, createLock(rowId))).isTrue();
        holderCounts.get(rowId).decrementAndGet();
        endTransaction(owner);
    }

    private LockOwner createOwner() {
        return new LockOwner(lastId.incrementAndGet(), Runnable::run);
    }

    private CompletableFuture<?> requestLock(LockOwner owner, int rowId) {
        List<Lock> locks = List.of(createLock(rowId));
        return requireNonNull(manager.acquireLocks(owner, locks, locks, LockPurpose.EXCLUSION, Long.MAX_VALUE));
    }

    private void endTransaction(LockOwner owner) {
        try (var completions = new CompletionBatch()) {
            manager.endTransaction(owner, completions);
        }
    }

    /** Applies each message as a batch, until the outbox is empty. */
    private void applyMessages() {
        do {
            Delivery.Message message = messages.poll();
            if (message != null) {
                manager.applyEntry(message, certifier.getWindow(), certifier.getChannels());
            }
            try (var completions = new CompletionBatch()) {
                manager.takeAnswers().accept(completions);
            }
        } while (!messages.isEmpty());
    }

    private static void acquireInTable(SharedLockTable table, long transactionId, int rowId) {
        var request = new LockCommand.Acquire(transactionId, 1, OwnerIdentity.NONE, false, List.of(createLock(rowId)));
        table.applyCommands(List.of(request), 0, transactionId, (_, _) -> false);
    }

    private static Lock createLock(int rowId) {
        return Lock.ofKey(Rows.createKey(rowId), RowLockMode.EXCLUSIVE);
    }
}
