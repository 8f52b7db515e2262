package io.blipdb.sql.session.command;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.catalog.ViewPrivilege;
import io.blipdb.sql.ddl.edit.CatalogPropagation;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.metadata.ViewDescriber;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.SessionStatement.TableLock;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.routine.ProgramEffects;
import io.blipdb.sql.session.lock.TableUse;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.session.variable.SystemVariable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** LOCK TABLES, FLUSH TABLES WITH READ LOCK and UNLOCK TABLES. */
final class TableLockCommands {
    private static final Duration SNAPSHOT_RETRY_INTERVAL = Duration.ofMillis(25);

    private TableLockCommands() {}

    /** The dump programs get a snapshot instead of locks, so that a dump stops no writes. Any other READ LOCAL is READ. */
    static SessionCommand planLock(List<TableLock> locks, PlanningContext planning) {
        checkDistinctAliases(locks, planning);
        if (locks.stream().allMatch(TableLock::isDumpRead)) {
            List<TableUse> reads = locks.stream()
                    .map(lock -> new TableUse(resolveTable(lock.table(), planning), false))
                    .toList();
            return SessionCommand.afterCommit(context -> pinSnapshot(reads, context));
        }
        List<TableUse> uses = locks.stream()
                .flatMap(lock ->
                        authorizeBaseTables(lock, planning).stream().map(table -> new TableUse(table, lock.write())))
                .toList();
        List<TableUse> allUses =
                addRelatedTables(addTriggeredTables(uses, planning.getCatalog()), planning.getCatalog());
        return SessionCommand.afterCommit(context -> acquireLocks(allUses, context));
    }

    private static void checkDistinctAliases(List<TableLock> locks, PlanningContext planning) {
        NameResolver names = new NameResolver(planning.getDefaultDatabase());
        Set<QualifiedName> aliases = new HashSet<>();
        for (TableLock lock : locks) {
            QualifiedName table = names.resolveTable(lock.table());
            String alias = requireNonNullElse(lock.alias(), table.name());
            if (!aliases.add(new QualifiedName(table.database(), alias))) {
                throw new SqlException(ErrorCode.NONUNIQ_TABLE, alias);
            }
        }
    }

    /** As in MySQL, a WRITE lock also locks the tables that its table's triggers use. */
    private static List<TableUse> addTriggeredTables(List<TableUse> namedUses, Catalog catalog) {
        var effects = new ProgramEffects(catalog);
        namedUses.stream()
                .filter(TableUse::exclusive)
                .forEach(use -> effects.addTriggers(catalog.getTable(use.table())));
        return Stream.concat(
                        namedUses.stream(),
                        effects.getUsedTables().stream().map(table -> new TableUse(table, effects.mayWrite(table))))
                .toList();
    }

    /** As in MySQL, a WRITE lock also locks the tables that its cascades write, and for reading those that it checks. */
    private static List<TableUse> addRelatedTables(List<TableUse> namedUses, Catalog catalog) {
        Set<TableUse> uses = new LinkedHashSet<>(namedUses);
        Deque<TableUse> pendingUses = new ArrayDeque<>(uses);
        while (!pendingUses.isEmpty()) {
            TableUse use = pendingUses.remove();
            if (use.exclusive()) {
                for (TableUse related : listRelatedUses(catalog.getTable(use.table()), catalog)) {
                    if (!uses.contains(new TableUse(related.table(), true)) && uses.add(related)) {
                        pendingUses.add(related);
                    }
                }
            }
        }
        return List.copyOf(uses);
    }

    private static List<TableUse> listRelatedUses(Table table, Catalog catalog) {
        List<TableUse> uses = new ArrayList<>();
        for (ResolvedForeignKey key : catalog.getIncomingForeignKeys(table)) {
            uses.add(new TableUse(key.child().table().getQualifiedName(), key.hasCascade(), true));
        }
        for (ResolvedForeignKey key : catalog.getOutgoingForeignKeys(table)) {
            if (key.parent() != null) {
                uses.add(new TableUse(key.definition().parentName(), false, true));
            }
        }
        return uses;
    }

    static SessionCommand planGlobalReadLock(PlanningContext planning) {
        planning.requirePrivilege(RequiredPrivilege.ofGlobal(Privilege.RELOAD));
        return SessionCommand.afterCommit(context -> {
            if (context.getTableLocks().hasLocks()) {
                throw new SqlException(ErrorCode.LOCK_OR_ACTIVE_TRANSACTION);
            }
            if (context.getTableLocks().hasGlobalReadLock()) {
                return;
            }
            context.requireWorkerThread();
            if (!context.getTableLocks().acquireGlobalReadLock(getTimeout(context), context::sleepInterruptibly)) {
                throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
            }
            awaitMembers(context, context.getTableLocks()::abandonGlobalReadLock);
        });
    }

    static void unlockTables(CommandContext context) {
        context.getTableLocks().abandonGlobalReadLock();
        SessionState state = context.getState();
        if (state.isInTableLockSnapshot()) {
            state.getTransaction().rollback();
        } else if (context.getTableLocks().hasLocks()) {
            context.requireWorkerThread();
            try {
                BlockingTransactions.awaitCompletion(state.getTransaction().commit());
            } finally {
                context.getTableLocks().abandonLocks();
            }
        }
    }

