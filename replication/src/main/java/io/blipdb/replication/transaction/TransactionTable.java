package io.blipdb.replication.transaction;

import static com.google.common.base.Preconditions.checkArgument;
import static io.blipdb.replication.transaction.SharedLists.append;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.commit.AccessSet;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one transaction has read, locked or written: one {@link TableEntry} for each key or range, and the
 * sequences of accesses and of writes that undo them.
 *
 * <p>A savepoint, and the view of a cursor, is a count of writes. A rollback to it keeps the accesses, because the
 * client has seen their results. Only a statement that is executed again takes its accesses back. See
 * {@code journal/transaction-table.md}.
 */
final class TransactionTable {
    /** Leaves room for the keys and index entries of 128 MiB of rows, and is half of the group's message limit. */
    static final long MAX_ENCODED_BYTES = 256 << 20;

    static final int MAX_KEY_BYTES = 32 << 10;

    private static final int MAX_CACHED_ROW_BYTES = 16 << 10;
    private static final int ENTRY_OVERHEAD_BYTES = 80;
    private static final int WRITE_OVERHEAD_BYTES = 48;
    private static final int INITIAL_CAPACITY = 16;

    private final EntryIndex index = new EntryIndex();

    // The distinct accesses in statement order, and for each its entry and that entry's previous access.
    private final AccessSet accesses = new AccessSet(new ArrayList<>(INITIAL_CAPACITY));
    private @Nullable TableEntry[] accessEntries = new TableEntry[INITIAL_CAPACITY];
    private int[] previousAccessIndexes = new int[INITIAL_CAPACITY];
    private int statementStartIndex;
    private long accessWeightBytes;

    private final List<Write> writes = new ArrayList<>();
    private List<Write> rangeDeletions = List.of();
    private long encodedBytes;

    /** The keys of the first {@code sortedCount} writes. Only a scan needs order, so only a scan pays for it. */
    private @Nullable NavigableSet<byte[]> sortedKeys;

    private int sortedCount;

    private List<GuardedDelta> deltas = List.of();
    private int statementStartDeltaCount;
    private int statementStartWriteCount;

    /** The deltas that the current statement has rolled back. */
    private List<Write> discardedDeltas = List.of();

    private int cachedRowBytes;

    /** Returns the entry of {@code key}. A new one enters the table with its first access. */
    TableEntry getEntry(byte[] key) {
        return getEntry(key, null);
    }

    TableEntry getEntry(byte[] key, byte @Nullable [] end) {
        int hash = EntryIndex.computeHash(key, end);
        TableEntry entry = index.findEntry(key, end, hash);
        return entry == null ? new TableEntry(key, end, hash) : entry;
    }

    /** Records an access to {@code entry}, unless an earlier one of that kind has all its columns, and returns either. */
    @CanIgnoreReturnValue
    Access addAccess(TableEntry entry, AccessKind kind, long columnMask) {
        List<Access> sequence = accesses.getAccesses();
        for (int previous = entry.lastAccessIndex;
                previous != TableEntry.NO_ACCESS;
                previous = previousAccessIndexes[previous]) {
            Access earlier = sequence.get(previous);
            if (earlier.kind() == kind && (columnMask & ~earlier.columnMask()) == 0) {
                return earlier;
            }
        }
        if (entry.isEmpty()) {
            checkArgument(Keys.getKeyspaceId(entry.key) >= 0, "Negative keyspace ids are reserved");
            index.addEntry(entry);
        }
        int accessIndex = sequence.size();
        if (accessIndex == accessEntries.length) {
            int capacity = accessIndex + Math.max(INITIAL_CAPACITY, accessIndex / 2);
            accessEntries = Arrays.copyOf(accessEntries, capacity);
            previousAccessIndexes = Arrays.copyOf(previousAccessIndexes, capacity);
        }
        Access access = entry.createAccess(kind, columnMask);
        accesses.addAccess(access);
        accessEntries[accessIndex] = entry;
        previousAccessIndexes[accessIndex] = entry.lastAccessIndex;
        entry.lastAccessIndex = accessIndex;
        accessWeightBytes += access.getWeightBytes();
        return access;
    }

    void addAccess(Access access) {
        addAccess(getEntry(access.key(), access.end()), access.kind(), access.columnMask());
    }

