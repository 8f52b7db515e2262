package io.blipdb.replication.lock;

import static io.blipdb.replication.testing.Rows.TABLE;
import static io.blipdb.replication.testing.Rows.createKey;

import io.blipdb.replication.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Generates transactions that wait for a root transaction in various ways, and a last request of the root that waits for many of
 * them. The seed chooses the shape, which is the same at every size.
 */
final class RandomWaitGraph {
    /** What a transaction waits for. Each holds a wallet of its own. */
    private enum WaitKind {
        SEAT_BEHIND_SCAN,
        SEAT_OF_ROOT,
        PREVIOUS_WALLET,
        EARLIER_WALLET,
        FIRST_WALLET,
        WALLET_RANGE,
        COUNTER,
        COUNTER_RANGE,
        ESCROW
    }

    private static final int ROOT_ID = 0;
    private static final int SEATS = TABLE;
    private static final int WALLETS = TABLE + 1;
    private static final int EVENTS = TABLE + 2;
    private static final int COUNTERS = TABLE + 3;
    private static final int REPORTS = TABLE + 4;
    private static final Lock EVENT = createLock(EVENTS, 0);
    private static final Lock COUNTER = createLock(COUNTERS, 0);

    private final Random random;
    private final List<LockCommand> commands = new ArrayList<>();

    RandomWaitGraph(long seed, int size) {
        random = new Random(new Random(seed).nextLong());
        List<WaitKind> waitKinds = chooseMix(List.of(WaitKind.values()));
        List<OwnerIdentity> identities = chooseMix(List.of(
                OwnerIdentity.NONE,
                OwnerIdentity.SINGLE_STATEMENT,
                OwnerIdentity.YIELDING_STATEMENT,
                OwnerIdentity.YIELDING_STATEMENT));
        Lock eventLock = EVENT.withMode(
                chooseElement(List.of(RowLockMode.SHARED, RowLockMode.INCREMENT, RowLockMode.REFERENCE)));
        int tableLockPercent = chooseElement(List.of(0, 0, 30, 100));
        int incrementPercent = chooseElement(List.of(0, 50, 100));
        Lock scan = random.nextBoolean() ? Lock.ofTable(SEATS, RowLockMode.PARENT) : createRange(SEATS, 0, size + 1);
        Lock lastLock = chooseElement(List.of(
                EVENT.withMode(RowLockMode.PARENT),
                createRange(WALLETS, size / 2, size + 1),
                createRange(EVENTS, 0, 1)));
        List<Lock> rootLocks =
                new ArrayList<>(List.of(createLock(SEATS, 0), createLock(WALLETS, 0), createReservation(ROOT_ID)));
        if (random.nextBoolean()) {
            rootLocks.add(eventLock);
        }
        addRequest(ROOT_ID, random.nextBoolean() ? OwnerIdentity.NONE : OwnerIdentity.SINGLE_STATEMENT, rootLocks);
        addRequest(-1, OwnerIdentity.NONE, List.of(scan));
        for (int id = 1; id <= size; id++) {
            List<Lock> locks = new ArrayList<>(List.of(createLock(WALLETS, id)));
            if (random.nextBoolean()) {
                locks.add(eventLock);
            }
            if (random.nextInt(100) < incrementPercent) {
                locks.add(createReservation(id));
            }
            if (random.nextInt(100) < tableLockPercent) {
                locks.add(Lock.ofTable(REPORTS, RowLockMode.SHARED));
            }
            addRequest(id, chooseElement(identities), locks);
        }
        for (int id = 1; id <= size; id++) {
            addRequest(
                    id,
                    OwnerIdentity.NONE,
                    List.of(createAwaitedLock(id == 1 ? WaitKind.SEAT_BEHIND_SCAN : chooseElement(waitKinds), id)));
        }
        addRequest(ROOT_ID, OwnerIdentity.NONE, List.of(lastLock));
    }

    List<LockCommand> getSetupCommands() {
        return commands.subList(0, commands.size() - 1);
    }

    LockCommand getClosingCommand() {
        return commands.getLast();
    }

    static void applyCommand(LockTable table, LockCommand command) {
        table.applyCommand(command, Math.floorMod(command.transactionId(), 3), 1, (_, _) -> false);
    }

    private Lock createAwaitedLock(WaitKind kind, int id) {
        return switch (kind) {
            case SEAT_BEHIND_SCAN -> createLock(SEATS, id);
            case SEAT_OF_ROOT -> createLock(SEATS, 0);
            case PREVIOUS_WALLET -> createLock(WALLETS, id - 1);
            case EARLIER_WALLET -> createLock(WALLETS, random.nextInt(1, id));
            case FIRST_WALLET -> createLock(WALLETS, 1);
            case WALLET_RANGE -> createRange(WALLETS, random.nextInt(1, id), id);
            case COUNTER -> COUNTER;
            case COUNTER_RANGE -> createRange(COUNTERS, 0, 1);
            case ESCROW -> createReservation(random.nextInt(id)).toWaitOnly();
        };
    }

    private void addRequest(long id, OwnerIdentity identity, List<Lock> locks) {
        commands.add(new LockCommand.Acquire(id, 1, identity, false, locks));
    }

    private <T> List<T> chooseMix(List<T> elements) {
        int count = 1 + random.nextInt(4);
        return Stream.generate(() -> chooseElement(elements)).limit(count).toList();
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static Lock createReservation(long transactionId) {
        return COUNTER.withMode(RowLockMode.INCREMENT)
                .withEscrow(new Escrow(transactionId, 0, new RowKey(new byte[] {1})));
    }

    private static Lock createLock(int keyspaceId, int row) {
        return Lock.ofKey(createKey(keyspaceId, row), RowLockMode.EXCLUSIVE);
    }

    private static Lock createRange(int keyspaceId, int startRow, int endRow) {
        return Lock.ofRange(createKey(keyspaceId, startRow), createKey(keyspaceId, endRow), RowLockMode.SHARED);
    }
}
