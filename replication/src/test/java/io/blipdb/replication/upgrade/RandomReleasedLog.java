package io.blipdb.replication.upgrade;

import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;
import static io.blipdb.replication.upgrade.ReleasedEntries.ACQUIRE;
import static io.blipdb.replication.upgrade.ReleasedEntries.CANCEL_WAIT;
import static io.blipdb.replication.upgrade.ReleasedEntries.DELTA;
import static io.blipdb.replication.upgrade.ReleasedEntries.EXCLUSIVE;
import static io.blipdb.replication.upgrade.ReleasedEntries.EXPIRE;
import static io.blipdb.replication.upgrade.ReleasedEntries.PROBE;
import static io.blipdb.replication.upgrade.ReleasedEntries.REACQUIRE;
import static io.blipdb.replication.upgrade.ReleasedEntries.REFERENCE;
import static io.blipdb.replication.upgrade.ReleasedEntries.RELEASE;
import static io.blipdb.replication.upgrade.ReleasedEntries.REVOKE;
import static io.blipdb.replication.upgrade.ReleasedEntries.SHARED;
import static io.blipdb.replication.upgrade.ReleasedEntries.STREAM_FLAG;
import static io.blipdb.replication.upgrade.ReleasedEntries.TAKE_OVER;
import static io.blipdb.replication.upgrade.ReleasedEntries.TRY_ACQUIRE;
import static io.blipdb.replication.upgrade.ReleasedEntries.startCommand;
import static io.blipdb.replication.upgrade.ReleasedEntries.writeLocks;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.upgrade.ReleasedEntries.KeyUse;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A fixed sequence of random entries of the released versions. A change of it needs new digests from release 0.3.0. */
public final class RandomReleasedLog {
    public static final int TRANSACTION_COUNT = 8;

    private static final long CHANNEL_ID = 7;
    private static final int FIRST_TABLE_ID = 100;
    private static final int ROW_COUNT = 5;

    private final Random random = new Random(1);
    private int lastFencedStreamId;

    public static byte[] encodeChannelOpening() {
        return ReleasedEntries.encodeChannelOpening(CHANNEL_ID);
    }

    public static byte[] encodeRelease(long transactionId) {
        return startCommand(transactionId, RELEASE).writeVarint(0).toByteArray();
    }

    public int nextInt(int bound) {
        return random.nextInt(bound);
    }

    /** {@code lastSeqno} is that of the preceding entry. */
    public byte[] createEntry(long transactionId, long lastSeqno) {
        if (random.nextInt(7) == 0) {
            return createWriteset(transactionId, lastSeqno, true);
        }
        long recentSeqno = Math.max(0, lastSeqno - random.nextInt(4));
        BinaryWriter entry = switch (random.nextInt(21)) {
            case 0 -> startCommand(transactionId, RELEASE).writeVarint(0);
            case 1 -> startCommand(transactionId, random.nextInt(4) == 0 ? PROBE : CANCEL_WAIT);
            case 2, 3 ->
                startCommand(transactionId, REVOKE).writeVarint(recentSeqno).writeBoolean(random.nextInt(4) > 0);
            case 4 -> startCommand(transactionId, EXPIRE).writeVarint(recentSeqno);
            case 5 -> ReleasedEntries.startRequest(transactionId, TAKE_OVER, 1 + random.nextInt(3), random.nextInt(4));
            case 6, 7, 8 ->
                writeLocks(
                        startRequest(transactionId, TRY_ACQUIRE)
                                .writeVarint(1 + random.nextInt(2))
                                .writeVarint(recentSeqno),
                        createLocks());
            case 9, 10 ->
                writeLocks(
                        writeLocks(startRequest(transactionId, REACQUIRE).writeBoolean(false), createLocks()),
                        createLocks());
            case 11, 12 -> writeLocks(startRequest(transactionId, ACQUIRE).writeBoolean(false), createTableLocks());
            default ->
                writeLocks(startRequest(transactionId, ACQUIRE).writeBoolean(random.nextInt(8) == 0), createLocks());
        };
        return entry.toByteArray();
    }

