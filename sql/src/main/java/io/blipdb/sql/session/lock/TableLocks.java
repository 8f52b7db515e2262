package io.blipdb.sql.session.lock;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableLock;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one session's LOCK TABLES, and its view of those of other sessions. They are catalog records, so
 * while no table is locked a statement checks one flag of the catalog that it has anyway.
 */
public final class TableLocks {
    /** An earlier edit, such as DROP TABLE, may wait for the {@link RowLockGuard}. Deadlock detection cannot see that cycle. */
    private static final Duration GUARDED_EDIT_TIMEOUT = Duration.ofSeconds(1);

    /** Stands for all tables. FLUSH TABLES WITH READ LOCK holds its shared lock, and no table can have its name. */
    public static final QualifiedName ALL_TABLES = new QualifiedName("", "");

    private final NamedLockService service;
    private final Runnable changeListener;
    private final CatalogTransactions catalogs;
    private final SessionLocks rows;

    /** Separate from {@link #rows}, because BEGIN and LOCK TABLES do not release it. */
    private final SessionLocks globalRow;

    /** What the latest LOCK TABLES has requested, under the current names of its tables. */
    private Set<TableUse> lockedUses = Set.of();

    /** Whether the current LOCK TABLES has only tables that need no lock row, such as temporary ones. */
    private boolean hasOnlyLocalLocks;

    public TableLocks(
            NamedLockService service,
            CatalogTransactions catalogs,
            long connectionId,
            Runnable lockLossHandler,
            Runnable changeListener) {
        this.service = service;
        this.changeListener = changeListener;
        this.catalogs = catalogs;
        rows = new SessionLocks(service, connectionId, lockLossHandler, changeListener);
        globalRow = new SessionLocks(service, connectionId, lockLossHandler, changeListener);
    }

    /**
     * Acquires all of {@code uses} in one transaction, which rules out deadlocks. Returns false after
     * {@code timeout}.
     */
    public boolean acquireLocks(List<TableUse> uses, Duration timeout, Consumer<Duration> sleeper) {
        lockedUses = Set.copyOf(uses);
        setOnlyLocalLocks(uses.isEmpty());
        if (hasOnlyLocalLocks) {
            return true;
        }
        List<String> rowNames = uses.stream().map(this::getRowName).distinct().toList();
        var timer = new LockWaitTimer(catalogs.manager(), timeout, sleeper);
        var guard = new RowLockGuard(catalogs.manager(), /* isGlobal= */ false, timer);
        try (var turn = new TableLockTurn(catalogs.manager())) {
            // The waiters in the queue may be waiting for this session's global lock.
            if (!globalRow.hasLocks()) {
                turn.awaitTurn(uses, timer);
            }
            return tryAwaitSupersededProcesses(timer, sleeper)
                    && rows.acquireLocks(
                            rowNames,
                            () -> service.tryAcquireLocks(
                                    rowNames,
                                    rows,
                                    rowWriter -> commitLocksAfterRowLocks(
                                            catalog -> omitDroppedTables(uses, catalog), guard, rowWriter)),
                            () -> areAvailable(uses, catalogs.cache().getLocalCatalog()),
                            timer::isExpired,
                            sleeper);
        }
    }

    /** Records the tables of a dump's READ LOCAL, which takes no lock, for {@link #checkDefinitionUse}. */
    public void recordSnapshotReads(List<TableUse> reads) {
        lockedUses = Set.copyOf(reads);
    }

    /** Throws error 1100 if the session has locks, and its LOCK TABLES has not named the table of {@code use}. */
    public void checkTableIsLocked(TableUse use) {
        if (hasLocks()) {
            checkTableIsNamed(use);
        }
    }

    /** Throws error 1100 or 1099 unless the latest LOCK TABLES permits {@code use}. */
    public void checkDefinitionUse(TableUse use) {
        checkTableIsNamed(use);
        checkLockMode(use);
    }

