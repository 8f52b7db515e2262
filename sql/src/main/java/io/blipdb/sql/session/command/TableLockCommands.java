package io.blipdb.sql.session.command;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.parser.tree.SessionStatement.TableLock;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.planner.PlanningContext;
import io.blipdb.sql.session.lock.SessionLocks;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.session.state.SessionTransaction.Characteristics;
import io.blipdb.sql.session.variable.SystemVariable;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * LOCK TABLES without blocking other sessions, which would let one client stop a table on every node. READ locks give
 * the session a single snapshot, so the tables appear not to change. WRITE locks exclude other WRITE locks.
 */
final class TableLockCommands {
    private TableLockCommands() {}

    static SessionCommand planLock(List<TableLock> locks, PlanningContext planning) {
        // Acquiring in one order rules out deadlocks.
        Set<String> writtenTables = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (TableLock lock : locks) {
            QualifiedName name = resolveTable(lock.table(), planning);
            if (lock.write()) {
                writtenTables.add(name.toString());
            }
        }
        return writtenTables.isEmpty()
                ? new SessionCommand(ExecutableStatement.Kind.READ, true, TableLockCommands::pinSnapshot)
                : SessionCommand.afterCommit(context -> acquireWriteLocks(writtenTables, context));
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

    private static void acquireWriteLocks(Set<String> tableNames, CommandContext context) {
        context.requireWorkerThread();
        SessionLocks locks = context.getTableLocks();
        locks.abandonLocks();
        Duration timeout =
                Duration.ofSeconds(context.getState().getVariables().getInteger(SystemVariable.LOCK_WAIT_TIMEOUT));
        try {
            for (String tableName : tableNames) {
                if (!locks.acquireLock(tableName, timeout, context::sleepInterruptibly)) {
                    throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
                }
            }
        } catch (RuntimeException failure) {
            locks.abandonLocks();
            throw failure;
        }
        context.addWarning(
                ErrorCode.NOT_SUPPORTED_YET,
                "A WRITE lock excludes only the WRITE locks of other sessions, not their reads and writes");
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
