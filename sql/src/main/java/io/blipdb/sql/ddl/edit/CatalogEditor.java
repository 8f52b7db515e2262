package io.blipdb.sql.ddl.edit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Accounts;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.LoggedStatement;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.ddl.table.Identifiers;
import io.blipdb.sql.ddl.table.TableDraft;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A mutable copy of the catalog within one transaction. Every edit writes the id sequence, which orders all edits. */
public final class CatalogEditor {
    /** Longer ids, as after TRUNCATE, a longer name or another password do not count as growth of a record. */
    private static final int ID_GROWTH_BYTES = 256;

    /** With the commit that follows, an attempt to lock a table delays its writers for at most 1 s. */
    public static final Duration TABLE_LOCK_TIMEOUT = Duration.ofMillis(800);

    private final Transaction transaction;
    private final Catalog catalog;

    /** The tables that this edit has stored, or removed if the value is null. */
    private final Map<QualifiedName, @Nullable Table> editedTables = new LinkedHashMap<>();

    private final Map<QualifiedName, View> views = new HashMap<>();
    private final Map<AccountName, Account> accounts = new LinkedHashMap<>();
    private final Set<QualifiedName> tablesWithEndedChange = new HashSet<>();
    private final Set<Integer> lockedKeyspaceIds = new HashSet<>();
    private int nextId;
    private long addedBytes;
    private @Nullable LoggedStatement loggedStatement;

    CatalogEditor(Transaction transaction, Catalog catalog, TransactionManager manager) {
        this.transaction = transaction;
        this.catalog = catalog;
        byte[] storedId = transaction.get(CatalogKeys.encodeNextIdKey(), ColumnMask.ALL, LockMode.EXCLUSIVE);
        this.nextId = storedId == null ? CatalogKeys.FIRST_USER_KEYSPACE_ID : Ints.fromByteArray(storedId);
        catalog.getViews().forEach(view -> views.put(view.name(), view));
        catalog.getAccounts().getAll().forEach(account -> accounts.put(account.name(), account));
    }

    public Transaction getTransaction() {
        return transaction;
    }

    /** Returns the catalog without the changes of this edit. */
    public Catalog getOriginalCatalog() {
        return catalog;
    }

    public boolean hasBinaryLog() {
        return catalog.getGlobalVariables().containsKey(CatalogKeys.LOG_IDENTITY_VARIABLE);
    }

    public @Nullable LoggedStatement findLoggedStatement() {
        return loggedStatement;
    }

    /** Sets what the binary log gets if this edit changes anything. */
    public void setLoggedStatement(@Nullable LoggedStatement statement) {
        loggedStatement = statement;
    }

    public int allocateId() {
        nextId = Math.incrementExact(nextId);
        return nextId - 1;
    }

    public AccountIdentity allocateIdentity(AccountName name) {
        return new AccountIdentity(name, allocateId());
    }

    public void putDatabase(Database database) {
        putRecord(CatalogKeys.encodeDatabaseKey(database.name()), database);
    }

    public void removeDatabase(String name) {
        removeRecord(CatalogKeys.encodeDatabaseKey(name));
    }

    public boolean containsName(QualifiedName name) {
        return findTable(name) != null || views.containsKey(name);
    }

    /** Throws unless a table or view can be created under {@code name}. */
    public void checkAvailableName(QualifiedName name) {
        catalog.getDatabase(name.database());
        Identifiers.checkName(name.name(), ErrorCode.WRONG_TABLE_NAME);
        if (containsName(name)) {
            throw new SqlException(ErrorCode.TABLE_EXISTS_ERROR, name.name());
        }
    }

    public List<Table> getTables() {
        List<Table> tables = new ArrayList<>(catalog.getTables());
        if (!editedTables.isEmpty()) {
            tables.removeIf(table -> editedTables.containsKey(table.getQualifiedName()));
            editedTables.values().stream().filter(Objects::nonNull).forEach(tables::add);
        }
        return tables;
    }