    private void checkTableIsNamed(TableUse use) {
        if (!use.isCascade() && !isNamedTable(use.table())) {
            throw new SqlException(ErrorCode.TABLE_NOT_LOCKED, use.table().name());
        }
    }

    /** Throws error 1099 for a direct, exclusive use of a table that the session has locked only for reading. */
    private void checkLockMode(TableUse use) {
        if (use.exclusive() && !use.isCascade() && isNamedTable(use.table()) && !lockedUses.contains(use)) {
            throw new SqlException(
                    ErrorCode.TABLE_NOT_LOCKED_FOR_WRITE, use.table().name());
        }
    }

    private boolean isNamedTable(QualifiedName table) {
        return lockedUses.contains(new TableUse(table, true)) || lockedUses.contains(new TableUse(table, false));
    }

    /** Follows a committed rename, whose new name {@link #lockNewName} has locked. */
    public void recordRename(QualifiedName oldName, QualifiedName newName) {
        lockedUses = lockedUses.stream()
                .map(use -> use.table().equals(oldName) ? new TableUse(newName, use.exclusive(), use.isCascade()) : use)
                .collect(toImmutableSet());
    }

    /** Releases the old names of a rename, or the new names if it has failed. */
    public void releaseUnusedNames() {
        rows.retainLocks(lockedUses.stream().map(this::getRowName).collect(toImmutableSet()));
    }

    /** As in MySQL, the name of a dropped table stays locked like a related table, and all locks end with the last named table. */
    public void recordDrop(QualifiedName table) {
        lockedUses = lockedUses.stream()
                .map(use -> use.table().equals(table) ? new TableUse(table, use.exclusive(), true) : use)
                .collect(toImmutableSet());
        if (lockedUses.stream().allMatch(TableUse::isCascade)) {
            abandonLocks();
        }
    }

    /** Stops the writes and schema changes of all sessions. Returns false after {@code timeout}. */
    public boolean acquireGlobalReadLock(Duration timeout, Consumer<Duration> sleeper) {
        List<String> rowNames = List.of(getRowName(new TableUse(ALL_TABLES, false)));
        var timer = new LockWaitTimer(catalogs.manager(), timeout, sleeper);
        var guard = new RowLockGuard(catalogs.manager(), /* isGlobal= */ true, timer);
        try (var turn = new TableLockTurn(catalogs.manager())) {
            turn.awaitTurn(List.of(new TableUse(ALL_TABLES, true)), timer);
            return tryAwaitSupersededProcesses(timer, sleeper)
                    && globalRow.acquireLocks(
                            rowNames,
                            () -> service.tryAcquireLocks(
                                    rowNames,
                                    globalRow,
                                    rowWriter -> commitLocksAfterRowLocks(TableLocks::listReads, guard, rowWriter)),
                            () -> {
                                Catalog catalog = catalogs.cache().getLocalCatalog();
                                return areAvailable(listReads(catalog), catalog);
                            },
                            timer::isExpired,
                            sleeper);
        }
    }

    /**
     * Runs {@code definition} while new locks on {@code table}, new global read locks and other such calls for that table
     * wait. Throws error 1205 if earlier waiters outlast {@code timeout}, but passes them while a node is impaired.
     */
    public void runBeforeNewLocks(
            QualifiedName table, Duration timeout, Consumer<Duration> sleeper, Runnable definition) {
        TableUse globalUse = new TableUse(ALL_TABLES, false);
        List<TableUse> uses = catalogs.cache().getLocalCatalog().findTable(table) == null
                ? List.of(globalUse)
                : List.of(globalUse, new TableUse(table, true));
        try (var turn = new TableLockTurn(catalogs.manager())) {
            // The waiters in the queue may be waiting for this session's locks.
            if (!hasLocks() && !hasGlobalReadLock()) {
                turn.awaitTurnOrFault(uses, new LockWaitTimer(catalogs.manager(), timeout, sleeper));
            }
            definition.run();
        }
    }

