package io.blipdb.replication.lock;

import static io.blipdb.replication.testing.Rows.TABLE;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.replication.testing.Rows;
import io.blipdb.replication.testing.StepCounting;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Fills a lock table with granted locks of one kind and waiters of another, and applies every kind of entry to it. Each phase has
 * as many locks or commands as there are granted locks and waiters. The arguments are the names of the two kinds and of the
 * {@link Holders}, and that size. The result has the steps of each phase.
 */
public final class LockWorkload implements BiFunction<List<String>, Integer, Map<String, Long>> {
    enum LockKind {
        DISTINCT_KEY,
        REFERENCE,
        SAME_KEY,
        SHARED_KEY,
        INCREMENT,
        ESCROW_WAIT,
        DISJOINT_RANGE,
        SAME_RANGE,
        OVERLAPPING_RANGE,
        SHARED_RANGE,
        TABLE,
        SHARED_TABLE,
        GLOBAL,
        /** The kinds above in turn. */
        MIXED
    }

    enum Holders {
        ONE,
        ONE_PER_LOCK
    }

    private static final long FIRST_HOLDER_ID = 1;
    private static final long FIRST_WAITER_ID = 1_000_001;
    private static final long OUTSIDER_ID = 2_000_000;

    /** A system keyspace, which the global lock leaves out. */
    private static final int UNRELATED_TABLE = 1;

    private static final int END_ROW = 1_000_000;

    private Map<String, Long> stepCountsByPhase;
    private SharedLockTable table;
    private int size;
    private long seqno;

    @Override
    public Map<String, Long> apply(List<String> names, Integer lockCount) {
        LockKind grantedKind = LockKind.valueOf(names.get(0));
        LockKind awaitedKind = LockKind.valueOf(names.get(1));
        size = lockCount;
        stepCountsByPhase = new LinkedHashMap<>();
        table = new SharedLockTable(new LockTable(Integer.highestOneBit(4 * size), (_, _) -> {}));
        boolean hasOneHolder = Holders.valueOf(names.get(2)) == Holders.ONE;

        runPhase("grants", () -> {
            if (hasOneHolder) {
                // A transaction has one reservation of a counter.
                acquireLocks(
                        FIRST_HOLDER_ID,
                        createLocks(index -> createLock(grantedKind, index).withEscrow(null)));
            } else {
                forEachId(FIRST_HOLDER_ID, id -> acquireOneLock(id, grantedKind, id - FIRST_HOLDER_ID));
            }
        });
        runPhase(
                "waits", () -> forEachId(FIRST_WAITER_ID, id -> acquireOneLock(id, awaitedKind, id - FIRST_WAITER_ID)));
        applyLargeEntries();
        runPhase(
                "contenders",
                () -> table.readTable(current -> current.getRules().listContenders().stream()
                        .map(current.getRules()::findBlockingLock)
                        .toList()));
        endTransactions();
        return stepCountsByPhase;
    }

    private void applyLargeEntries() {
        runPhase("wait of the holder", () -> {
            List<Lock> row = List.of(Lock.ofKey(createKey(UNRELATED_TABLE, 0), RowLockMode.EXCLUSIVE));
            acquireLocks(OUTSIDER_ID, row);
            acquireLocks(FIRST_HOLDER_ID, row);
            applyCommand(new LockCommand.Release(OUTSIDER_ID, 0));
        });
        runPhase("SKIP LOCKED of another transaction", () -> {
            tryLocks(OUTSIDER_ID, createLocks(index -> createRowLock(size + index)));
            applyCommand(new LockCommand.Release(OUTSIDER_ID, 0));
        });
        runPhase("SKIP LOCKED", () -> tryLocks(FIRST_HOLDER_ID, createLocks(index -> createRowLock(3 * size - index))));
        runPhase("inserts", () -> acquireLocks(FIRST_HOLDER_ID, createLocks(index -> createRowLock(4 * size + index))));
        runPhase(
                "upgrades",
                () -> acquireLocks(
                        FIRST_HOLDER_ID,
                        createLocks(index -> createRowLock(index).withMode(RowLockMode.PARENT))));
        runPhase(
                "ranges",
                () -> acquireLocks(
                        FIRST_HOLDER_ID,
                        createLocks(index -> createRange(0, 5 * size + index, RowLockMode.EXCLUSIVE))));
        Writeset writeset = createWriteset();
        runPhase("writeset", () -> table.findLockedAccess(writeset));
    }