    /** Returns the index of the first access of {@code kind} to {@code entry}, or NO_ACCESS. */
    int findAccessIndex(TableEntry entry, AccessKind kind) {
        int firstIndex = TableEntry.NO_ACCESS;
        for (int accessIndex = entry.lastAccessIndex;
                accessIndex != TableEntry.NO_ACCESS;
                accessIndex = previousAccessIndexes[accessIndex]) {
            if (getAccesses().get(accessIndex).kind() == kind) {
                firstIndex = accessIndex;
            }
        }
        return firstIndex;
    }

    /** Returns the columns of {@code key} that are in a certified plain read of it, or of a range of the current statement. */
    long computeReadMask(byte[] key) {
        long columnMask = 0;
        for (int accessIndex = getEntry(key).lastAccessIndex;
                accessIndex != TableEntry.NO_ACCESS;
                accessIndex = previousAccessIndexes[accessIndex]) {
            Access access = getAccesses().get(accessIndex);
            columnMask |= access.kind() == AccessKind.READ ? access.columnMask() : 0;
        }
        for (Access access : getStatementAccesses()) {
            byte[] end = access.end();
            if (end != null && access.kind() == AccessKind.READ && Keys.isInRange(key, access.key(), end)) {
                columnMask |= access.columnMask();
            }
        }
        return columnMask;
    }

    EntryIndex getIndex() {
        return index;
    }

    /** Returns all writes in their order. The caller must not modify the list. */
    List<Write> getWrites() {
        return writes;
    }

    AccessSet getAccessSet() {
        return accesses;
    }

    List<Access> getAccesses() {
        return accesses.getAccesses();
    }

    /** Returns the accesses that the current statement has added. */
    List<Access> getStatementAccesses() {
        List<Access> all = getAccesses();
        return statementStartIndex == 0 ? all : all.subList(statementStartIndex, all.size());
    }

    /** Returns the accesses of the statements before the current one. */
    List<Access> getEarlierAccesses() {
        return getAccesses().subList(0, statementStartIndex);
    }

    TableEntry getAccessEntry(int accessIndex) {
        return requireNonNull(accessEntries[accessIndex]);
    }

    long getAccessWeightBytes() {
        return accessWeightBytes;
    }

    /** Replaces the accesses of the earlier statements, and those of the current one, by {@code rewriter}'s results. */
    void rewriteAccesses(UnaryOperator<List<Access>> rewriter) {
        List<Access> earlier = rewriter.apply(new ArrayList<>(getEarlierAccesses()));
        List<Access> current = rewriter.apply(new ArrayList<>(getStatementAccesses()));
        truncateAccesses(0);
        earlier.forEach(this::addAccess);
        statementStartIndex = getAccesses().size();
        current.forEach(this::addAccess);
    }

    /** Replaces each access from {@code fromIndex} on by its result of {@code replacer}, or removes it if that is null. */
    void replaceAccesses(int fromIndex, BiFunction<TableEntry, Access, @Nullable Access> replacer) {
        List<Access> previous =
                List.copyOf(getAccesses().subList(fromIndex, getAccesses().size()));
        @Nullable TableEntry[] entries = Arrays.copyOfRange(accessEntries, fromIndex, fromIndex + previous.size());
        int earlierCount = statementStartIndex - fromIndex;
        truncateAccesses(fromIndex);
        for (int offset = 0; offset < previous.size(); offset++) {
            TableEntry entry = requireNonNull(entries[offset]);
            Access access = replacer.apply(entry, previous.get(offset));
            if (access != null) {
                addAccess(entry, access.kind(), access.columnMask());
            }
            if (offset < earlierCount) {
                statementStartIndex = getAccesses().size();
            }
        }
    }

    /** Removes the accesses of {@code kind} that the current statement has added. */
    void removeStatementAccesses(AccessKind kind) {
        int offset = Iterables.indexOf(getStatementAccesses(), access -> access.kind() == kind);
        if (offset >= 0) {
            replaceAccesses(statementStartIndex + offset, (_, access) -> access.kind() == kind ? null : access);
        }
    }

    /** Keeps the snapshot's value of {@code entry}, which has an access of kind SHARED or EXCLUSIVE, if there is room. */
    void cacheRow(TableEntry entry, byte @Nullable [] row) {
        if (row != null && row.length <= MAX_CACHED_ROW_BYTES - cachedRowBytes) {
            cachedRowBytes += row.length;
            entry.row = row;
        }
    }

