package io.blipdb.sql.session.command;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.parser.tree.SessionStatement.TableLock;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.session.lock.SessionLocks;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.session.state.SessionTransaction.Characteristics;
import io.blipdb.sql.session.variable.SystemVariable;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * LOCK TABLES. READ locks alone give the session a single snapshot, so that a dump stops no writes. With a WRITE lock,
 * each listed table gets an exclusive lock. It is a catalog record, so statements on other tables check nothing.
 */
final class TableLockCommands {
    private TableLockCommands() {}

    static SessionCommand planLock(List<TableLock> locks, PlanningContext planning) {
        // Acquiring in one order rules out deadlocks.
        List<QualifiedName> names = locks.stream()
                .map(lock -> resolveTable(lock.table(), planning))
                .sorted(Comparator.comparing(QualifiedName::toString, String.CASE_INSENSITIVE_ORDER))
                .toList();
        if (locks.stream().noneMatch(TableLock::write)) {
            names.forEach(planning::recordTableUse);
            return new SessionCommand(ExecutableStatement.Kind.READ, true, TableLockCommands::pinSnapshot);
        }
        if (names.stream().anyMatch(name -> planning.getCatalog().findView(name) != null)) {
            throw SqlException.unsupported("a view in LOCK TABLES with a WRITE lock");
        }
        return SessionCommand.afterCommit(context -> acquireWriteLocks(names, context));
    }

    static void unlockTables(CommandContext context) {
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

    private static void pinSnapshot(CommandContext context) {
        context.getTableLocks().abandonLocks();
        SessionTransaction transaction = context.getState().getTransaction();
        if (transaction.getCharacteristics().isolationLevel() == IsolationLevel.READ_COMMITTED) {
            throw SqlException.unsupported("LOCK TABLES ... READ at READ COMMITTED");
        }
        transaction.begin(new Characteristics(transaction.getCharacteristics().isolationLevel(), true));
        context.getState().markTableLockSnapshot();
    }

    private static void acquireWriteLocks(List<QualifiedName> tableNames, CommandContext context) {
        context.requireWorkerThread();
        SessionLocks locks = context.getTableLocks();
        locks.abandonLocks();
        Duration timeout =
                Duration.ofSeconds(context.getState().getVariables().getInteger(SystemVariable.LOCK_WAIT_TIMEOUT));
        try {
            for (QualifiedName tableName : tableNames) {
                if (!locks.acquireLock(tableName.toString(), timeout, context::sleepInterruptibly)) {
                    throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
                }
            }
            context.getTransactionManager().executeBlocking(transaction -> rewriteDescriptors(tableNames, transaction));
        } catch (RuntimeException failure) {
            locks.abandonLocks();
            throw failure;
        }
    }

    /** Fails the commits of transactions that wrote the tables on a snapshot from before the locks. */
    private static boolean rewriteDescriptors(List<QualifiedName> tableNames, Transaction transaction) {
        for (QualifiedName name : tableNames) {
            byte[] key = CatalogKeys.encodeTableKey(name);
            byte[] descriptor = transaction.get(key, ColumnMask.ALL, LockMode.EXCLUSIVE);
            if (descriptor != null) {
                transaction.put(key, descriptor, ColumnMask.ALL);
            }
        }
        return transaction.hasWrites();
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
