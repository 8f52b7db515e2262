package io.blipdb.replication.lock;

import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ChainHeader;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.replication.testing.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A seeded sequence of lock commands and writesets of cluster version 5. The seed also selects the numbers of transactions and
 * rows, and the frequency of each kind of lock. A change of this class needs new digests from release 0.4.0.
 */
final class RandomLockLog {
    private static final int LOCK_KIND_COUNT = 14;

    private final Random random;
    private final int transactionCount;
    private final int rowCount;
    private final int keyspaceCount;
    private final int maxRequestSize;
    private final int releaseWeight;
    private final boolean hasStatements;
    private final boolean replacesWaits;
    private final int[] lockKinds;
    private int firstKeyspaceId = Rows.TABLE;

    RandomLockLog(long seed) {
        random = new Random(new Random(seed).nextLong());
        transactionCount = chooseValue(4, 8, 16, 40);
        rowCount = chooseValue(1, 3, 8, 40);
        keyspaceCount = chooseValue(1, 2, 3);
        maxRequestSize = chooseValue(1, 3, 3, 12, 40);
        releaseWeight = chooseValue(1, 3, 6);
        hasStatements = random.nextBoolean();
        replacesWaits = random.nextBoolean();
        lockKinds = random.ints(chooseValue(2, 4, 8, 40), 0, LOCK_KIND_COUNT).toArray();
    }

    int getEntryCount() {
        return 10 * transactionCount;
    }

    int nextInt(int bound) {
        return random.nextInt(bound);
    }

    /** Prefers a transaction that is not waiting, so that queues grow. */
    long chooseTransactionId(LockTable table) {
        long id = 1L + random.nextInt(transactionCount);
        for (int attempt = 0; attempt < 3 && !replacesWaits && isWaiting(table, id); attempt++) {
            id = 1L + random.nextInt(transactionCount);
        }
        return id;
    }

    List<LockCommand> createCommands(long id, long seqno, LockTable table) {
        LockHolder holder = table.findHolder(id);
        OwnerIdentity identity = createIdentity(id);
        int choice = random.nextInt(24 + releaseWeight);
        if (choice >= 24) {
            return List.of(new LockCommand.Release(id, seqno));
        }
        return switch (choice) {
            case 0 -> List.of(new LockCommand.TakeOver(id, seqno, identity));
            case 1 ->
                List.of(new LockCommand.Revoke(
                        id,
                        holder == null || random.nextInt(8) == 0 ? seqno : holder.grantSeqno,
                        LockCommand.Revoke.Scope.values()[random.nextInt(3)]));
            case 2 -> List.of(new LockCommand.CancelWait(id));
            case 3, 4, 5 -> createTryAcquires(id, seqno);
            case 6 -> random.nextInt(16) == 0 ? List.of(replaceKeyspaces(id, seqno)) : List.of();
            default -> {
                List<Lock> releasedLocks = holder == null || random.nextInt(3) > 0
                        ? List.of()
                        : holder.getLocks().stream()
                                .filter(_ -> random.nextInt(3) == 0)
                                .toList();
                yield List.of(new LockCommand.Acquire(
                        id, seqno, identity, random.nextInt(12) == 0, createLocks(id), releasedLocks));
            }
        };
    }

