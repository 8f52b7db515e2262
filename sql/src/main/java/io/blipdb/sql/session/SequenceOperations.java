package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Accounts;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SequenceState;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.SequenceAccess;
import io.blipdb.sql.expression.StatementInputs;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.session.variable.UserVariables;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypedValue;
import java.time.Duration;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A session's use of one sequence. Each change commits by itself, so no rollback hands out a value again. */
final class SequenceOperations implements SequenceAccess {
    private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(25);

    private final Session session;
    private final ExecutionContext context;
    private final QualifiedName name;
    private final @Nullable AccountName definer;

    SequenceOperations(Session session, ExecutionContext context, TableName tableName, @Nullable AccountName definer) {
        this.definer = definer;
        this.session = session;
        this.context = context;
        name = new NameResolver(session.getState().getDatabase()).resolveTable(tableName);
        context.requireWorkerThread();
    }

    @Override
    public long allocateValue() {
        int sequenceId = findSequenceId(Privilege.INSERT);
        long value = context.getInputs()
                .getValue(
                        new StatementInputs.Source(StatementInputs.Kind.SEQUENCE_VALUE, sequenceId, 1),
                        Long.class,
                        () -> {
                            SequenceState previous = updateState(state -> {
                                SequenceState current = state.wrapAround(name);
                                return current.withPosition(
                                        current.getSuccessor(current.nextValue()), current.cycleCount());
                            });
                            return previous.wrapAround(name).nextValue();
                        });
        context.getState()
                .getUserVariables()
                .setValue(getVariableName(sequenceId), new TypedValue(SqlType.BIGINT, value));
        return value;
    }

    @Override
    public @Nullable Long getLastValue() {
        return (Long) context.getState()
                .getUserVariables()
                .getValue(getVariableName(findSequenceId(Privilege.SELECT)))
                .value();
    }

    @Override
    public boolean advanceTo(long value, boolean isUsed, long cycleCount) {
        findSequenceId(Privilege.INSERT);
        context.beginExternalEffect();
        UnaryOperator<SequenceState> move =
                state -> state.withPosition(isUsed ? state.getSuccessor(value) : value, cycleCount);
        SequenceState previous = updateState(state -> state.isAfter(move.apply(state)) ? state : move.apply(state));
        return !previous.isAfter(move.apply(previous));
    }

    /** As a hidden user variable, the last value is undone, replayed and moved with its session. */
    private static String getVariableName(int sequenceId) {
        return UserVariables.HIDDEN_PREFIX + sequenceId;
    }

    private int findSequenceId(Privilege privilege) {
        context.confirmLogin();
        LocalCatalog catalogs = session.getEngine().getLocalCatalog();
        Catalog catalog = catalogs.getLatest(true);
        checkPrivilege(catalog, privilege);
        // Another node may have created the sequence a moment ago.
        return getSequence(
                        catalog.findTable(name) != null
                                ? catalog
                                : context.getTransactionManager().executeBlocking(catalogs::getAtSnapshot))
                .getPrimaryIndex()
                .keyspaceId();
    }

    private void checkPrivilege(Catalog catalog, Privilege privilege) {
        Account account = definer == null ? session.getAccount(catalog) : getDefiner(definer, catalog.getAccounts());
        AccessControl.checkPrivilege(account, RequiredPrivilege.ofTable(privilege, name.database(), name.name()));
    }

    /** A dropped definer has no privileges. */
    private static Account getDefiner(AccountName definerName, Accounts accounts) {
        Account account = accounts.findAccount(definerName);
        return account == null
                ? new Account(new AccountIdentity(definerName, Account.NO_ID), Credential.NO_PASSWORD, true)
                : accounts.activateRoles(account, RoleGrant::activeByDefault);
    }

    private Table getSequence(Catalog catalog) {
        Table table = catalog.findTable(name);
        if (table == null) {
            throw new SqlException(ErrorCode.UNKNOWN_SEQUENCES, name);
        }
        if (!SequenceState.isSequence(table)) {
            throw new SqlException(ErrorCode.NOT_SEQUENCE, name);
        }
        return table;
    }

    /** Commits {@code change} once no table lock excludes it, and returns the state before it. */
    private SequenceState updateState(UnaryOperator<SequenceState> change) {
        while (true) {
            SequenceState previous = context.getTransactionManager()
                    .<@Nullable SequenceState>executeBlocking(transaction -> tryUpdateState(change, transaction));
            if (previous != null) {
                return previous;
            }
            context.sleepInterruptibly(LOCK_POLL_INTERVAL);
        }
    }

    private @Nullable SequenceState tryUpdateState(UnaryOperator<SequenceState> change, Transaction transaction) {
        Catalog catalog = session.getEngine().getLocalCatalog().getAtSnapshot(transaction);
        // Unlike the local catalog, that of a new snapshot has every acknowledged REVOKE.
        checkPrivilege(catalog, Privilege.INSERT);
        Table table = getSequence(catalog);
        if (!context.admitDefinition(transaction, catalog, Set.of(name))) {
            return null;
        }
        transaction.requireUnchanged(table.getDescriptorKey());
        byte[] key;
        try (Cursor rows = transaction.scanKeyspace(table.getPrimaryIndex().keyspaceId(), false)) {
            if (!rows.next()) {
                throw new SqlException(ErrorCode.NOT_SEQUENCE, name);
            }
            key = rows.getKey();
        }
        @Nullable
        Object[] row =
                table.getLayout().decodeRow(requireNonNull(transaction.get(key, ColumnMask.ALL, LockMode.EXCLUSIVE)));
        SequenceState previous = SequenceState.ofRow(row);
        change.apply(previous).writeRow(table, requireNonNull(row[row.length - 1]), transaction);
        return previous;
    }
}
