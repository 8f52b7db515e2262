package io.blipdb.sql.session.temporary;

import io.blipdb.replication.Keys;
import io.blipdb.replication.Savepoint;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.variable.SessionMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows and index entries of a session's temporary tables. Writes apply at once, and an undo log reverts them. */
public final class TemporaryStore {
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    /** Both values of a write count as memory until the transaction ends. */
    private sealed interface UndoRecord {}

    private record Write(byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue) implements UndoRecord {}

    private record Marker(Savepoint replicatedSavepoint) implements UndoRecord {}

    private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    private final List<UndoRecord> undoLog = new ArrayList<>();
    private final List<Table> droppedTables = new ArrayList<>();
    private final SessionMemory memory = new SessionMemory();

    private boolean isCommitPending;

    public byte @Nullable [] getValue(byte[] key) {
        return entries.get(key);
    }

    /** Writes {@code value}, or deletes the key if it is null. */
    public void writeValue(byte[] key, byte @Nullable [] value) {
        reserveMemory(estimateBytes(key, value));
        undoLog.add(new Write(key, replaceValue(key, value), value));
    }

    /** Returns a view of a key range. Statements finish their reads before they write, so it needs no snapshot. */
    NavigableMap<byte[], byte[]> getRange(byte[] from, byte[] to) {
        return Arrays.compareUnsigned(from, to) < 0
                ? entries.subMap(from, true, to, false)
                : Collections.emptyNavigableMap();
    }

    public NavigableMap<byte[], byte[]> getEntries(Index index) {
        return getRange(Keys.getKeyspaceStart(index.keyspaceId()), Keys.getKeyspaceEnd(index.keyspaceId()));
    }

    /** Deletes the entries of {@code table} as soon as no rollback can touch them. */
    void dropEntries(Table table) {
        droppedTables.add(table);
        if (undoLog.isEmpty()) {
            commit();
        }
    }

    /** Records a savepoint of the replicated transaction, and returns its index in the undo log. */
    int addMarker(Savepoint replicatedSavepoint) {
        Marker marker = new Marker(replicatedSavepoint);
        if (undoLog.isEmpty() || !undoLog.getLast().equals(marker)) {
            undoLog.add(marker);
        }
        return undoLog.size() - 1;
    }

    /** Reverts the writes after the marker at {@code index}, and returns that marker's savepoint. */
    Savepoint rollbackToMarker(int index) {
        truncateLog(index + 1);
        return ((Marker) undoLog.get(index)).replicatedSavepoint();
    }

    /** Keeps the undo log until the replicated transaction has its verdict. */
    void prepareCommit() {
        isCommitPending = true;
    }

    boolean isCommitPending() {
        return isCommitPending;
    }

    void finishCommit(boolean isCommitted) {
        isCommitPending = false;
        if (isCommitted) {
            commit();
        } else {
            rollback();
        }
    }

    public void rollback() {
        truncateLog(0);
        commit();
    }

    public void commit() {
        for (UndoRecord record : undoLog) {
            if (record instanceof Write write) {
                reserveMemory(-estimateBytes(write.key, write.oldValue));
            }
        }
        undoLog.clear();
        for (Table table : droppedTables) {
            for (Index index : table.getIndexes()) {
                getEntries(index).forEach((key, value) -> reserveMemory(-estimateBytes(key, value)));
                getEntries(index).clear();
            }
        }
        droppedTables.clear();
    }

    /** Reserves {@code sizeBytes}, or releases a negative size. */
    void reserveMemory(long sizeBytes) {
        if (!memory.tryAddUsage(sizeBytes)) {
            throw SqlException.withMessage(
                    ErrorCode.RECORD_FILE_FULL,
                    "The temporary table is full: temporary tables and user variables may use "
                            + (SessionMemory.PROCESS_LIMIT_BYTES >> 20) + " MiB on a node");
        }
    }

    void releaseAllMemory() {
        memory.releaseAll();
    }

    private void truncateLog(int recordCount) {
        while (undoLog.size() > recordCount) {
            if (undoLog.removeLast() instanceof Write write) {
                replaceValue(write.key, write.oldValue);
                reserveMemory(-estimateBytes(write.key, write.newValue));
            }
        }
    }

    private byte @Nullable [] replaceValue(byte[] key, byte @Nullable [] value) {
        return value == null ? entries.remove(key) : entries.put(key, value);
    }

    private static long estimateBytes(byte[] key, byte @Nullable [] value) {
        return value == null ? 0 : (long) ENTRY_OVERHEAD_BYTES + key.length + value.length;
    }
}