    /** Adds a write of a key, or the deletion of a range, and returns its access without the earlier writes' columns. */
    Access addWrite(
            TableEntry entry, AccessKind kind, long columnMask, byte @Nullable [] value, @Nullable GuardedDelta delta) {
        Access recorded = addAccess(entry, kind, columnMask);
        Access access = recorded.columnMask() == columnMask ? recorded : entry.createAccess(kind, columnMask);
        var write = new Write(writes.size(), entry, mergeAccess(access, entry.write), value, delta, entry.write);
        checkLimits(write);
        if (entry.end == null) {
            entry.write = write;
        } else {
            rangeDeletions = append(rangeDeletions, write);
        }
        if (delta != null) {
            deltas = append(deltas, delta);
        }
        writes.add(write);
        encodedBytes += write.estimateEncodedBytes();
        return access;
    }

    int getWriteCount() {
        return writes.size();
    }

    /** Returns a view of all writes but the first {@code writeCount}. */
    List<Write> listWritesAfter(int writeCount) {
        return writes.subList(Math.min(writeCount, writes.size()), writes.size());
    }

    int getStatementStartWriteCount() {
        return statementStartWriteCount;
    }

    boolean hasStatementWrites() {
        return writes.size() > statementStartWriteCount;
    }

    /** Returns whether an earlier statement has written a key of {@code access}. */
    boolean hasEarlierWrite(Access access) {
        byte[] end = access.end();
        if (end == null || statementStartWriteCount == 0) {
            return findWrite(access.key(), statementStartWriteCount) != null;
        }
        return sortKeys().subSet(access.key(), end).stream()
                .anyMatch(key -> findWrite(key, statementStartWriteCount) != null);
    }

    long getEncodedBytes() {
        return encodedBytes;
    }

    boolean hasRangeDeletions() {
        return !rangeDeletions.isEmpty();
    }

    /** Returns the deltas whose guards the client was told to hold. An access of kind DELTA does not cover those. */
    List<GuardedDelta> getDeltas() {
        return deltas;
    }

    /** Returns the write or range deletion that determines the value of a key, or null if the snapshot does. */
    @Nullable
    Write findWrite(TableEntry entry) {
        return findLaterDeletion(entry.key, entry.write, writes.size());
    }

    /** Like {@link #findWrite(TableEntry)}, among the first {@code writeCount} writes. */
    @Nullable
    Write findWrite(byte[] key, int writeCount) {
        if (writeCount == 0) {
            return null;
        }
        TableEntry entry = index.findEntry(key, null, EntryIndex.computeHash(key, null));
        Write write = entry == null ? null : entry.write;
        while (write != null && write.index() >= writeCount) {
            write = write.previous();
        }
        return findLaterDeletion(key, write, writeCount);
    }

    /** Returns the writes that produce the final state when they are applied in order. */
    @SuppressWarnings("ReferenceEquality")
    List<Write> listEffectiveWrites() {
        List<Write> effective = new ArrayList<>(writes.size());
        if (hasRangeDeletions()) {
            effective.addAll(rangeDeletions);
        }
        for (int writeIndex = 0; writeIndex < writes.size(); writeIndex++) {
            Write write = writes.get(writeIndex);
            if (write.entry().end == null && findWrite(write.entry()) == write) {
                effective.add(write);
            }
        }
        return effective;
    }

    /** Returns a set that contains at least the keys written so far. */
    NavigableSet<byte[]> sortKeys() {
        if (sortedKeys == null) {
            sortedKeys = new TreeSet<>(Arrays::compareUnsigned);
        }
        for (; sortedCount < writes.size(); sortedCount++) {
            sortedKeys.add(writes.get(sortedCount).entry().key);
        }
        return sortedKeys;
    }

    /** Returns whether an access of the key of {@code lock} may rely on that lock. */
    boolean needsLock(Lock lock) {
        TableEntry entry = getEntry(lock.key());
        return Arrays.stream(AccessKind.values())
                .filter(kind -> lock.mode() == RowLockMode.REFERENCE
                        ? kind == AccessKind.REFERENCE
                        : kind != AccessKind.READ && kind != AccessKind.SNAPSHOT_READ)
                .anyMatch(kind -> findAccessIndex(entry, kind) != TableEntry.NO_ACCESS);
    }