    public @Nullable Table findTable(QualifiedName name) {
        return editedTables.containsKey(name) ? editedTables.get(name) : catalog.findTable(name);
    }

    public boolean hasRows(Table table) {
        int keyspaceId = table.getPrimaryIndex().keyspaceId();
        try (Cursor rows = transaction.scanKeyspace(keyspaceId, false)) {
            return rows.next();
        }
    }

    /** Stores {@code table} unchecked; {@link TableEdits} has the operations that keep related tables consistent. */
    public void putTable(Table table) {
        editedTables.put(table.getQualifiedName(), table);
    }

    void removeTable(QualifiedName name) {
        editedTables.put(name, null);
    }

    /** Declares that this edit publishes or cancels the table's pending change, if any, instead of waiting for it. */
    public void endPendingChange(QualifiedName tableName) {
        tablesWithEndedChange.add(tableName);
    }

    /** Returns the names of the tables that this edit creates, changes or removes. */
    public Set<QualifiedName> getChangedTableNames() {
        return Sets.filter(editedTables.keySet(), name -> !Objects.equals(catalog.findTable(name), findTable(name)));
    }

    /**
     * Writes the descriptor of {@code table} unchanged. Every writer of a table certifies that key, so none whose snapshot
     * precedes this edit can commit after it.
     */
    public void fenceWriters(Table table) {
        byte[] descriptor = transaction.get(table.getDescriptorKey(), ColumnMask.ALL, LockMode.EXCLUSIVE);
        transaction.put(table.getDescriptorKey(), requireNonNull(descriptor), ColumnMask.ALL);
    }

    /**
     * Makes this edit commit only while no other transaction holds a lock in {@code table}. New lock requests wait for it.
     * If the holders do not end soon, the edit fails with {@link LockedRowsException}.
     */
    public void lockTable(Table table) {
        transaction.getStatementControl().updateLockPolicy(policy -> policy.withWaitTimeout(TABLE_LOCK_TIMEOUT));
        for (int keyspaceId : table.listKeyspaceIds()) {
            if (lockedKeyspaceIds.add(keyspaceId)) {
                transaction.lockKeyspace(keyspaceId, LockMode.EXCLUSIVE);
            }
        }
    }

    Set<Integer> getLockedKeyspaceIds() {
        return lockedKeyspaceIds;
    }

    /** Stores the cluster's value of a system variable, or removes it if {@code text} is null. */
    public void setGlobalVariable(String name, @Nullable String text) {
        byte[] key = CatalogKeys.encodeGlobalVariableKey(name);
        if (text == null) {
            transaction.delete(key);
        } else {
            transaction.put(key, text.getBytes(UTF_8), ColumnMask.ALL);
        }
    }

    public @Nullable View findView(QualifiedName name) {
        return views.get(name);
    }

    public void putView(View view) {
        views.put(view.name(), view);
        putRecord(CatalogKeys.encodeViewKey(view.name()), view);
    }

    public void removeView(QualifiedName name) {
        views.remove(name);
        removeRecord(CatalogKeys.encodeViewKey(name));
    }

    public void putRoutine(Routine routine) {
        putRecord(CatalogKeys.encodeRoutineKey(routine.kind(), routine.name()), routine);
    }

    /** Also revokes the privileges on {@code routine}. */
    public void removeRoutine(Routine routine) {
        removeRecord(CatalogKeys.encodeRoutineKey(routine.kind(), routine.name()));
        for (Account holder : getAccounts().getAll()) {
            if (!holder.getGrantedPrivileges(routine.getPrivilegeScope()).isEmpty()) {
                putAccount(holder.withPrivileges(routine.getPrivilegeScope(), Set.of()));
            }
        }
    }

    public @Nullable Account findAccount(AccountName name) {
        return accounts.get(name);
    }

    public Accounts getAccounts() {
        return new Accounts(accounts.values());
    }

