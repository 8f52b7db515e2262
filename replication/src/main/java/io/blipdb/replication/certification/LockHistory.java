package io.blipdb.replication.certification;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.storage.Mutation;
import java.util.ArrayList;
import java.util.List;

/**
 * Records in the store the last commit that locked a row without changing it. Beyond the window, a transaction is
 * validated by comparing two snapshots, where such a lock would otherwise leave no difference; "lock the parent, count,
 * insert" would then oversell below SERIALIZABLE.
 *
 * <p>A record's key is a reserved keyspace id, a generation, the lock kind and the row's key. A generation spans 2.5
 * hours at 30,000 writesets/s, and the last two are kept. A locking read can have a longer key than any row, and from cluster
 * version 6 on such keys share the record of their prefix.
 */
public final class LockHistory {
    private static final int KEYSPACE_ID = -2;
    private static final int GENERATION_SHIFT = 28;

    /** Exceeds the length of any row's key. */
    private static final int MAX_KEY_BYTES = (32 << 10) + 1;

    private LockHistory() {}

    /** Returns whether a snapshot at {@code toSeqno} holds every record written after {@code fromSeqno}. */
    public static boolean coversInterval(long fromSeqno, long toSeqno) {
        return getGeneration(toSeqno) - getGeneration(fromSeqno) <= 1;
    }

    /** Returns reads of the records that change if a lock between the two seqnos conflicts with {@code access}. */
    public static List<Access> listRecordReads(Access access, long fromSeqno, long toSeqno) {
        byte[] start = truncateKey(access.key());
        byte[] end = access.end() == null || access.end().length <= MAX_KEY_BYTES
                ? access.end()
                : Keys.getSuccessor(truncateKey(access.end()));
        List<Access> reads = new ArrayList<>();
        for (AccessKind kind : List.of(AccessKind.SHARED, AccessKind.EXCLUSIVE)) {
            if (!access.kind().conflictsAfter(access.columnMask(), kind, ColumnMask.ALL)) {
                continue;
            }
            for (int generation = getGeneration(fromSeqno); generation <= getGeneration(toSeqno); generation++) {
                byte[] recordEnd = end == null ? null : createKey(generation, kind, end);
                reads.add(new Access(AccessKind.READ, createKey(generation, kind, start), recordEnd, ColumnMask.ALL));
            }
        }
        return reads;
    }

    static void recordLocks(List<Access> accesses, long seqno, int clusterVersion, MutationBatch batch) {
        for (Access access : accesses instanceof EncodedAccesses encoded ? encoded.listRecordedLocks() : accesses) {
            if (isRecorded(access)) {
                AccessKind kind = access.kind() == AccessKind.WRITE ? AccessKind.EXCLUSIVE : access.kind();
                byte[] rowKey = clusterVersion >= VersionRange.VERSION_6 ? truncateKey(access.key()) : access.key();
                byte[] key = createKey(getGeneration(seqno), kind, rowKey);
                batch.addMutation(new Mutation.Put(key, Longs.toByteArray(seqno)));
            }
        }
    }

    static boolean isRecorded(Access access) {
        AccessKind kind = access.kind();
        boolean isUnchangedWrite = kind == AccessKind.WRITE && access.columnMask() == 0;
        return access.end() == null && (isUnchangedWrite || kind == AccessKind.SHARED || kind == AccessKind.EXCLUSIVE);
    }

    static void purgeGenerations(long previousSeqno, long seqno, MutationBatch batch) {
        int generation = getGeneration(seqno);
        if (generation > 1 && generation != getGeneration(previousSeqno)) {
            batch.addMutation(new Mutation.DeleteRange(createPrefix(0), createPrefix(generation - 1)));
        }
    }

    private static byte[] truncateKey(byte[] key) {
        return Keys.truncateKey(key, MAX_KEY_BYTES);
    }

    private static int getGeneration(long seqno) {
        return (int) (seqno >>> GENERATION_SHIFT);
    }

    private static byte[] createPrefix(int generation) {
        return Bytes.concat(Ints.toByteArray(KEYSPACE_ID), Ints.toByteArray(generation));
    }

    private static byte[] createKey(int generation, AccessKind kind, byte[] rowKey) {
        return Bytes.concat(createPrefix(generation), new byte[] {(byte) kind.ordinal()}, rowKey);
    }
}