    private void endTransactions() {
        runPhase("cancellations", () -> {
            for (long id = FIRST_WAITER_ID + size - 1; id > FIRST_WAITER_ID + size * 3L / 4; id--) {
                applyCommand(new LockCommand.CancelWait(id));
            }
        });
        runPhase("view change", () -> table.retainMembers(List.of(0, 1), ++seqno));
        runPhase("releases", () -> {
            forEachId(FIRST_HOLDER_ID, id -> table.releaseCommitted(id, ++seqno));
            forEachId(FIRST_WAITER_ID, id -> applyCommand(new LockCommand.Release(id, 0)));
        });
    }

    private Writeset createWriteset() {
        var encoder = new WritesetEncoder(FIRST_HOLDER_ID, 256);
        for (int index = 0; index < size; index++) {
            encoder.addWrite(Access.ofKey(AccessKind.WRITE, createKey(4 * size + index), ColumnMask.ALL), createRow(1));
            encoder.addRead(
                    new Access(AccessKind.SHARED, createKey(size + index), createKey(5 * size), ColumnMask.ALL));
            encoder.addDelta(
                    new GuardedDelta(createKey(index), List.of(createRow(1)), 0, createRow(1)), Rows.FIRST_COLUMN);
        }
        return Writeset.decode(encoder.toByteArray());
    }

    private Lock createLock(LockKind kind, int index) {
        Lock counter = createRowLock(0)
                .withMode(RowLockMode.INCREMENT)
                .withEscrow(new Escrow(FIRST_HOLDER_ID + index, 0, new RowKey(createRow(1))));
        return switch (kind) {
            case DISTINCT_KEY -> createRowLock(index);
            case REFERENCE -> createRowLock(index).withMode(RowLockMode.REFERENCE);
            case SAME_KEY -> createRowLock(0);
            case SHARED_KEY -> createRowLock(0).withMode(RowLockMode.SHARED);
            case INCREMENT -> counter;
            case ESCROW_WAIT -> counter.toWaitOnly();
            case DISJOINT_RANGE -> createRange(index, index + 1, RowLockMode.EXCLUSIVE);
            case SAME_RANGE -> createRange(0, END_ROW, RowLockMode.EXCLUSIVE);
            case OVERLAPPING_RANGE -> createRange(index * 7919 % size, END_ROW + index, RowLockMode.EXCLUSIVE);
            case SHARED_RANGE -> createRange(index % 2 * (index * 7919 % size), END_ROW + index, RowLockMode.SHARED);
            case TABLE -> Lock.ofTable(TABLE, RowLockMode.PARENT);
            case SHARED_TABLE -> Lock.ofTable(TABLE, RowLockMode.SHARED);
            case GLOBAL -> Lock.ofGlobal(RowLockMode.SHARED);
            case MIXED -> createLock(LockKind.values()[index % LockKind.MIXED.ordinal()], index);
        };
    }

    private static Lock createRowLock(int row) {
        return Lock.ofKey(createKey(row), RowLockMode.EXCLUSIVE);
    }

    private static Lock createRange(int startRow, int endRow, RowLockMode mode) {
        return Lock.ofRange(createKey(startRow), createKey(endRow), mode);
    }

    private List<Lock> createLocks(IntFunction<Lock> factory) {
        return IntStream.range(0, size).mapToObj(factory).toList();
    }

    /** With a lock of its own, a waiter can close a cycle. */
    private void acquireOneLock(long id, LockKind kind, long index) {
        acquireLocks(
                id,
                List.of(Lock.ofKey(createKey(UNRELATED_TABLE, (int) id), RowLockMode.EXCLUSIVE), createLock(kind, (int)
                        index)));
    }

    private void acquireLocks(long id, List<Lock> locks) {
        applyCommand(new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, locks));
    }

    private void tryLocks(long id, List<Lock> locks) {
        applyCommand(new LockCommand.TryAcquire(id, 1, OwnerIdentity.NONE, size, 0, locks));
    }

    private void applyCommand(LockCommand command) {
        table.applyCommands(List.of(command), (int) (command.transactionId() % 3), ++seqno, (_, _) -> false);
    }

    private void forEachId(long firstId, LongConsumer action) {
        for (long id = firstId; id < firstId + size; id++) {
            action.accept(id);
        }
    }

    private void runPhase(String name, Runnable phase) {
        stepCountsByPhase.put(name, StepCounting.Counter.countSteps(phase));
    }
}