    /** Returns a request that is large in count or in bytes, so that a few of them fill the table. */
    LockCommand createLargeRequest(long id, int requestIndex, boolean hasLongKeys) {
        int lockCount = hasLongKeys ? 1100 : 20_000;
        boolean isInsert = random.nextBoolean();
        List<Lock> locks = IntStream.range(0, lockCount)
                .mapToObj(row -> Arrays.copyOf(createKey(1000 + requestIndex, row), hasLongKeys ? 2000 : 8))
                .map(key -> isInsert ? Lock.ofInsert(key) : Lock.ofKey(key, RowLockMode.EXCLUSIVE))
                .toList();
        return random.nextInt(4) == 0
                ? new LockCommand.TryAcquire(id, 1, OwnerIdentity.NONE, lockCount, Long.MAX_VALUE, locks)
                : new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, locks);
    }

    byte[] createWriteset(long id, long seqno) {
        List<ChainHeader.ExpectedValue> expectedValues = random.nextInt(6) > 0
                ? List.of()
                : List.of(new ChainHeader.ExpectedValue(createRowKey(), random.nextBoolean() ? null : createRow(2)));
        var encoder = new WritesetEncoder(id, null, new ChainHeader(expectedValues, random.nextInt(8) == 0), 256);
        long lastSeenSeqno = Math.max(0, seqno - 1 - random.nextInt(random.nextInt(4) == 0 ? 300 : 10));
        for (int remainingCount = 1 + random.nextInt(3); remainingCount > 0; remainingCount--) {
            AccessKind kind = AccessKind.values()[random.nextInt(AccessKind.SNAPSHOT_READ.ordinal())];
            long columnMask = random.nextBoolean() ? ColumnMask.ALL : random.nextInt(8);
            byte[] key = createRowKey();
            byte[] end = random.nextInt(5) == 0 && kind != AccessKind.REFERENCE ? createRangeEnd(key) : null;
            var access = new Access(kind, key, end, columnMask);
            switch (kind) {
                case WRITE, UNCERTIFIED_WRITE -> encoder.addWrite(access, end == null ? createRow(2) : null);
                case DELTA ->
                    encoder.addDelta(
                            new GuardedDelta(key, List.of(createRow(-1)), lastSeenSeqno, createRow(1)),
                            Rows.FIRST_COLUMN);
                default -> encoder.addRead(access);
            }
        }
        if (random.nextInt(400) == 0) {
            // A writeset of this size stays encoded, and is certified by its spans.
            encoder.addWrite(Access.ofKey(AccessKind.WRITE, createKey(99, 0), ColumnMask.ALL), new byte[2 << 20]);
        }
        byte[] payload = encoder.toByteArray();
        WritesetEncoder.setLastSeenSeqno(payload, lastSeenSeqno);
        return payload;
    }

    private static boolean isWaiting(LockTable table, long id) {
        LockHolder holder = table.findHolder(id);
        return holder != null && holder.queuedRequest != null;
    }

    /** The requests of one entry share their candidates. */
    private List<LockCommand> createTryAcquires(long firstId, long seqno) {
        List<Lock> candidates = createLocks(firstId).stream()
                .filter(lock -> !lock.flag().endsAtGrant() && !lock.isTableLock())
                .toList();
        long sinceSeqno = Math.max(0, seqno - random.nextInt(20));
        List<LockCommand> commands = new ArrayList<>();
        for (long id = firstId, endId = firstId + chooseValue(1, 1, 3); id < endId; id++) {
            commands.add(new LockCommand.TryAcquire(
                    id, seqno, createIdentity(id), chooseValue(1, 2, 100), sinceSeqno, candidates));
        }
        return commands;
    }

    private LockCommand replaceKeyspaces(long id, long seqno) {
        firstKeyspaceId++;
        return new LockCommand.ReplaceKeyspaces(
                id, seqno, Map.of(firstKeyspaceId - 1, firstKeyspaceId - 1 + keyspaceCount));
    }

    /** The last two transactions are later attempts of the first two. */
    private OwnerIdentity createIdentity(long id) {
        long ownerId = (id - 1) % (transactionCount - 2) + 1;
        if (hasStatements && ownerId > 2 && id % 3 != 0) {
            return id % 4 == 0 ? OwnerIdentity.SINGLE_STATEMENT : OwnerIdentity.YIELDING_STATEMENT;
        }
        return new OwnerIdentity(ownerId, (int) (id - 1) / (transactionCount - 2));
    }

    private List<Lock> createLocks(long id) {
        Stream<Lock> locks = Stream.generate(() -> createLock(id)).limit(1 + random.nextInt(maxRequestSize));
        return (random.nextBoolean() ? locks : locks.sorted(Lock.KEY_ORDER)).toList();
    }

    private Lock createLock(long id) {
        Lock key = Lock.ofKey(createRowKey(), RowLockMode.EXCLUSIVE);
        RowLockMode mode = RowLockMode.values()[random.nextInt(RowLockMode.values().length)];
        Lock increment = key.withMode(RowLockMode.INCREMENT);
        return switch (random.nextInt(3) == 0 ? LOCK_KIND_COUNT : chooseValue(lockKinds)) {
            case 0 -> random.nextInt(4) == 0 ? Lock.ofGlobal(RowLockMode.SHARED) : key;
            case 1 -> Lock.ofTable(key.keyspaceId(), random.nextBoolean() ? RowLockMode.SHARED : RowLockMode.PARENT);
            case 2 -> Lock.ofTable(key.keyspaceId(), mode).withFlag(LockFlag.INTENTION);
            case 3 -> Lock.ofRange(key.key(), createRangeEnd(key.key()), mode);
            case 4 -> Lock.ofRange(key.key(), createRangeEnd(key.key()), RowLockMode.EXCLUSIVE);
            case 5 -> key.toWaitOnly();
            case 6 ->
                increment
                        .withEscrow(createEscrow(1 + random.nextInt(transactionCount)))
                        .toWaitOnly();
            case 7 -> increment.withEscrow(createEscrow(id));
            case 8 -> increment;
            case 9 -> key.withFlag(LockFlag.INSERTED);
            case 10 -> Lock.ofAbsentKey(key.key());
            case 11 -> key.withFlag(LockFlag.PREEMPTIBLE);
            case 12 -> key.withMode(random.nextBoolean() ? RowLockMode.SHARED : RowLockMode.REFERENCE);
            case 13 -> key;
            default -> key.withMode(lockKinds.length > 2 ? mode : RowLockMode.EXCLUSIVE);
        };
    }

    private byte[] createRowKey() {
        return createKey(firstKeyspaceId + random.nextInt(keyspaceCount), random.nextInt(rowCount));
    }

    private byte[] createRangeEnd(byte[] start) {
        int keyspaceId = Lock.ofKey(start, RowLockMode.SHARED).keyspaceId();
        return createKey(keyspaceId, random.nextBoolean() ? rowCount : Rows.getId(start) + 1 + random.nextInt(3));
    }

    private static Escrow createEscrow(long transactionId) {
        return new Escrow(transactionId, 0, new RowKey(new byte[] {1}));
    }

    private int chooseValue(int... values) {
        return values[random.nextInt(values.length)];
    }
}
