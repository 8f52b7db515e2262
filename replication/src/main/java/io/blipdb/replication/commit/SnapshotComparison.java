package io.blipdb.replication.commit;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.CatalogHistory;
import io.blipdb.replication.certification.LockHistory;
import io.blipdb.replication.snapshot.SharedSnapshot;
import io.blipdb.storage.StoreCursor;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the contents of two snapshots whether a commit between them conflicts with an access. It needs no
 * history in memory, so a transaction may be arbitrarily old. A change that was reverted in between is not seen; the
 * transaction's reads are then still correct at its position in the total order. The catalog is the exception, since
 * its editors write values unchanged in order to fail concurrent transactions.
 */
final class SnapshotComparison {
    private static final int KEYS_PER_PROGRESS_CALL = 64;

    private final SharedSnapshot older;
    private final SharedSnapshot newer;
    private final DeltaEvaluator rowFormat;
    private final Runnable progressListener;
    private final CatalogHistory catalogHistory;

    private long comparedKeyCount;

    SnapshotComparison(
            SharedSnapshot older,
            SharedSnapshot newer,
            DeltaEvaluator rowFormat,
            CatalogHistory catalogHistory,
            Runnable progressListener) {
        this.catalogHistory = catalogHistory;
        this.older = older;
        this.newer = newer;
        this.rowFormat = rowFormat;
        this.progressListener = progressListener;
    }

    boolean hasConflict(Access access) {
        List<Access> lockRecordReads = LockHistory.listRecordReads(access, older.getSeqno(), newer.getSeqno());
        if (!lockRecordReads.isEmpty() && !LockHistory.coversInterval(older.getSeqno(), newer.getSeqno())) {
            return true;
        }
        boolean isCatalog = Keys.getKeyspaceId(access.key()) == Keys.CATALOG_KEYSPACE_ID;
        return (isCatalog ? hasCatalogWrite(access) : hasChanged(access))
                || lockRecordReads.stream().anyMatch(this::hasChanged);
    }

    private boolean hasCatalogWrite(Access access) {
        return older.getCatalogVersion() != newer.getCatalogVersion()
                && access.kind() != AccessKind.UNCERTIFIED_WRITE
                && (catalogHistory.mayHavePutAfter(access, older.getCatalogVersion()) || hasChanged(access));
    }

    private boolean hasChanged(Access access) {
        byte[] key = access.key();
        byte[] end = access.end();
        if (end == null) {
            return isConflict(
                    access,
                    key,
                    older.getContents().get(key, false),
                    newer.getContents().get(key, false));
        }
        try (StoreCursor oldRows = older.getContents().scan(key, end, false, false);
                StoreCursor newRows = newer.getContents().scan(key, end, false, false)) {
            while (oldRows.next()) {
                byte[] rowKey = oldRows.getKey();
                if (!newRows.next()
                        || !Arrays.equals(rowKey, newRows.getKey())
                        || isConflict(access, rowKey, oldRows.getValue(), newRows.getValue())) {
                    return true;
                }
            }
            return newRows.next();
        }
    }

    private boolean isConflict(Access access, byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
        if (++comparedKeyCount % KEYS_PER_PROGRESS_CALL == 0) {
            progressListener.run();
        }
        if (Arrays.equals(oldValue, newValue)) {
            return false;
        }
        if (oldValue == null || newValue == null || access.columnMask() == ColumnMask.ALL) {
            return true;
        }
        long changedMask = rowFormat.findChangedColumns(key, oldValue, newValue) & ~ColumnMask.EXISTENCE;
        return access.kind().conflictsAfter(access.columnMask(), AccessKind.WRITE, changedMask);
    }
}