    /** Builds {@code draft}, which alters {@code source} unless that is null, by rules that all members know. */
    public Table buildTable(TableDraft draft, @Nullable Table source) {
        return draft.build(source, this::allocateId);
    }

    public void putAccount(Account account) {
        storeInitialRoot();
        accounts.put(account.name(), account);
        storeAccount(account);
    }

    /** Replaces or creates {@code root}. It is not growth, because an operator needs that account to free a full disk. */
    public void resetRootAccount(Account root) {
        long previousAddedBytes = addedBytes;
        Account existing = findAccount(root.name());
        putAccount(root.withIdentity(existing != null ? existing.getIdentity() : allocateIdentity(root.name())));
        addedBytes = previousAddedBytes;
    }

    /** Ends the block of an account after failed logins, and restarts their count. */
    public void clearLoginFailures(AccountName name) {
        byte[] key = CatalogKeys.encodeLoginFailureKey(name);
        if (transaction.get(key, ColumnMask.ALL, LockMode.PLAIN) != null) {
            transaction.delete(key);
        }
    }

    public void removeAccount(AccountName name) {
        clearLoginFailures(name);
        accounts.remove(name);
        if (accounts.isEmpty()) {
            // Without stored accounts, the initial root password would become valid again.
            throw new SqlException(ErrorCode.CANNOT_USER, "DROP USER", name + ", which is the last account");
        }
        removeRecord(CatalogKeys.encodeAccountKey(name));
        for (Account holder : getAccounts().getAll()) {
            if (holder.findRole(name) != null) {
                putAccount(holder.withoutRole(name));
            }
        }
    }

    void writeChanges() {
        new TableChanges(this).writeTo(transaction, tablesWithEndedChange);
        if (transaction.hasWrites()) {
            writeNextId();
            if (loggedStatement != null && hasBinaryLog()) {
                transaction.putUncertified(
                        CatalogKeys.encodeLoggedStatementKey(), CatalogCodec.encodeRecord(loggedStatement));
            }
        }
    }

    void writeNextId() {
        transaction.put(CatalogKeys.encodeNextIdKey(), Ints.toByteArray(nextId), ColumnMask.ALL);
    }

    /** The configured root account exists only while no account is stored, so the first stored one must be root. */
    private void storeInitialRoot() {
        Account root = accounts.get(AccountName.ROOT);
        if (root != null && accounts.size() == 1) {
            // It is not growth, or the initial password could not be changed on a full disk.
            long previousAddedBytes = addedBytes;
            storeAccount(root);
            addedBytes = previousAddedBytes;
        }
    }

    private void storeAccount(Account account) {
        putRecord(
                CatalogKeys.encodeAccountKey(account.name()),
                account.withConfiguredCredential(Credential.CONFIGURED_PLACEHOLDER));
    }

    /** Fails an edit that makes the stored catalog grow on a full disk, or beyond {@code maxBytes}. */
    void checkGrowth(long maxBytes) {
        if (addedBytes <= 0) {
            return;
        }
        transaction.requireDiskSpace(CatalogKeys.encodeNextIdKey());
        if (catalog.getStoredBytes() + addedBytes > maxBytes) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "the definitions of tables, views and accounts would exceed %d MiB, their share of the smallest heap"
                            .formatted(maxBytes >> 20));
        }
    }

    void removeRecord(byte[] key) {
        byte[] previous = transaction.getUncertified(key);
        addedBytes -= previous == null ? 0 : previous.length + ID_GROWTH_BYTES;
        transaction.delete(key);
    }

    void putRecord(byte[] key, Record value) {
        byte[] encoding = CatalogCodec.encodeRecord(value);
        byte[] previous = transaction.getUncertified(key);
        addedBytes += encoding.length - (previous == null ? 0 : previous.length + ID_GROWTH_BYTES);
        transaction.put(key, encoding, ColumnMask.ALL);
    }
}
