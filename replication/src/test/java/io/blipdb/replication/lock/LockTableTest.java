package io.blipdb.replication.lock;

import static io.blipdb.replication.testing.Rows.createKey;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.sun.management.ThreadMXBean;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.codec.BinaryWriter;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LockTableTest {
    private static final LockTable.Listener NO_LISTENER = (_, _) -> {};

    /** So few that keys share buckets. */
    private static final int BUCKET_COUNT = 4;

    private static final List<AccessKind> KINDS = List.of(AccessKind.SHARED, AccessKind.DELTA, AccessKind.EXCLUSIVE);

    @Test
    void randomCommandsNeverGrantConflictingLocksOrLeaveACycleAndSurviveARestart() {
        var random = new Random(1);
        for (int round = 0; round < 3000; round++) {
            var table = new LockTable(BUCKET_COUNT, NO_LISTENER);
            var restarted = new LockTable(BUCKET_COUNT, NO_LISTENER);
            for (int seqno = 1; seqno <= 30; seqno++) {
                LockCommand command = createRandomCommand(random, seqno, round % 2 == 0 ? 3 : 30);
                restarted = restartTable(restarted, BUCKET_COUNT);
                List<Conflict> earlierConflicts = listConflicts(table);
                applyCommand(table, command);
                applyCommand(restarted, command);
                assertThat(listConflicts(table))
                        .as("round %s", round)
                        .allMatch(conflict -> isPassed(
                                        table, conflict.first, conflict.second, earlierConflicts.contains(conflict))
                                || isPassed(
                                        table, conflict.second, conflict.first, earlierConflicts.contains(conflict)));
            }
            assertThat(encodeHolders(restarted)).containsExactlyElementsOf(encodeHolders(table));

            releaseRunningHolders(table);
            assertThat(table.getHolders()).as("stuck in round %s", round).isEmpty();
        }
    }

    @Test
    void searchAmongManyLocksAgreesWithAComparisonOfEach() {
        var random = new Random(1);
        var table = new LockTable(BUCKET_COUNT, NO_LISTENER);
        for (int step = 0; step < 40_000; step++) {
            // The middle phase has no ranges, so that the locks move to the hash table and back.
            boolean hasRanges = step < 7500 || step > 37_000;
            // Half of the keys are equal in their first 16 bytes.
            byte[] prefix = Arrays.copyOf(createKey(0), random.nextBoolean() ? 4 : 24);
            int from = random.nextInt(3000);
            byte[] end = !hasRanges || random.nextInt(3) > 0
                    ? null
                    : Bytes.concat(prefix, Ints.toByteArray(from + 1 + random.nextInt(9)));
            var access = Lock.ofRange(Bytes.concat(prefix, Ints.toByteArray(from)), end, RowLockMode.EXCLUSIVE);
            boolean expected = table.getHolders().stream()
                    .flatMap(holder -> holder.getLocks().stream())
                    .anyMatch(lock -> access.toAccess().conflictsAfter(lock.toAccess()));
            table.getRules().granted().prepareSearch(access);
            assertThat(table.getRules().hasConflictingHolder(-1, access)).isEqualTo(expected);

            long id = random.nextInt(300);
            boolean isGrowing = step / 2500 % 2 == 0;
            applyCommand(
                    table,
                    random.nextInt(10) < (isGrowing ? 7 : 1)
                            ? new LockCommand.TryAcquire(id, step, OwnerIdentity.NONE, 1, 0, List.of(access))
                            : new LockCommand.Release(id, step));
        }
    }

    @Test
    void concurrentReaderAlwaysSeesALockThatStaysHeld() {
        var table = new SharedLockTable(new LockTable(BUCKET_COUNT, NO_LISTENER));
        IntFunction<Lock> createLock = id -> Lock.ofKey(createKey(id), RowLockMode.EXCLUSIVE);
        table.applyCommands(
                List.of(new LockCommand.Acquire(-1, 1, OwnerIdentity.NONE, false, List.of(createLock.apply(500)))),
                0,
                1,
                (_, _) -> false);
        var random = new Random(1);
        CompletableFuture<?> writer = CompletableFuture.runAsync(() -> {
            for (int step = 0; step < 300_000; step++) {
                long id = random.nextInt(400);
                table.applyCommands(
                        List.of(
                                random.nextBoolean()
                                        ? new LockCommand.Release(id, step)
                                        : new LockCommand.Acquire(
                                                id,
                                                step,
                                                OwnerIdentity.NONE,
                                                false,
                                                List.of(createLock.apply(2 * random.nextInt(500) + 1)))),
                        0,
                        1,
                        (_, _) -> false);
            }
        });

        do {
            assertThat(new LockTableReader(table).isGranted(new LockOwner(-1, Runnable::run), createLock.apply(500)))
                    .isTrue();
            assertThat(new LockTableReader(table).hasConflict(-1, createLock.apply(502)))
                    .isFalse();
        } while (!writer.isDone());
        writer.join();
    }

    @Test
    void keyspaceReturnsToTheHashTableOnceRangesAreNoLongerUsed() {
        var table = new LockTable(BUCKET_COUNT, NO_LISTENER);
        var range = Lock.ofRange(createKey(0), createKey(9), RowLockMode.EXCLUSIVE);
        Lock held = Lock.ofKey(createKey(5), RowLockMode.EXCLUSIVE);
        applyCommand(table, new LockCommand.Acquire(1, 1, OwnerIdentity.NONE, false, List.of(held)));
        table.getRules().granted().prepareSearch(range);
        assertThat(table.getRules().hasConflictingHolder(2, range)).isTrue();

        for (int id = 10; id < 20_000; id++) {
            List<Lock> locks = List.of(Lock.ofKey(createKey(id), RowLockMode.EXCLUSIVE));
            applyCommand(table, new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, true, locks));
        }

        assertThat(table.getRules().granted().needsScan(range)).isTrue();
        assertThat(table.getRules().isHeld(1, held)).isTrue();
    }

    @Test
    void secondWaiterOfANodeIsNotPassedForeverByNodesThatKeepReturning() {
        var table = new LockTable(BUCKET_COUNT, NO_LISTENER);
        Lock row = Lock.ofKey(createKey(0), RowLockMode.EXCLUSIVE);
        // The member of a transaction is its id modulo 4. Member 3 queues twice, and the others again after each grant.
        IntConsumer request = id -> table.applyCommand(
                new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, List.of(row)), id % 4, 1, (_, _) -> false);
        IntStream.of(4, 5, 6, 3, 7).forEach(request);
        List<Integer> grantedIds = new ArrayList<>();

        while (grantedIds.size() < 9) {
            int id = (int) table.getHolders().stream()
                    .filter(LockHolder::hasLocks)
                    .findFirst()
                    .orElseThrow()
                    .transactionId;
            grantedIds.add(id);
            table.applyCommand(new LockCommand.Release(id, 0), id % 4, 1, (_, _) -> false);
            if (id % 4 != 3) {
                request.accept(id + 4);
            }
        }

        assertThat(grantedIds).contains(7);
    }

    @Test
    void fullTableGivesALargeTransactionTheWholeKeyspace() {
        var table = new LockTable(KeyLocks.DEFAULT_BUCKET_COUNT, NO_LISTENER);
        for (int firstId = 0; firstId < 120_000; firstId += 10_000) {
            List<Lock> locks = IntStream.range(firstId, firstId + 10_000)
                    .mapToObj(id -> Lock.ofKey(createKey(id), RowLockMode.EXCLUSIVE))
                    .toList();
            applyCommand(table, new LockCommand.Acquire(1, firstId, OwnerIdentity.NONE, false, locks));
            assertThat(locks).allMatch(lock -> table.getRules().isHeld(1, lock));
        }

        assertThat(table.findHolder(1).getLocks()).hasSize(100_001);
    }

    @Test
    void overlappingRangesAreStoredOnce() {
        var table = new LockTable(KeyLocks.DEFAULT_BUCKET_COUNT, NO_LISTENER);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        for (int id = 1; id <= 1000; id++) {
            var range = Lock.ofRange(createKey(0), createKey(id), RowLockMode.EXCLUSIVE);
            applyCommand(table, new LockCommand.Acquire(1, id, OwnerIdentity.NONE, false, List.of(range)));
        }
        assertThat(table.findHolder(1).getLocks()).hasSize(1000);
        applyCommand(table, new LockCommand.Release(1, 0));

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(20 << 20);
    }

    /** Each comparison of two transactions allocates, so the bytes bound their number. The waiters hold other locks. */
    @ParameterizedTest
    @CsvSource({"EXCLUSIVE, 0", "PARENT, 0", "EXCLUSIVE, 1000", "PARENT, 1000"})
    void workOfAnUpgradeDoesNotGrowWithTheHoldersOfItsCounter(RowLockMode mode, int waiterCount) {
        int holderCount = 1000;
        List<Long> answeredIds = new ArrayList<>();
        var table = new LockTable(KeyLocks.DEFAULT_BUCKET_COUNT, (_, event) -> {
            if (event instanceof LockEvent.Answered answer && answer.requestId() == 2) {
                answeredIds.add(answer.transactionId());
            }
        });
        Lock row = Lock.ofKey(createKey(0), mode);
        Lock increment = row.withMode(RowLockMode.INCREMENT);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        for (int id = 0; id < holderCount + waiterCount; id++) {
            Lock reservation = increment.withEscrow(new Escrow(id, 0, new RowKey(new byte[] {1})));
            List<Lock> locks = id < holderCount
                    ? List.of(row.withMode(RowLockMode.REFERENCE), increment, reservation)
                    : List.of(Lock.ofInsert(createKey(id)), row);
            applyCommand(table, new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, locks));
        }
        for (int id = 0; id < holderCount; id++) {
            applyCommand(table, new LockCommand.Acquire(id, 2, OwnerIdentity.NONE, false, List.of(row)));
        }
        for (int index = 0; index < holderCount; index++) {
            assertThat(answeredIds.size()).isEqualTo(index + 1);
            applyCommand(table, new LockCommand.Release(answeredIds.getLast(), 0));
        }

        assertThat((threads.getCurrentThreadAllocatedBytes() - initialBytes) / (holderCount + waiterCount))
                .as("allocated bytes for each transaction")
                .isLessThan(32 << 10);
        assertThat(table.getHolders()).hasSize(waiterCount);
    }

    @Test
    void longKeysOfHoldersAndWaitersStayWithinTheByteLimit() {
        var table = new LockTable(KeyLocks.DEFAULT_BUCKET_COUNT, NO_LISTENER);
        Lock contended = Lock.ofKey(createKey(0), RowLockMode.EXCLUSIVE);
        for (int id = 0; id < 30; id++) {
            List<Lock> locks = new ArrayList<>(List.of(contended));
            locks.addAll(createLongKeyLocks(1 + 500 * id, 500));
            table = restartTable(table, KeyLocks.DEFAULT_BUCKET_COUNT);
            applyCommand(table, new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, locks));
        }
        assertThat(LockTableFormat.captureTable(table).get().length).isLessThan(9 << 20);

        releaseRunningHolders(table);
        applyCommand(table, new LockCommand.Acquire(1, 1, OwnerIdentity.NONE, false, createLongKeyLocks(0, 2500)));
        assertThat(table.findHolder(1).getLocks()).hasSize(2500);
    }

    @Test
    void manySmallTransactionsStayWithinTheReserve() {
        var table = new LockTable(KeyLocks.DEFAULT_BUCKET_COUNT, NO_LISTENER);
        for (int id = 0; id < 500; id++) {
            List<Lock> locks = createLongKeyLocks(20 * id, 20);
            applyCommand(table, new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, locks));
        }

        assertThat(LockTableFormat.captureTable(table).get().length).isBetween(11 << 20, 13 << 20);
    }

    /** Each origin has seen room for its 3 MB of keys. */
    @Test
    void simultaneousRequestsLoseOnlyTheirOptionalLocks() {
        List<Integer> expectedCounts = List.of(1000, (4 << 20) / 3000 - 1000, 1, 1);
        var table = new LockTable(KeyLocks.DEFAULT_BUCKET_COUNT, NO_LISTENER);
        for (int id = 0; id < 4; id++) {
            List<Lock> locks = createLongKeyLocks(1000 * id, 1000);
            List<Lock> request = new ArrayList<>(locks.subList(0, 1));
            locks.stream().skip(1).forEach(lock -> request.add(lock.withFlag(LockFlag.OPTIONAL)));

            applyCommand(table, new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, request));

            assertThat(requireNonNull(table.findHolder(id)).getLocks())
                    .isEqualTo(locks.subList(0, expectedCounts.get(id)));
        }
    }

    @Test
    void keyThatExceedsARequestLocksItsKeyspace() {
        Lock lock = Lock.ofKey(Arrays.copyOf(createKey(1), 5 << 20), RowLockMode.EXCLUSIVE);

        assertThat(LockSets.coverLocks(List.of(lock)))
                .singleElement()
                .matches(range -> range.getKeyBytes() == 8 && range.covers(lock));
    }

    private static List<Lock> createLongKeyLocks(int firstId, int lockCount) {
        return IntStream.range(firstId, firstId + lockCount)
                .mapToObj(id -> Lock.ofKey(Arrays.copyOf(createKey(id), 3000), RowLockMode.EXCLUSIVE))
                .toList();
    }

    private static LockCommand createRandomCommand(Random random, long requestId, int locksPerRange) {
        long id = random.nextInt(8);
        List<Lock> locks = Stream.generate(() -> {
                    int from = random.nextInt(6);
                    byte[] end = random.nextInt(locksPerRange) == 0 ? createKey(from + 1 + random.nextInt(3)) : null;
                    return Lock.ofRange(createKey(from), end, RowLockMode.of(KINDS.get(random.nextInt(3))));
                })
                .limit(1 + random.nextInt(2))
                .toList();
        return switch (random.nextInt(10)) {
            case 0, 1 -> new LockCommand.Release(id, requestId);
            case 2 -> new LockCommand.CancelWait(id);
            case 3 -> new LockCommand.TryAcquire(id, requestId, OwnerIdentity.NONE, 1, 0, locks);
            default -> new LockCommand.Acquire(id, requestId, OwnerIdentity.NONE, random.nextInt(8) == 0, locks);
        };
    }

    private static List<byte[]> encodeHolders(LockTable table) {
        return table.getHolders().stream()
                .sorted(Comparator.comparingLong(holder -> holder.transactionId))
                .map(holder -> {
                    var writer = new BinaryWriter(64);
                    LockTableFormat.captureHolder(holder).writeTo(writer);
                    return writer.toByteArray();
                })
                .toList();
    }

    private static void applyCommand(LockTable table, LockCommand command) {
        table.applyCommand(command, (int) command.transactionId() % 3, 1, (_, _) -> false);
    }

    private static LockTable restartTable(LockTable table, int bucketCount) {
        var restarted = new LockTable(bucketCount, NO_LISTENER);
        LockTableFormat.restoreTable(
                restarted, LockTableFormat.captureTable(table).get());
        return restarted;
    }

    private record Grant(LockHolder holder, Lock lock) {}

    private record Conflict(Grant first, Grant second) {}

    private static List<Conflict> listConflicts(LockTable table) {
        List<Grant> grants = table.getHolders().stream()
                .flatMap(holder -> holder.getLocks().stream().map(lock -> new Grant(holder, lock)))
                .toList();
        return grants.stream()
                .flatMap(first -> grants.stream()
                        .filter(second -> !first.holder.equals(second.holder)
                                && first.lock.toAccess().conflictsAfter(second.lock.toAccess()))
                        .map(second -> new Conflict(first, second)))
                .toList();
    }

    /**
     * Only a holder of the same counter may pass an increment lock, and only while its transaction waits.
     * The passed lock must not count as held.
     */
    private static boolean isPassed(LockTable table, Grant increment, Grant upgrade, boolean existedBefore) {
        return increment.lock.mode() == RowLockMode.INCREMENT
                && increment.lock.end() == null
                && (existedBefore || increment.holder.queuedRequest != null)
                && upgrade.holder.findLock(lock -> lock.covers(increment.lock) && !lock.equals(upgrade.lock)) != null
                && !table.getRules().isHeld(increment.holder.transactionId, increment.lock);
    }

    private static void releaseRunningHolders(LockTable table) {
        table.getHolders().stream()
                .filter(holder -> holder.queuedRequest == null)
                .findFirst()
                .ifPresent(holder -> {
                    applyCommand(table, new LockCommand.Release(holder.transactionId, 0));
                    releaseRunningHolders(table);
                });
    }
}
