package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of the lock table for all resources, modes and flags. */
class LockModelTest {
    private static final int SEATS = 100;
    private static final int TICKETS = 101;
    private static final int ROUND_COUNT = 1500;

    private final List<LockEvent> events = new ArrayList<>();
    private final LockTable table = new LockTable(2, (_, event) -> events.add(event));

    @Test
    void compatibilityIsSymmetricAndEachModeIncludesTheWeakerOnes() {
        for (RowLockMode first : RowLockMode.values()) {
            for (RowLockMode second : RowLockMode.values()) {
                assertThat(first.isCompatibleWith(second)).isEqualTo(second.isCompatibleWith(first));
                boolean areUnordered = first == RowLockMode.INCREMENT && second == RowLockMode.SHARED;
                assertThat(first.includes(second)).isEqualTo(first.compareTo(second) >= 0 && !areUnordered);
            }
        }
    }

    @Test
    void statementHoldsNoneOfItsTablesUntilAllAreFree() {
        acquireLocks(1, createKeyLock(TICKETS, 1));
        acquireLocks(2, Lock.ofTable(SEATS, RowLockMode.PARENT), Lock.ofTable(TICKETS, RowLockMode.PARENT));
        acquireLocks(3, createKeyLock(SEATS, 3));
        acquireLocks(1, createKeyLock(SEATS, 1));
        assertThat(listWaiterIds()).containsExactly(2L, 3L);

        applyCommand(table, new LockCommand.Release(1, 0));

        assertThat(listWaiterIds()).containsExactly(3L);
        assertThat(events).noneMatch(LockEvent.Deadlocked.class::isInstance);
    }

    /** Transactions 1 and 2 deadlock each other, and 4 is on another node than the statement, so it would have the next turn. */
    @Test
    void repeatedStatementIsNoVictimAndPrecedesLaterRequestsForEachRow() {
        Lock first = createKeyLock(SEATS, 1);
        Lock second = createKeyLock(SEATS, 2);
        acquireLocks(1, first);
        acquireLocks(2, second);
        acquireLocks(6, first);
        applyCommand(
                table, new LockCommand.Acquire(3, 1, OwnerIdentity.REPEATED_STATEMENT, false, List.of(first, second)));
        acquireLocks(4, second);
        acquireLocks(1, second);
        acquireLocks(2, first);

        LongStream.of(2, 1).forEach(id -> applyCommand(table, new LockCommand.Release(id, 0)));
        assertThat(listWaiterIds()).containsExactly(3L, 4L);
        applyCommand(table, new LockCommand.Release(6, 0));

        assertThat(listWaiterIds()).containsExactly(4L);
        assertThat(events)
                .filteredOn(LockEvent.Deadlocked.class::isInstance)
                .extracting(LockEvent::transactionId)
                .containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {VersionRange.VERSION_6 - 1, VersionRange.VERSION_6})
    void repeatedStatementHoldsARowDuringItsWaitOnlyBeforeVersion6(int clusterVersion) {
        table.getRules().version().setClusterVersion(clusterVersion);
        List<Lock> rows = List.of(createKeyLock(SEATS, 1), createKeyLock(SEATS, 2));
        acquireLocks(1, rows.getLast());

        applyCommand(table, new LockCommand.Acquire(2, 1, OwnerIdentity.REPEATED_STATEMENT, false, rows));

        assertThat(table.getRules().isHeld(2, rows.getFirst())).isEqualTo(clusterVersion < VersionRange.VERSION_6);
    }

    @Test
    void globalLockWaitsForWritersAndExcludesThoseOfAnyUserKeyspace() {
        acquireLocks(1, createKeyLock(TICKETS, 1));
        acquireLocks(2, Lock.ofGlobal(RowLockMode.SHARED));
        assertThat(listWaiterIds()).containsExactly(2L);

        applyCommand(table, new LockCommand.Release(1, 0));
        acquireLocks(3, createKeyLock(Integer.MAX_VALUE, 1));
        acquireLocks(4, createKeyLock(Keys.CATALOG_KEYSPACE_ID, 1));
        acquireLocks(5, createKeyLock(SEATS, 1).withMode(RowLockMode.SHARED));

        assertThat(listWaiterIds()).containsExactly(3L);
    }

    @Test
    void waitForAnEscrowIgnoresTheOtherLocksOfItsCounter() {
        Lock increment = createKeyLock(SEATS, 1).withMode(RowLockMode.INCREMENT);
        Lock awaited = increment.withEscrow(createEscrow(1));
        acquireLocks(1, increment, awaited);
        acquireLocks(2, awaited.toWaitOnly());
        acquireLocks(3, increment, increment.withEscrow(createEscrow(3)));
        assertThat(listWaiterIds()).containsExactly(2L);

        applyCommand(table, new LockCommand.Acquire(1, 2, OwnerIdentity.NONE, false, List.of(), List.of(awaited)));

        assertThat(listWaiterIds()).isEmpty();
        assertThat(table.getRules().isHeld(1, increment)).isTrue();
    }