    private static void pinSnapshot(List<TableUse> reads, CommandContext context) {
        context.requireWorkerThread();
        context.getTableLocks().abandonLocks();
        Stopwatch stopwatch =
                Stopwatch.createStarted(context.getTransactionManager().getLockWaitTicker());
        while (!tryBeginSnapshot(reads, context)) {
            if (stopwatch.elapsed().compareTo(getTimeout(context)) >= 0) {
                throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
            }
            context.sleepInterruptibly(SNAPSHOT_RETRY_INTERVAL);
        }
        context.getState().markTableLockSnapshot();
        context.getTableLocks().recordSnapshotReads(reads);
    }

    /** Returns false, and leaves no transaction open, if the snapshot has a WRITE lock on one of the tables. */
    private static boolean tryBeginSnapshot(List<TableUse> reads, CommandContext context) {
        SessionTransaction transaction = context.getState().getTransaction();
        boolean isUsable = false;
        try {
            transaction.beginLockSnapshot();
            BlockingTransactions.awaitCompletion(transaction.beginStatement(true));
            transaction.confirmSnapshot();
            transaction.getTransaction().getStatementControl().keepSnapshotForPlainReads();
            isUsable = !context.getTableLocks().isExcludedAt(transaction.getTransaction(), reads);
            return isUsable;
        } finally {
            if (!isUsable) {
                transaction.rollback();
            }
        }
    }

    private static void acquireLocks(List<TableUse> uses, CommandContext context) {
        context.requireWorkerThread();
        context.getTableLocks().abandonLocks();
        if (!context.getTableLocks().acquireLocks(uses, getTimeout(context), context::sleepInterruptibly)) {
            throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
        }
        if (!uses.isEmpty()) {
            awaitMembers(context, context.getTableLocks()::abandonLocks);
        }
        SessionTransaction transaction = context.getState().getTransaction();
        if (!transaction.isAutocommitted() && context.getTableLocks().hasLocks()) {
            transaction.begin(transaction.getCharacteristics());
        }
    }

    /** Waits until the new locks exclude on every node, for up to the timeout. If the statement fails meanwhile, it runs {@code lockRelease}. */
    private static void awaitMembers(CommandContext context, Runnable lockRelease) {
        TransactionManager manager = context.getTransactionManager();
        Stopwatch stopwatch = Stopwatch.createStarted(manager.getLockWaitTicker());
        boolean isApplied = false;
        try {
            isApplied = CatalogPropagation.tryAwaitMembers(manager, interval -> {
                if (stopwatch.elapsed().compareTo(getTimeout(context)) >= 0) {
                    throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
                }
                context.sleepInterruptibly(interval);
                return manager.isPrimary();
            });
        } finally {
            if (!isApplied) {
                lockRelease.run();
            }
        }
        if (!isApplied) {
            throw AppliedState.createNotPrimaryException();
        }
    }

    private static Duration getTimeout(CommandContext context) {
        return Duration.ofSeconds(context.getState().getVariables().getInteger(SystemVariable.LOCK_WAIT_TIMEOUT));
    }

    /**
     * Returns the replicated tables that {@code lock} covers. What a view reads needs the same privileges as if the view's
     * definer, or with invoker security the session, locked it directly.
     */
    private static List<QualifiedName> authorizeBaseTables(TableLock lock, PlanningContext planning) {
        QualifiedName name = resolveTable(lock.table(), planning);
        if (planning.getCatalog().findTemporaryTable(name) != null) {
            return List.of();
        }
        List<QualifiedName> tables = new ViewDescriber(planning) {
            @Override
            public void requireTablePrivilege(RequiredPrivilege required, QualifiedName object, List<View> views) {
                if (!views.isEmpty()) {
                    planning.requireViewPrivilege(ViewPrivilege.of(views, required));
                    planning.requireViewPrivilege(ViewPrivilege.of(
                            views, RequiredPrivilege.ofDatabase(Privilege.LOCK_TABLES, object.database())));
                }
            }
        }.listBaseTables(SqlParser.parseQuery("SELECT 1 FROM " + SqlQuoting.quoteName(name, null)));
        tables.forEach(table -> planning.recordTableUse(table, lock.write()));
        return tables;
    }

    private static QualifiedName resolveTable(TableName table, PlanningContext planning) {
        String database = table.database() != null ? table.database() : planning.getDefaultDatabase();
        if (database == null) {
            throw new SqlException(ErrorCode.NO_DB_ERROR);
        }
        QualifiedName name = new QualifiedName(database, table.name());
        planning.requirePrivilege(RequiredPrivilege.ofDatabase(Privilege.LOCK_TABLES, database));
        planning.requirePrivilege(RequiredPrivilege.ofTable(Privilege.SELECT, database, table.name()));
        if (!Database.isSystemName(database) && planning.getCatalog().findView(name) == null) {
            planning.getCatalog().getTable(name);
        }
        return name;
    }
}