    void rollbackTo(int writeCount) {
        while (writes.size() > writeCount) {
            Write write = writes.removeLast();
            TableEntry entry = write.entry();
            encodedBytes -= write.estimateEncodedBytes();
            if (write.delta() != null) {
                discardedDeltas = append(discardedDeltas, write);
            }
            if (entry.end != null) {
                rangeDeletions.removeLast();
                continue;
            }
            entry.write = write.previous();
            entry.isInserted &= entry.write != null;
            if (entry.write == null && sortedKeys != null) {
                sortedKeys.remove(entry.key);
            }
            removeIfEmpty(entry);
        }
        sortedCount = Math.min(sortedCount, writes.size());
    }

    /**
     * Completes the current statement, whose results the client has seen. The guard of a discarded delta is not evaluated
     * at commit, so its row becomes a read: all of it, because a guard may use columns that the delta does not change.
     */
    void endStatement() {
        for (int deltaIndex = 0; deltaIndex < discardedDeltas.size(); deltaIndex++) {
            addAccess(discardedDeltas.get(deltaIndex).entry().createAccess(AccessKind.READ, ColumnMask.ALL));
        }
        discardedDeltas = List.of();
        statementStartIndex = getAccesses().size();
        statementStartDeltaCount = deltas.size();
        statementStartWriteCount = writes.size();
    }

    /** Forgets the current statement's accesses, since it is executed again and its results were discarded. */
    void discardStatement() {
        discardedDeltas = List.of();
        truncateAccesses(statementStartIndex);
        while (deltas.size() > statementStartDeltaCount) {
            deltas.removeLast();
        }
    }

    /** Counts half of the nominal weight of the accesses, because they share their keys. */
    long estimateHeapBytes() {
        return encodedBytes
                + cachedRowBytes
                + (long) WRITE_OVERHEAD_BYTES * writes.size()
                + (long) ENTRY_OVERHEAD_BYTES * index.getEntryCount()
                + accessWeightBytes / 2;
    }

    private void truncateAccesses(int accessCount) {
        List<Access> sequence = getAccesses();
        for (int accessIndex = sequence.size() - 1; accessIndex >= accessCount; accessIndex--) {
            TableEntry entry = getAccessEntry(accessIndex);
            accessEntries[accessIndex] = null;
            accessWeightBytes -= sequence.get(accessIndex).getWeightBytes();
            entry.lastAccessIndex = previousAccessIndexes[accessIndex];
            cachedRowBytes -= entry.row == null ? 0 : entry.row.length;
            entry.row = null;
            removeIfEmpty(entry);
        }
        accesses.truncateTo(accessCount);
    }

    private void removeIfEmpty(TableEntry entry) {
        if (entry.isEmpty()) {
            index.removeEntry(entry);
        }
    }

    private @Nullable Write findLaterDeletion(byte[] key, @Nullable Write write, int writeCount) {
        for (int deletionIndex = rangeDeletions.size() - 1; deletionIndex >= 0; deletionIndex--) {
            Write deletion = rangeDeletions.get(deletionIndex);
            if (write != null && deletion.index() < write.index()) {
                break;
            }
            TableEntry range = deletion.entry();
            if (deletion.index() < writeCount && Keys.isInRange(key, range.key, requireNonNull(range.end))) {
                return deletion;
            }
        }
        return write;
    }

    private static Access mergeAccess(Access access, @Nullable Write previous) {
        if (previous == null || previous.access().kind() == AccessKind.UNCERTIFIED_WRITE) {
            return access;
        }
        AccessKind kind = access.kind() == AccessKind.UNCERTIFIED_WRITE ? AccessKind.WRITE : access.kind();
        return Access.ofKey(
                kind, access.key(), access.columnMask() | previous.access().columnMask());
    }

    private void checkLimits(Write write) {
        int keyBytes = write.entry().key.length;
        if (keyBytes > MAX_KEY_BYTES) {
            throw new TransactionException(
                    TransactionException.Reason.TOO_LARGE,
                    "A key of %d bytes exceeds the limit of %d bytes".formatted(keyBytes, MAX_KEY_BYTES));
        }
        if (encodedBytes + write.estimateEncodedBytes() > MAX_ENCODED_BYTES) {
            throw new TransactionException(
                    TransactionException.Reason.TOO_LARGE,
                    "The transaction writes more than the limit of %d MiB".formatted(MAX_ENCODED_BYTES >> 20));
        }
    }
}