    @Test
    void requestAtTheHeadOfAQueueLeavesNoCycleAfterItsLastLockEnds() {
        Lock row = createKeyLock(SEATS, 1);
        acquireLocks(1, row.withMode(RowLockMode.REFERENCE));
        acquireLocks(2, row.withFlag(LockFlag.PREEMPTIBLE));
        acquireLocks(3, createKeyLock(TICKETS, 1));
        acquireLocks(4, Lock.ofGlobal(RowLockMode.SHARED));
        acquireLocks(1, createKeyLock(TICKETS, 2));

        acquireLocks(2, row.withMode(RowLockMode.PARENT));

        assertThat(canAllHoldersEnd(table)).isTrue();
    }

    @Test
    void upgradeThatReleasesAllItsLocksLeavesNoCycle() {
        List<Lock> heldLocks =
                List.of(createKeyLock(SEATS, 0), createKeyLock(SEATS, 2).withMode(RowLockMode.INCREMENT));
        acquireLocks(1, heldLocks.toArray(Lock[]::new));
        acquireLocks(2, heldLocks.getLast(), Lock.ofTable(SEATS, RowLockMode.SHARED));

        applyCommand(
                table,
                new LockCommand.Acquire(1, 2, OwnerIdentity.NONE, false, List.of(createKeyLock(SEATS, 2)), heldLocks));

        assertThat(canAllHoldersEnd(table)).isTrue();
    }

    @Test
    void captureIsNotAffectedByLaterCommands() {
        acquireLocks(1, createKeyLock(SEATS, 1), createKeyLock(SEATS, 2));
        acquireLocks(2, createKeyLock(SEATS, 2));
        byte[] expected = LockTableFormat.captureTable(table).get();
        var capture = LockTableFormat.captureTable(table);

        List<Lock> added = List.of(createKeyLock(SEATS, 3));
        applyCommand(
                table,
                new LockCommand.Acquire(1, 2, OwnerIdentity.NONE, false, added, List.of(createKeyLock(SEATS, 2))));
        applyCommand(table, new LockCommand.Release(1, 0));

        assertThat(capture.get()).isEqualTo(expected);
    }

    /** The second table has other buckets, gets its commands through the log's format, and restarts before each. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void randomCommandsHaveOneResultOnAllNodesAndLeaveNoWaiterWithoutACause(int statementKindCount) {
        var random = new Random(1);
        for (int round = 0; round < ROUND_COUNT; round++) {
            List<LockEvent> expectedEvents = new ArrayList<>();
            List<LockEvent> restartedEvents = new ArrayList<>();
            var original = new LockTable(2, (_, event) -> expectedEvents.add(event));
            var restarted = new LockTable(2, (_, _) -> {});
            for (int step = 1; step <= 40; step++) {
                LockCommand command = createRandomCommand(random, step, original, statementKindCount);
                byte[] state = LockTableFormat.captureTable(restarted).get();
                restarted = new LockTable(64, (_, event) -> restartedEvents.add(event));
                LockTableFormat.restoreTable(restarted, state);

                applyCommand(original, command);
                applyCommand(
                        restarted,
                        LockEntryFormat.decodeEntry(LockEntryFormat.encodeEntry(List.of(command)))
                                .getFirst());

                assertThat(restartedEvents).as("round %s", round).isEqualTo(expectedEvents);
                assertThat(listEscrows(restarted)).as("round %s", round).isEqualTo(listEscrows(original));
                assertThat(hasConflictingGrants(original))
                        .as("conflict in round %s", round)
                        .isFalse();
                assertThat(canAllHoldersEnd(original))
                        .as("cycle or lost grant in round %s", round)
                        .isTrue();
            }
        }
    }

    /** Compares all pairs, without the table's indexes. */
    static boolean canAllHoldersEnd(LockTable table) {
        List<LockHolder> remaining = new ArrayList<>(table.getHolders());
        boolean hasUnblockedWaiter = remaining.stream()
                .anyMatch(
                        holder -> holder.queuedRequest != null && !isBlocked(holder, List.copyOf(table.getHolders())));
        while (!remaining.isEmpty()) {
            List<LockHolder> blockers = List.copyOf(remaining);
            if (!remaining.removeIf(holder -> !isBlocked(holder, blockers))) {
                return false;
            }
        }
        return !hasUnblockedWaiter;
    }

    private static boolean isBlocked(LockHolder holder, List<LockHolder> others) {
        QueuedRequest request = holder.queuedRequest;
        return request != null
                && others.stream()
                        .anyMatch(other -> other.findLock(lock ->
                                                request.conflictsWith(lock) && request.waitsForGrant(other, lock))
                                        != null
                                || (other.queuedRequest != null
                                        && request.waitsBehind(other.queuedRequest)
                                        && other.queuedRequest.awaitedLocks.stream()
                                                .anyMatch(request::conflictsWith)));
    }