    public boolean hasGlobalReadLock() {
        return globalRow.hasLocks();
    }

    public void abandonGlobalReadLock() {
        globalRow.abandonLocks();
    }

    /**
     * Precedes a rename. If {@code oldName} has this session's WRITE lock, locks the new name too, unless a table has it.
     * Returns false after {@code timeout}.
     */
    public boolean lockNewName(
            QualifiedName oldName, Supplier<QualifiedName> newName, Duration timeout, Consumer<Duration> sleeper) {
        if (!rows.holdsLock(getRowName(new TableUse(oldName, true)))) {
            return true;
        }
        TableUse use = new TableUse(newName.get(), true);
        List<String> rowNames = List.of(getRowName(use));
        BooleanSupplier attempt =
                () -> service.tryAcquireLocks(rowNames, rows, rowWriter -> commitLockOfUnusedName(use, rowWriter));
        var timer = new LockWaitTimer(catalogs.manager(), timeout, sleeper);
        while (!rows.holdsLock(getRowName(use))
                && !rows.acquireLocks(rowNames, attempt, () -> true, () -> true, sleeper)
                && catalogs.cache().getLocalCatalog().findTable(use.table()) == null) {
            if (timer.isExpired()) {
                return false;
            }
            sleeper.accept(Duration.ofMillis(SessionLocks.choosePollIntervalMillis()));
        }
        return true;
    }

    private boolean commitLockOfUnusedName(TableUse use, Consumer<Transaction> rowWriter) {
        return catalogs.executeEdit(editor -> {
            Catalog catalog = editor.getOriginalCatalog();
            if (catalog.findTable(use.table()) != null || findExcludingLock(catalog, use) != null) {
                return false;
            }
            rowWriter.accept(editor.getTransaction());
            return true;
        });
    }

    public boolean hasLocks() {
        return hasOnlyLocalLocks || rows.hasLocks();
    }

    /** Releases the locks of LOCK TABLES in the background. */
    public void abandonLocks() {
        setOnlyLocalLocks(false);
        rows.abandonLocks();
    }

    /** See {@link SessionLocks#checkLocksHeld}. */
    public void checkLocksHeld() {
        rows.checkLocksHeld();
        globalRow.checkLocksHeld();
    }

    /**
     * Returns the lock of another session or of a pending change in {@code catalog} that excludes {@code use}, or null. Throws error 1099 for an
     * exclusive use of a table that this session has locked only for reading.
     */
    public @Nullable ExcludingLock findExcludingLock(Catalog catalog, TableUse use) {
        if (hasLocks()) {
            checkLockMode(use);
        }
        if (use.exclusive() && globalRow.hasLocks()) {
            throw new SqlException(ErrorCode.CANT_UPDATE_WITH_READLOCK);
        }
        Table table = catalog.findTable(use.table());
        SchemaChange change = table == null ? null : table.getPendingChange();
        if (table != null
                && change != null
                && change.tableLock() != null
                && (use.exclusive() || change.tableLock() == SchemaChange.LockType.EXCLUSIVE)) {
            return new ExcludingLock(new RowKey(table.getDescriptorKey()), table);
        }
        return Stream.concat(catalog.getTableLocks(use.table()).stream(), catalog.getTableLocks(ALL_TABLES).stream())
                .filter(lock -> (lock.exclusive() || use.exclusive())
                        && catalogs.manager().isMemberInView(lock.holder().memberId())
                        && !lock.holder().equals(service.createRecord(rows)))
                .findFirst()
                .map(lock -> new ExcludingLock(
                        new RowKey(service.encodeKey(lock.getRowName())), lock.exclusive() ? table : null))
                .orElse(null);
    }