    /** Returns a request that is large in count or in bytes, so that a few of them fill the table. */
    public byte[] createLargeRequest(long transactionId, int requestIndex, boolean hasLongKeys) {
        int lockCount = hasLongKeys ? 1100 : 10_000;
        long mask = random.nextBoolean() ? 1 : -1;
        List<KeyUse> locks = IntStream.range(requestIndex * lockCount, (requestIndex + 1) * lockCount)
                .mapToObj(id -> Arrays.copyOf(createKey(FIRST_TABLE_ID + 2 + requestIndex, id), hasLongKeys ? 2000 : 8))
                .map(key -> new KeyUse(EXCLUSIVE, key, null, mask))
                .toList();
        BinaryWriter request =
                ReleasedEntries.startRequest(transactionId, ACQUIRE, 0, 0).writeBoolean(false);
        return writeLocks(
                        request,
                        Stream.concat(locks.stream(), createLocks().stream()).toList())
                .toByteArray();
    }

    public byte[] createFence() {
        lastFencedStreamId++;
        return ReleasedEntries.encodeFence(CHANNEL_ID, lastFencedStreamId, lastFencedStreamId);
    }

    public byte[] createWriteset(long transactionId, long lastSeqno, boolean mayBeTagged) {
        boolean isTagged = mayBeTagged && random.nextBoolean();
        long seenSeqno = Math.max(0, lastSeqno - random.nextInt(random.nextInt(20) == 0 ? 5000 : 12));
        BinaryWriter writeset = ReleasedEntries.startWriteset(transactionId, seenSeqno, isTagged);
        if (isTagged) {
            writeStream(writeset).writeArray(new byte[] {1});
        }
        KeyUse read = createLock();
        new KeyUse(random.nextInt(4), read.key(), read.end(), 1 + random.nextInt(7)).writeTo(writeset);
        byte[] key = createKey(read.key()[3], random.nextInt(ROW_COUNT));
        if (random.nextBoolean()) {
            byte[] row = Arrays.copyOf(createRow(random.nextInt(9)), random.nextInt(8) == 0 ? 5000 : 16);
            return ReleasedEntries.writeRow(writeset, key, random.nextBoolean() ? -1 : 2 << random.nextInt(2), row)
                    .toByteArray();
        }
        new KeyUse(DELTA, key, null, 2).writeTo(writeset);
        writeset.writeVarint(1).writeArray(createRow(-1));
        return writeset.writeVarint(seenSeqno).writeArray(createRow(3)).toByteArray();
    }

    private BinaryWriter startRequest(long transactionId, int type) {
        boolean hasStream = random.nextInt(4) == 0;
        int ownerId = random.nextInt(2) * random.nextInt(4);
        BinaryWriter writer = ReleasedEntries.startRequest(
                transactionId, hasStream ? type | STREAM_FLAG : type, ownerId, random.nextInt(3));
        return hasStream ? writeStream(writer) : writer;
    }

    private BinaryWriter writeStream(BinaryWriter writer) {
        return writer.writeLong(CHANNEL_ID).writeVarint(lastFencedStreamId + random.nextInt(4));
    }

    private List<KeyUse> createLocks() {
        return Stream.generate(this::createLock).limit(1 + random.nextInt(3)).toList();
    }

    private KeyUse createLock() {
        int tableId = FIRST_TABLE_ID + random.nextInt(2);
        int rowId = random.nextInt(ROW_COUNT);
        byte[] key = createKey(tableId, rowId);
        byte[] end = random.nextInt(4) == 0 ? createKey(tableId, rowId + 1 + random.nextInt(3)) : null;
        return switch (random.nextInt(12)) {
            case 0 -> new KeyUse(REFERENCE, key, null, ~1L);
            case 1 -> new KeyUse(EXCLUSIVE, key, end, ~1L);
            case 2 -> new KeyUse(EXCLUSIVE, key, null, 1);
            case 3 -> new KeyUse(EXCLUSIVE, key, null, 0);
            case 4 -> new KeyUse(SHARED, key, null, 1);
            case 5 -> new KeyUse(DELTA, key, null, -1);
            case 6, 7, 8 -> new KeyUse(SHARED, key, end, -1);
            default -> new KeyUse(EXCLUSIVE, key, end, -1);
        };
    }

    /** Returns the markers and locks of LOCK TABLES for both tables. */
    private List<KeyUse> createTableLocks() {
        int kind = random.nextInt(4) == 0 ? EXCLUSIVE : SHARED;
        int firstIndex = random.nextInt(2);
        return Stream.of(FIRST_TABLE_ID + firstIndex, FIRST_TABLE_ID + 1 - firstIndex)
                .flatMap(id -> Stream.of(
                        new KeyUse(
                                DELTA,
                                Bytes.concat(Ints.toByteArray(12), Ints.toByteArray(4), Ints.toByteArray(id)),
                                null,
                                -1),
                        new KeyUse(kind, Ints.toByteArray(id), Ints.toByteArray(id + 1), 0)))
                .toList();
    }
}
