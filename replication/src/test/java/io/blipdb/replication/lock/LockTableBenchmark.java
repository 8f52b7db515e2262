package io.blipdb.replication.lock;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.certification.WritesetEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Times the lock table alone on the on-sale's locks, with a cold CPU cache as on a node. The arguments are the number of open
 * transactions and the percentage of refunds, which lock a range. Its results are in {@code journal/lock-table.md}.
 */
final class LockTableBenchmark {
    private static final int TICKETS = 104;

    /** The commit drops the weak locks of this keyspace and the next. */
    private static final int LEDGER = 105;

    private static final int REQUEST_COUNT = 3;
    private static final int BATCH_SIZE = 32;
    private static final int GROUP_SIZE = 16;
    private static final int BATCH_COUNT = 6000;
    private static final int ROUND_COUNT = 4;
    private static final int EVICTED_WORD_COUNT = (3 << 20) / Long.BYTES;
    private static final int WORDS_PER_CACHE_LINE = 8;

    /** The keyspaces of the three requests of a hold, and of a purchase or refund. */
    private static final int[][][] KEYSPACES = {
        {{100, 100}, {101, 102, 103}, {LEDGER, LEDGER + 1}}, {{101}, {100, 100}, {TICKETS, TICKETS, LEDGER, LEDGER + 1}}
    };

    private final SharedLockTable table =
            new SharedLockTable(new LockTable(KeyLocks.DEFAULT_BUCKET_COUNT, (_, _) -> {}));
    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] evictingWords = new long[32 * EVICTED_WORD_COUNT];
    private final int statementDistance;
    private final int refundPercent;
    private long firstId;
    private long decodeNanos;
    private long acquireNanos;
    private long commitNanos;

    private LockTableBenchmark(int openCount, int refundPercent) {
        this.statementDistance = openCount / REQUEST_COUNT / BATCH_SIZE * BATCH_SIZE;
        this.refundPercent = refundPercent;
    }

    public static void main(String[] arguments) {
        var benchmark = new LockTableBenchmark(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
        for (int round = 0; round < ROUND_COUNT; round++) {
            benchmark.measureRound();
        }
    }

    private void measureRound() {
        decodeNanos = 0;
        acquireNanos = 0;
        commitNanos = 0;
        long captureNanos = Long.MAX_VALUE;
        for (int batch = 0; batch < BATCH_COUNT; batch++, firstId += BATCH_SIZE) {
            evictCpuCaches();
            for (int statement = 0; statement < REQUEST_COUNT; statement++) {
                applyRequests(firstId - (long) statement * statementDistance, statement);
            }
            for (int offset = 0; offset < BATCH_SIZE; offset += GROUP_SIZE) {
                applyCommits(firstId + offset - (long) REQUEST_COUNT * statementDistance);
            }
            if (batch % 200 == 199) {
                long startNanos = System.nanoTime();
                var _ = table.readTable(LockTableFormat::captureTable);
                captureNanos = Math.min(captureNanos, System.nanoTime() - startNanos);
            }
        }
        double divisor = 1e3 * BATCH_COUNT * BATCH_SIZE;
        System.out.printf(
                "us per transaction: decode %.2f, acquire %.2f, check and release %.2f; pause of a flush %.2f ms%n",
                decodeNanos / divisor, acquireNanos / divisor, commitNanos / divisor, captureNanos / 1e6);
    }

    private void applyRequests(long startId, int statement) {
        List<LockCommand> requests = new ArrayList<>();
        for (long id = startId; id < startId + BATCH_SIZE; id++) {
            List<Lock> locks = new ArrayList<>();
            for (byte[] key : listKeys(id, statement)) {
                if (Keys.getKeyspaceId(key) < LEDGER) {
                    locks.add(Lock.ofKey(key, RowLockMode.EXCLUSIVE));
                }
            }
            if (statement == 2 && !locks.isEmpty() && Math.floorMod(id, 100) < 2 * refundPercent) {
                byte[] booking = Arrays.copyOf(locks.removeFirst().key(), Integer.BYTES + Long.BYTES - 1);
                locks.set(0, Lock.ofRange(booking, Keys.getPrefixEnd(booking), RowLockMode.EXCLUSIVE));
            }
            if (!locks.isEmpty()) {
                requests.add(new LockCommand.Acquire(id, 1, new OwnerIdentity(id | 1L << 62, 0), false, locks));
            }
        }
        byte[] payload = LockEntryFormat.encodeEntry(requests);
        long startNanos = System.nanoTime();
        List<LockCommand> commands = LockEntryFormat.decodeEntry(payload);
        long decodedNanos = System.nanoTime();
        table.applyCommands(commands, 0, 1, (_, _) -> false);
        decodeNanos += decodedNanos - startNanos;
        acquireNanos += System.nanoTime() - decodedNanos;
    }

    private void applyCommits(long startId) {
        List<Writeset> writesets = new ArrayList<>();
        for (long id = startId; id < startId + GROUP_SIZE; id++) {
            var encoder = new WritesetEncoder(id, 200);
            for (int statement = 0; statement < REQUEST_COUNT; statement++) {
                for (byte[] key : listKeys(id, statement)) {
                    encoder.addWrite(Access.ofKey(AccessKind.WRITE, key, ColumnMask.ALL), new byte[0]);
                }
            }
            writesets.add(Writeset.decode(encoder.toByteArray()));
        }
        long startNanos = System.nanoTime();
        table.prefetchCommits(writesets);
        for (Writeset writeset : writesets) {
            if (table.findLockedAccess(writeset) != null) {
                throw new IllegalStateException("Transaction " + writeset.transactionId() + " was rejected");
            }
            table.releaseCommitted(writeset.transactionId(), 1);
        }
        commitNanos += System.nanoTime() - startNanos;
    }

    private static List<byte[]> listKeys(long transactionId, int statement) {
        List<byte[]> keys = new ArrayList<>();
        long firstRow = new SplittableRandom(transactionId).nextLong() & ~0xFF;
        for (int keyspaceId : KEYSPACES[(int) transactionId & 1][statement]) {
            keys.add(createKey(keyspaceId, firstRow + keys.size()));
        }
        return keys;
    }

    private static byte[] createKey(int keyspaceId, long row) {
        return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(keyspaceId)
                .putLong(row)
                .array();
    }

    private void evictCpuCaches() {
        int startIndex = random.nextInt(evictingWords.length / EVICTED_WORD_COUNT) * EVICTED_WORD_COUNT;
        for (int index = 0; index < EVICTED_WORD_COUNT; index += WORDS_PER_CACHE_LINE) {
            evictingWords[startIndex + index]++;
        }
    }
}
