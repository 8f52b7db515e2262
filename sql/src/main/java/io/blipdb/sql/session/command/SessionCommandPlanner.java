package io.blipdb.sql.session.command;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.ddl.RoleStatements;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.RoleSelection;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.SessionStatement.Begin;
import io.blipdb.sql.parser.tree.SessionStatement.Commit;
import io.blipdb.sql.parser.tree.SessionStatement.CreateSavepoint;
import io.blipdb.sql.parser.tree.SessionStatement.Deallocate;
import io.blipdb.sql.parser.tree.SessionStatement.Do;
import io.blipdb.sql.parser.tree.SessionStatement.Execute;
import io.blipdb.sql.parser.tree.SessionStatement.Flush;
import io.blipdb.sql.parser.tree.SessionStatement.Kill;
import io.blipdb.sql.parser.tree.SessionStatement.LockTables;
import io.blipdb.sql.parser.tree.SessionStatement.Prepare;
import io.blipdb.sql.parser.tree.SessionStatement.ReleaseSavepoint;
import io.blipdb.sql.parser.tree.SessionStatement.Rollback;
import io.blipdb.sql.parser.tree.SessionStatement.RollbackToSavepoint;
import io.blipdb.sql.parser.tree.SessionStatement.SetTransaction;
import io.blipdb.sql.parser.tree.SessionStatement.SetVariables;
import io.blipdb.sql.parser.tree.SessionStatement.UnlockTables;
import io.blipdb.sql.parser.tree.SessionStatement.Use;
import io.blipdb.sql.planner.QueryPlanner;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.convert.Conversions;
import java.util.List;
import java.util.function.Consumer;

/** Plans the statements that act on a session. */
public final class SessionCommandPlanner {
    private SessionCommandPlanner() {}

    public static SessionCommand planCommand(SessionStatement statement, PlanningContext planning) {
        return switch (statement) {
            case SetVariables set -> SetPlanner.planAssignments(set.items(), planning);
            case SessionStatement.ResetPersist reset -> SetPlanner.planReset(reset, planning);
            case SetTransaction set -> TransactionCommands.planSetTransaction(set, planning);
            case Begin begin -> TransactionCommands.planBegin(begin);
            case Commit commit -> TransactionCommands.planCommit(commit);
            case Rollback rollback -> TransactionCommands.planRollback(rollback);
            case CreateSavepoint(String name) -> ofTransaction(transaction -> transaction.createSavepoint(name));
            case RollbackToSavepoint(String name) ->
                ofTransaction(transaction -> transaction.rollbackToSavepoint(name));
            case ReleaseSavepoint(String name) -> ofTransaction(transaction -> transaction.releaseSavepoint(name));
            case SessionStatement.SetRole(RoleSelection roles) ->
                SessionCommand.ofLocal(context -> context.setActiveRoles(
                        roles == null
                                ? context.getStoredAccount().listDefaultRoles()
                                : RoleStatements.resolveSelection(roles, context.getStoredAccount())));
            case Use(String database) -> planUse(database, planning);
            case Kill kill -> planKill(kill, planning);
            case LockTables lock -> TableLockCommands.planLock(lock.locks(), planning);
            case UnlockTables _ -> SessionCommand.ofLocal(TableLockCommands::unlockTables);
            case SessionStatement.DropEvent drop -> planDropEvent(drop, planning);
            case SessionStatement.FlushWithReadLock _ -> TableLockCommands.planGlobalReadLock(planning);
            case Flush flush -> planFlush(flush, planning);
            case Prepare prepare -> planPrepare(prepare, planning);
            case Deallocate(String name) -> SessionCommand.ofLocal(context -> context.closeNamedStatement(name));
            // The session replaces EXECUTE with the statement that it names, unless EXECUTE itself is being prepared.
            case Execute _ -> throw new SqlException(ErrorCode.UNSUPPORTED_PS);
            case Do(Query query) -> {
                ValueList values = new ValueList(QueryPlanner.planCountedQuery(query, planning));
                yield new SessionCommand(values.getKind(), false, values::evaluate);
            }
        };
    }

    private static SessionCommand ofTransaction(Consumer<SessionTransaction> action) {
        return SessionCommand.ofLocal(
                context -> action.accept(context.getState().getTransaction()));
    }

    private static SessionCommand planUse(String name, PlanningContext planning) {
        Catalog catalog = planning.getCatalog();
        return SessionCommand.ofLocal(context -> {
            if (!Database.isAccessible(name, context.getAccount())) {
                throw AccessControl.createDatabaseAccessError(context.getAccount(), name);
            }
            context.getState().setDatabase(catalog.getDatabase(name));
        });
    }

    private static SessionCommand planKill(Kill kill, PlanningContext planning) {
        ValueList argument = ValueList.planExpressions(List.of(kill.connectionId()), planning);
        return new SessionCommand(argument.getKind(), false, context -> {
            TypedValue id = argument.evaluate(context).getFirst();
            Object connectionId = Conversions.convert(id.value(), id.type(), SqlType.BIGINT, context);
            context.killConnection(connectionId == null ? 0 : (Long) connectionId, kill.queryOnly());
        });
    }

    /** Privileges and tables are never cached beyond their catalog version, so little but the implicit commit remains. */
    private static SessionCommand planFlush(Flush flush, PlanningContext planning) {
        planning.requirePrivilege(RequiredPrivilege.ofGlobal(Privilege.RELOAD));
        return SessionCommand.afterCommit(context -> {
            if (flush.targets().contains(SessionStatement.FlushTarget.PRIVILEGES)) {
                context.clearLoginFailures();
            }
        });
    }

    private static SessionCommand planDropEvent(SessionStatement.DropEvent drop, PlanningContext planning) {
        QualifiedName name = new NameResolver(planning.getDefaultDatabase()).resolveTable(drop.name());
        return SessionCommand.afterCommit(context -> {
            SqlException error = new SqlException(ErrorCode.EVENT_DOES_NOT_EXIST, name.name());
            if (!drop.ifExists()) {
                throw error;
            }
            context.addNote(error.getCode(), requireNonNull(error.getMessage()));
        });
    }

    private static SessionCommand planPrepare(Prepare prepare, PlanningContext planning) {
        ValueList source = ValueList.planExpressions(List.of(prepare.source()), planning);
        return SessionCommand.ofLocal(context -> {
            Object sql = ValueList.toNumberOrText(source.evaluate(context).getFirst(), context);
            context.prepareNamedStatement(prepare.name(), String.valueOf(sql));
        });
    }
}