    /** An upgrade may have passed an increment or reference lock, which then does not count as held. */
    static boolean hasConflictingGrants(LockTable table) {
        List<EscrowIndex.Reservation> grants = table.getHolders().stream()
                .flatMap(holder -> holder.getLocks().stream()
                        .filter(lock -> table.getRules().isHeld(holder.transactionId, lock.withEscrow(null)))
                        .map(lock -> new EscrowIndex.Reservation(holder, lock)))
                .toList();
        return grants.stream()
                .anyMatch(first -> grants.stream()
                        .anyMatch(second -> !first.holder().equals(second.holder())
                                && first.lock().conflictsWith(second.lock())));
    }

    private static List<Lock> listEscrows(LockTable table) {
        return table.getRules().granted().getEscrows().listReservations().stream()
                .map(EscrowIndex.Reservation::lock)
                .sorted(Comparator.comparing(Lock::key, Arrays::compareUnsigned))
                .toList();
    }

    private static LockCommand createRandomCommand(
            Random random, long requestId, LockTable table, int statementKindCount) {
        long id = random.nextInt(8);
        List<Lock> locks = Stream.generate(() -> createRandomLock(random, id))
                .limit(1 + random.nextInt(3))
                .toList();
        LockHolder holder = table.findHolder(id);
        List<Lock> releasedLocks = holder == null
                ? List.of()
                : holder.getLocks().stream().filter(_ -> random.nextInt(8) == 0).toList();
        // Transactions 6 and 7 are later attempts of 0 and 1.
        OwnerIdentity identity = statementKindCount > 0 && id % 6 >= 2
                ? List.of(OwnerIdentity.YIELDING_STATEMENT, OwnerIdentity.REPEATED_STATEMENT)
                        .get((int) id % statementKindCount)
                : new OwnerIdentity(id % 6 + 1, (int) id / 6);
        return switch (random.nextInt(14)) {
            case 12 -> new LockCommand.TakeOver(id, requestId, identity);
            case 13 -> new LockCommand.Revoke(id, 1, LockCommand.Revoke.Scope.values()[random.nextInt(3)]);
            case 0, 1 -> new LockCommand.Release(id, requestId);
            case 2 -> new LockCommand.CancelWait(id);
            case 3, 4 -> {
                List<Lock> rowLocks = locks.stream()
                        .filter(lock -> !lock.flag().endsAtGrant() && !lock.isTableLock())
                        .toList();
                yield new LockCommand.TryAcquire(id, requestId, identity, 2, 0, rowLocks);
            }
            default -> new LockCommand.Acquire(id, requestId, identity, random.nextInt(8) == 0, locks, releasedLocks);
        };
    }

    private static Lock createRandomLock(Random random, long transactionId) {
        int keyspaceId = random.nextBoolean() ? SEATS : TICKETS;
        int row = random.nextInt(3);
        RowLockMode mode = RowLockMode.values()[random.nextInt(RowLockMode.values().length)];
        Lock key = createKeyLock(keyspaceId, row);
        Lock increment = key.withMode(RowLockMode.INCREMENT);
        return switch (random.nextInt(30)) {
            case 0 -> Lock.ofGlobal(RowLockMode.SHARED);
            case 1, 2 -> Lock.ofTable(keyspaceId, random.nextBoolean() ? RowLockMode.SHARED : RowLockMode.PARENT);
            case 3 -> Lock.ofTable(keyspaceId, mode).withFlag(LockFlag.INTENTION);
            case 4, 5, 6 ->
                Lock.ofRange(key.key(), createKeyLock(keyspaceId, row + 2).key(), mode);
            case 7, 8 -> key.toWaitOnly();
            case 9 -> increment.withEscrow(createEscrow(random.nextInt(8))).toWaitOnly();
            case 10, 11, 12 -> increment.withEscrow(createEscrow(transactionId));
            case 13 -> key.withFlag(LockFlag.INSERTED);
            case 15 -> Lock.ofAbsentKey(key.key());
            case 14 -> key.withFlag(LockFlag.PREEMPTIBLE);

            default -> key.withMode(mode);
        };
    }

    private void acquireLocks(long transactionId, Lock... locks) {
        applyCommand(table, new LockCommand.Acquire(transactionId, 1, OwnerIdentity.NONE, false, List.of(locks)));
    }

    private List<Long> listWaiterIds() {
        return table.getHolders().stream()
                .map(holder -> holder.queuedRequest)
                .filter(Objects::nonNull)
                .map(request -> request.holder.transactionId)
                .sorted()
                .toList();
    }

    private static void applyCommand(LockTable table, LockCommand command) {
        table.applyCommand(command, (int) command.transactionId() % 3, 1, (_, _) -> false);
    }

    private static Escrow createEscrow(long transactionId) {
        return new Escrow(transactionId, 0, new RowKey(new byte[] {1}));
    }

    private static Lock createKeyLock(int keyspaceId, int row) {
        return Lock.ofKey(
                Bytes.concat(Keys.getKeyspaceStart(keyspaceId), new byte[] {(byte) row}), RowLockMode.EXCLUSIVE);
    }
}
