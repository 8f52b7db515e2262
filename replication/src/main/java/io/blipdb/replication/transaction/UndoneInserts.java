package io.blipdb.replication.transaction;

import static io.blipdb.replication.transaction.SharedLists.append;
import static io.blipdb.replication.transaction.SharedLists.concat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockFlag;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The inserts that a rollback has undone, and the references to their parents. They need no locks any more. The client has
 * learned that their keys were absent and their parents present, which counts as a plain read. If that read is certified, it
 * keeps the weakest lock that protects it, or else the wait of another writer would become a failure of this transaction.
 */
final class UndoneInserts {
    /** The first reference to the parent {@code key}, by the statement that began with {@code writeCount} writes. */
    private record Reference(byte[] key, int writeCount) {}

    private List<Reference> references = List.of();
    private List<byte[]> undoneKeys = List.of();

    /** The locks of {@link InsertedRanges} that the transaction may hold. */
    private Set<Lock> insertedRanges = Set.of();

    /** Those that the transaction may hold without a need. */
    private List<Lock> unusedLocks = List.of();

    /** Those that it needs in their place. */
    private List<Lock> absentKeyLocks = List.of();

    void recordReference(byte[] key, int statementStartWriteCount) {
        references = append(references, new Reference(key, statementStartWriteCount));
    }

    void recordRanges(List<Lock> ranges) {
        if (!ranges.isEmpty()) {
            insertedRanges = insertedRanges.isEmpty() ? new LinkedHashSet<>() : insertedRanges;
            insertedRanges.addAll(ranges);
        }
    }

    /** Precedes the rollback of {@code writes}. */
    void recordRollback(List<Write> writes) {
        for (Write write : writes) {
            if (write.previous() == null && write.entry().isInserted) {
                undoneKeys = append(undoneKeys, write.entry().key);
            }
        }
    }

    /** Forgets the inserts that were undone so far, which keep their locks. */
    void clearInserts() {
        undoneKeys = List.of();
    }

    /** Follows ROLLBACK TO SAVEPOINT. A plain read is recorded as {@code readKind}, or not at all if that is null. */
    void convertSavepoint(TransactionTable table, @Nullable AccessKind readKind) {
        if (readKind != AccessKind.READ) {
            convertInserts(table, readKind);
            convertReferences(table, readKind);
            return;
        }
        List<Lock> locks = concat(
                absentKeyLocks, undoneKeys.stream().map(Lock::ofAbsentKey).toList());
        if (LockSets.fitsRequest(locks)) {
            absentKeyLocks = locks;
            convertInserts(table, readKind);
        }
    }

    /** Turns the undone inserts into reads of {@code readKind}, or into nothing if that is null. Returns their entries. */
    @CanIgnoreReturnValue
    Set<TableEntry> convertInserts(TransactionTable table, @Nullable AccessKind readKind) {
        if (undoneKeys.isEmpty()) {
            return Set.of();
        }
        Set<TableEntry> entries = new LinkedHashSet<>();
        for (byte[] key : undoneKeys) {
            TableEntry entry = table.getEntry(key);
            if (entry.write == null) {
                entries.add(entry);
                unusedLocks = append(unusedLocks, Lock.ofInsert(key));
                // An implicit lock has this form, also after it was made explicit.
                unusedLocks = append(unusedLocks, Lock.ofKey(key, RowLockMode.EXCLUSIVE));
            }
        }
        clearInserts();
        convertAccesses(table, entries, AccessKind.WRITE, readKind);
        return entries;
    }

    /** Like {@link #convertInserts}, for the references of the statements that a rollback has undone as a whole. */
    private void convertReferences(TransactionTable table, @Nullable AccessKind readKind) {
        Set<TableEntry> entries = new LinkedHashSet<>();
        while (!references.isEmpty() && references.getLast().writeCount() >= table.getWriteCount()) {
            byte[] key = references.removeLast().key();
            entries.add(table.getEntry(key));
            unusedLocks = append(unusedLocks, Lock.ofKey(key, RowLockMode.REFERENCE));
        }
        convertAccesses(table, entries, AccessKind.REFERENCE, readKind);
    }

    private static void convertAccesses(
            TransactionTable table, Set<TableEntry> entries, AccessKind kind, @Nullable AccessKind readKind) {
        entries.stream()
                .mapToInt(entry -> table.findAccessIndex(entry, kind))
                .filter(index -> index != TableEntry.NO_ACCESS)
                .min()
                .ifPresent(fromIndex -> table.replaceAccesses(fromIndex, (entry, access) -> {
                    if (access.kind() != kind || !entries.contains(entry)) {
                        return access;
                    }
                    return readKind == null ? null : entry.createAccess(readKind, ColumnMask.EXISTENCE);
                }));
    }

    boolean hasUnusedLocks() {
        return !unusedLocks.isEmpty();
    }

    List<Lock> takeAbsentKeyLocks() {
        List<Lock> locks = absentKeyLocks;
        absentKeyLocks = List.of();
        return locks;
    }

    /** Returns the locks of the converted accesses, except those that another access in {@code table} needs. */
    List<Lock> takeUnusedLocks(TransactionTable table) {
        List<Lock> locks = unusedLocks.stream()
                .distinct()
                .filter(lock -> !table.needsLock(lock))
                .toList();
        unusedLocks = List.of();
        return insertedRanges.isEmpty() ? locks : concat(locks, takeUnusedRanges(locks));
    }

    /** Returns the ranges none of whose keys is needed, which are those that consist of {@code keyLocks}. */
    private List<Lock> takeUnusedRanges(List<Lock> keyLocks) {
        var unusedKeys = InsertedRanges.ofKeys(
                keyLocks.stream()
                        .filter(lock -> lock.flag() == LockFlag.INSERTED)
                        .map(Lock::key),
                _ -> false);
        List<Lock> ranges =
                insertedRanges.stream().filter(unusedKeys::coversLock).toList();
        ranges.forEach(insertedRanges::remove);
        return ranges;
    }
}
