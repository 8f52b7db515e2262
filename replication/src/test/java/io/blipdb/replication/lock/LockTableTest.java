package io.blipdb.replication.lock;

import static io.blipdb.replication.testing.Rows.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.sun.management.ThreadMXBean;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.codec.BinaryWriter;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
                restarted = LockTable.decode(restarted.encode(), BUCKET_COUNT, NO_LISTENER);
                applyCommand(table, command);
                applyCommand(restarted, command);
                assertThat(hasConflictingGrants(table)).as("round %s", round).isFalse();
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
            var access =
                    new Access(AccessKind.EXCLUSIVE, Bytes.concat(prefix, Ints.toByteArray(from)), end, ColumnMask.ALL);
            boolean expected = table.getHolders().stream()
                    .flatMap(holder -> holder.grantedLocks.stream())
                    .anyMatch(lock -> access.conflictsAfter(lock.access));
            table.getQueues().prepareSearch(access);
            assertThat(table.hasConflict(-1, access, false)).isEqualTo(expected);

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
        IntFunction<Access> createLock = id -> Access.ofKey(AccessKind.EXCLUSIVE, createKey(id), ColumnMask.ALL);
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
            assertThat(table.isHeld(-1, createLock.apply(500))).isTrue();
            assertThat(table.hasConflict(-1, createLock.apply(502))).isFalse();
        } while (!writer.isDone());
        writer.join();
    }

    @Test
    void keyspaceReturnsToTheHashTableOnceRangesAreNoLongerUsed() {
        var table = new LockTable(BUCKET_COUNT, NO_LISTENER);
        var range = new Access(AccessKind.EXCLUSIVE, createKey(0), createKey(9), ColumnMask.ALL);
        Access held = Access.ofKey(AccessKind.EXCLUSIVE, createKey(5), ColumnMask.ALL);
        applyCommand(table, new LockCommand.Acquire(1, 1, OwnerIdentity.NONE, false, List.of(held)));
        table.getQueues().prepareSearch(range);
        assertThat(table.hasConflict(2, range, false)).isTrue();

        for (int id = 10; id < 20_000; id++) {
            List<Access> locks = List.of(Access.ofKey(AccessKind.EXCLUSIVE, createKey(id), ColumnMask.ALL));
            applyCommand(table, new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, true, locks));
        }

        assertThat(table.getQueues().needsPreparation(range)).isTrue();
        assertThat(table.isHeld(1, held)).isTrue();
    }

    @Test
    void fullTableGivesALargeTransactionTheWholeKeyspace() {
        var table = new LockTable(LockTable.DEFAULT_BUCKET_COUNT, NO_LISTENER);
        for (int firstId = 0; firstId < 120_000; firstId += 10_000) {
            List<Access> locks = IntStream.range(firstId, firstId + 10_000)
                    .mapToObj(id -> Access.ofKey(AccessKind.EXCLUSIVE, createKey(id), ColumnMask.ALL))
                    .toList();
            applyCommand(table, new LockCommand.Acquire(1, firstId, OwnerIdentity.NONE, false, locks));
            assertThat(locks).allMatch(lock -> table.isHeld(1, lock));
        }

        assertThat(table.findHolder(1).grantedLocks).hasSize(100_001);
    }

    @Test
    void overlappingRangesAreStoredOnce() {
        var table = new LockTable(LockTable.DEFAULT_BUCKET_COUNT, NO_LISTENER);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        for (int id = 1; id <= 1000; id++) {
            var range = new Access(AccessKind.EXCLUSIVE, createKey(0), createKey(id), ColumnMask.ALL);
            applyCommand(table, new LockCommand.Acquire(1, id, OwnerIdentity.NONE, false, List.of(range)));
        }
        assertThat(table.findHolder(1).grantedLocks).hasSize(1000);
        applyCommand(table, new LockCommand.Release(1, 0));

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(20 << 20);
    }

    @Test
    void longKeysOfHoldersAndWaitersStayWithinTheByteLimit() {
        var table = new LockTable(LockTable.DEFAULT_BUCKET_COUNT, NO_LISTENER);
        Access contended = Access.ofKey(AccessKind.EXCLUSIVE, createKey(0), ColumnMask.ALL);
        for (int id = 0; id < 30; id++) {
            List<Access> locks = new ArrayList<>(List.of(contended));
            locks.addAll(createLongKeyLocks(1 + 500 * id, 500));
            table = LockTable.decode(table.encode(), LockTable.DEFAULT_BUCKET_COUNT, NO_LISTENER);
            applyCommand(table, new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, locks));
        }
        assertThat(table.encode().length).isLessThan(9 << 20);

        releaseRunningHolders(table);
        applyCommand(table, new LockCommand.Acquire(1, 1, OwnerIdentity.NONE, false, createLongKeyLocks(0, 2500)));
        assertThat(table.findHolder(1).grantedLocks).hasSize(2500);
    }

    @Test
    void manySmallTransactionsStayWithinTheReserve() {
        var table = new LockTable(LockTable.DEFAULT_BUCKET_COUNT, NO_LISTENER);
        for (int id = 0; id < 500; id++) {
            List<Access> locks = createLongKeyLocks(20 * id, 20);
            applyCommand(table, new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, locks));
        }

        assertThat(table.encode().length).isBetween(11 << 20, 13 << 20);
    }

    @Test
    void keyThatExceedsARequestLocksItsKeyspace() {
        Access lock = Access.ofKey(AccessKind.EXCLUSIVE, Arrays.copyOf(createKey(1), 5 << 20), ColumnMask.ALL);

        assertThat(LockSets.coverAccesses(List.of(lock)))
                .singleElement()
                .matches(range -> range.getKeyBytes() == 8 && LockSets.covers(range, lock));
    }

    private static List<Access> createLongKeyLocks(int firstId, int lockCount) {
        return IntStream.range(firstId, firstId + lockCount)
                .mapToObj(id -> Access.ofKey(AccessKind.EXCLUSIVE, Arrays.copyOf(createKey(id), 3000), ColumnMask.ALL))
                .toList();
    }

    private static LockCommand createRandomCommand(Random random, long requestId, int locksPerRange) {
        long id = random.nextInt(8);
        List<Access> locks = Stream.generate(() -> {
                    int from = random.nextInt(6);
                    byte[] end = random.nextInt(locksPerRange) == 0 ? createKey(from + 1 + random.nextInt(3)) : null;
                    return new Access(KINDS.get(random.nextInt(3)), createKey(from), end, ColumnMask.ALL);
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
                    holder.writeTo(writer);
                    return writer.toByteArray();
                })
                .toList();
    }

    private static void applyCommand(LockTable table, LockCommand command) {
        table.applyCommand(command, (int) command.transactionId() % 3, 1, (_, _) -> false);
    }

    private static boolean hasConflictingGrants(LockTable table) {
        List<Lock> granted = table.getHolders().stream()
                .flatMap(holder -> holder.grantedLocks.stream())
                .toList();
        return granted.stream()
                .anyMatch(first -> granted.stream()
                        .anyMatch(second -> !first.holder.equals(second.holder)
                                && first.access.conflictsAfter(second.access)
                                && !isPassed(table, first, second)
                                && !isPassed(table, second, first)));
    }

    /** Only a holder of the same counter may pass an increment lock, which then must not count as held. */
    private static boolean isPassed(LockTable table, Lock increment, Lock upgrade) {
        return increment.mode == RowLockMode.INCREMENT
                && increment.access.end() == null
                && upgrade.holder.findLock(lock -> Arrays.compareUnsigned(lock.key(), increment.access.key()) <= 0
                                && LockSets.covers(lock, increment.access)
                                && !lock.equals(upgrade.access))
                        != null
                && !table.isHeld(increment.holder.transactionId, increment.access);
    }

    private static void releaseRunningHolders(LockTable table) {
        table.getHolders().stream()
                .filter(holder -> holder.awaitedLock == null)
                .findFirst()
                .ifPresent(holder -> {
                    applyCommand(table, new LockCommand.Release(holder.transactionId, 0));
                    releaseRunningHolders(table);
                });
    }
}
