package io.blipdb.replication.lock;

import static com.google.common.base.Preconditions.checkState;
import static io.blipdb.replication.testing.Rows.OTHER_TABLE;
import static io.blipdb.replication.testing.Rows.TABLE;
import static io.blipdb.replication.testing.Rows.createKey;

import io.blipdb.replication.testing.StepCounting;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Returns the steps of a {@link Scenario} of the given size, in which many waits close or could close a cycle. */
public final class CycleWorkload implements BiFunction<String, Integer, Long> {
    enum Scenario {
        /** One request closes a cycle with each of many statements, which all yield. */
        YIELDING_STATEMENTS,
        /** One request upgrades many shared locks, each of which has a waiter of its own. */
        UPGRADES_PAST_WAITERS,
        /** Many transactions, for which a table lock and all requests behind it wait, queue for one row of another table. */
        QUEUE_OF_AWAITED_HOLDERS,
        /** The holders of the increment lock of a counter all upgrade it. */
        UPGRADES_OF_INCREMENTS,
        /** One release grants a range to many requests in turn, which keep nothing. */
        INSTANT_WAITERS,
        /** One request closes a cycle with every second request behind a range, and each of those passes it. */
        WAITERS_BEHIND_RANGE,
        /** The same behind a table lock, with reference locks. */
        WAITERS_BEHIND_TABLE_LOCK,
        /** Each of those cycles has a further transaction between the request and the waiter behind the table lock. */
        INDIRECT_WAITERS_BEHIND_TABLE_LOCK
    }

    private static final long HOLDER_ID = 0;

    private LockTable table;
    private int deadlockCount;

    @Override
    public Long apply(String scenario, Integer size) {
        deadlockCount = 0;
        table = new LockTable(
                Integer.highestOneBit(4 * size),
                (_, event) -> deadlockCount += event instanceof LockEvent.Deadlocked ? 1 : 0);
        long stepCount = StepCounting.Counter.countSteps(() -> runScenario(Scenario.valueOf(scenario), size));
        int expectedCount = Scenario.valueOf(scenario) == Scenario.YIELDING_STATEMENTS ? size : 0;
        checkState(
                deadlockCount == expectedCount,
                "%s has %s victims instead of %s",
                scenario,
                deadlockCount,
                expectedCount);
        return stepCount;
    }

    private void runScenario(Scenario scenario, int size) {
        List<Integer> ids = IntStream.rangeClosed(1, size).boxed().toList();
        Lock row = createLock(0, RowLockMode.EXCLUSIVE);
        Lock otherRow = Lock.ofKey(createKey(OTHER_TABLE, 0), RowLockMode.EXCLUSIVE);
        switch (scenario) {
            case YIELDING_STATEMENTS -> {
                acquireLocks(HOLDER_ID, List.of(otherRow));
                List<Lock> locks = List.of(row.withMode(RowLockMode.INCREMENT), otherRow);
                ids.forEach(id ->
                        applyCommand(new LockCommand.Acquire(id, 1, OwnerIdentity.YIELDING_STATEMENT, false, locks)));
                acquireLocks(HOLDER_ID, List.of(row));
            }
            case UPGRADES_PAST_WAITERS -> {
                acquireLocks(
                        HOLDER_ID,
                        ids.stream()
                                .map(id -> createLock(id, RowLockMode.SHARED))
                                .toList());
                ids.forEach(id -> acquireLocks(id, List.of(createLock(id, RowLockMode.EXCLUSIVE))));
                acquireLocks(
                        HOLDER_ID,
                        ids.reversed().stream()
                                .map(id -> createLock(id, RowLockMode.EXCLUSIVE))
                                .toList());
            }
            case QUEUE_OF_AWAITED_HOLDERS -> {
                acquireLocks(HOLDER_ID, List.of(otherRow));
                ids.forEach(id -> acquireLocks(id, List.of(createLock(id, RowLockMode.EXCLUSIVE))));
                acquireLocks(-1, List.of(Lock.ofTable(TABLE, RowLockMode.PARENT)));
                ids.forEach(
                        id -> acquireLocks((long) size + id, List.of(createLock(size + id, RowLockMode.EXCLUSIVE))));
                ids.forEach(id -> acquireLocks(id, List.of(otherRow)));
            }
            case UPGRADES_OF_INCREMENTS -> {
                ids.forEach(id -> acquireLocks(id, List.of(row.withMode(RowLockMode.INCREMENT))));
                ids.forEach(id -> acquireLocks(id, List.of(row)));
                ids.forEach(id -> applyCommand(new LockCommand.Release(id, 0)));
            }
            case WAITERS_BEHIND_RANGE, WAITERS_BEHIND_TABLE_LOCK -> {
                boolean isRange = scenario == Scenario.WAITERS_BEHIND_RANGE;
                Lock scan = isRange
                        ? Lock.ofRange(createKey(0), createKey(size + 1), RowLockMode.SHARED)
                        : Lock.ofTable(TABLE, RowLockMode.PARENT);
                Lock parent = otherRow.withMode(isRange ? RowLockMode.SHARED : RowLockMode.REFERENCE);
                acquireLocks(HOLDER_ID, List.of(row));
                acquireLocks(-1, List.of(scan));
                for (int id : ids) {
                    Lock ownRow = createLock(id, RowLockMode.EXCLUSIVE);
                    acquireLocks(id, id % 2 == 0 ? List.of(parent, ownRow) : List.of(ownRow));
                }
                acquireLocks(HOLDER_ID, List.of(otherRow.withMode(RowLockMode.PARENT)));
            }
            case INDIRECT_WAITERS_BEHIND_TABLE_LOCK -> {
                acquireLocks(HOLDER_ID, List.of(row));
                acquireLocks(-1, List.of(Lock.ofTable(TABLE, RowLockMode.PARENT)));
                for (int id : ids) {
                    Lock wallet = Lock.ofKey(createKey(OTHER_TABLE, id), RowLockMode.EXCLUSIVE);
                    acquireLocks(id, List.of(wallet, createLock(id, RowLockMode.EXCLUSIVE)));
                    acquireLocks((long) size + id, List.of(otherRow.withMode(RowLockMode.SHARED), wallet));
                }
                acquireLocks(HOLDER_ID, List.of(otherRow));
            }
            case INSTANT_WAITERS -> {
                acquireLocks(HOLDER_ID, List.of(row));
                List<Lock> range = List.of(Lock.ofRange(createKey(0), createKey(10), RowLockMode.EXCLUSIVE));
                ids.forEach(id -> applyCommand(new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, true, range)));
                applyCommand(new LockCommand.Release(HOLDER_ID, 0));
            }
        }
    }

    private static Lock createLock(int row, RowLockMode mode) {
        return Lock.ofKey(createKey(row), mode);
    }

    private void acquireLocks(long id, List<Lock> locks) {
        applyCommand(new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, locks));
    }

    private void applyCommand(LockCommand command) {
        table.applyCommand(command, Math.floorMod(command.transactionId(), 3), 1, (_, _) -> false);
    }
}