    /** Returns the keyspaces of the tables that any session or pending change has locked. */
    public static Set<Integer> listLockedKeyspaceIds(Catalog catalog) {
        boolean locksAllTables = !catalog.getTableLocks(ALL_TABLES).isEmpty();
        return catalog.getTables().stream()
                .filter(table -> locksAllTables
                        || !catalog.getTableLocks(table.getQualifiedName()).isEmpty()
                        || (table.getPendingChange() != null
                                && table.getPendingChange().tableLock() != null))
                .flatMap(table -> table.listKeyspaceIds().stream())
                .collect(toImmutableSet());
    }

    /** Returns whether another session excludes one of {@code uses} at the snapshot of {@code transaction}. */
    public boolean isExcludedAt(Transaction transaction, List<TableUse> uses) {
        Catalog catalog = catalogs.cache().getCatalog(transaction);
        return uses.stream().anyMatch(use -> findExcludingLock(catalog, use) != null);
    }

    /** Returns the exception that repeats a statement a little later. */
    public static RestartStatementException createWait() {
        return new RestartStatementException(new CompletableFuture<Boolean>()
                .completeOnTimeout(true, SessionLocks.choosePollIntervalMillis(), TimeUnit.MILLISECONDS));
    }

    private void setOnlyLocalLocks(boolean hasLocks) {
        if (hasOnlyLocalLocks != hasLocks) {
            hasOnlyLocalLocks = hasLocks;
            changeListener.run();
        }
    }

    /** Until they have ended, a new lock could not be granted, yet would exclude other sessions. Returns false after the timeout. */
    private boolean tryAwaitSupersededProcesses(LockWaitTimer timer, Consumer<Duration> sleeper) {
        while (catalogs.manager().hasSupersededProcess() && catalogs.manager().isPrimary()) {
            if (timer.isExpired()) {
                return false;
            }
            sleeper.accept(Duration.ofMillis(SessionLocks.choosePollIntervalMillis()));
        }
        return true;
    }

    private boolean commitLocksAfterRowLocks(
            Function<Catalog, List<TableUse>> useSelector, RowLockGuard guard, Consumer<Transaction> rowWriter) {
        Catalog catalog = catalogs.cache().getLocalCatalog();
        List<TableUse> uses = useSelector.apply(catalog);
        return areAvailable(uses, catalog)
                && guard.runAfterRowLocks(uses, catalog, () -> commitLocks(useSelector, guard, rowWriter));
    }

    private boolean commitLocks(
            Function<Catalog, List<TableUse>> useSelector, RowLockGuard guard, Consumer<Transaction> rowWriter) {
        return catalogs.withLockWaitTimeout(GUARDED_EDIT_TIMEOUT).executeEdit(editor -> {
            Catalog catalog = editor.getOriginalCatalog();
            List<TableUse> uses = useSelector.apply(catalog);
            if (!areAvailable(uses, catalog) || !guard.coversUses(uses, catalog)) {
                return false;
            }
            uses.forEach(use -> editor.fenceWriters(catalog.getTable(use.table())));
            rowWriter.accept(editor.getTransaction());
            return true;
        });
    }

    /** Omits the dropped tables that the statement has not named. */
    private static List<TableUse> omitDroppedTables(List<TableUse> uses, Catalog catalog) {
        return uses.stream()
                .filter(use -> !use.isCascade() || catalog.findTable(use.table()) != null)
                .toList();
    }

    private static List<TableUse> listReads(Catalog catalog) {
        return catalog.getTables().stream()
                .map(table -> new TableUse(table.getQualifiedName(), false))
                .toList();
    }

    /** A schema change in progress would replace its table under the lock. */
    private boolean areAvailable(List<TableUse> uses, Catalog catalog) {
        return omitDroppedTables(uses, catalog).stream()
                .allMatch(use ->
                        !catalog.getTable(use.table()).isBeingReplaced() && findExcludingLock(catalog, use) == null);
    }

    private String getRowName(TableUse use) {
        return new TableLock(TableLock.getLockName(use.table()), use.exclusive(), service.createRecord(rows))
                .getRowName();
    }
}
