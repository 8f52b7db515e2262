package io.blipdb.sql.session.command;

import io.blipdb.sql.executor.ExecutableStatement.Kind;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.SessionStatement.Begin;
import io.blipdb.sql.parser.tree.SessionStatement.Commit;
import io.blipdb.sql.parser.tree.SessionStatement.Rollback;
import io.blipdb.sql.parser.tree.SessionStatement.SetTransaction;
import io.blipdb.sql.parser.tree.SetItem;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.TransactionCharacteristics;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans BEGIN, COMMIT, ROLLBACK and SET TRANSACTION. */
final class TransactionCommands {
    private TransactionCommands() {}

    static SessionCommand planBegin(Begin begin) {
        return new SessionCommand(begin.consistentSnapshot() ? Kind.READ : Kind.LOCAL, true, context -> {
            context.getTableLocks().abandonLocks();
            SessionTransaction transaction = context.getState().getTransaction();
            transaction.begin(overrideCharacteristics(transaction.getCharacteristics(), null, begin.readOnly()));
        });
    }

    static SessionCommand planCommit(Commit commit) {
        return SessionCommand.afterCommit(context -> completeTransaction(context, commit.chain(), commit.release()));
    }

    static SessionCommand planRollback(Rollback rollback) {
        return SessionCommand.ofLocal(context -> {
            SessionTransaction transaction = context.getState().getTransaction();
            TransactionCharacteristics characteristics = transaction.getClientCharacteristics();
            transaction.rollback();
            if (rollback.chain()) {
                context.getTableLocks().abandonLocks();
                transaction.begin(characteristics);
            }
            completeTransaction(context, false, rollback.release());
        });
    }

    static SessionCommand planSetTransaction(SetTransaction set, PlanningContext planning) {
        if (set.scope() == VariableScope.UNSPECIFIED) {
            return SessionCommand.ofLocal(context ->
                    setNextCharacteristics(context.getState().getTransaction(), set.isolationLevel(), set.readOnly()));
        }
        List<SetItem> items = new ArrayList<>();
        addAssignment(items, set.scope(), SystemVariable.TRANSACTION_ISOLATION, set.isolationLevel());
        addAssignment(items, set.scope(), SystemVariable.TRANSACTION_READ_ONLY, set.readOnly());
        return SetPlanner.planAssignments(items, planning);
    }

    static void setNextCharacteristics(
            SessionTransaction transaction, @Nullable String isolationLevel, @Nullable Boolean readOnly) {
        transaction.setNextCharacteristics(
                overrideCharacteristics(transaction.getCharacteristics(), isolationLevel, readOnly));
    }

    private static void addAssignment(
            List<SetItem> items, VariableScope scope, SystemVariable variable, @Nullable Object value) {
        if (value != null) {
            items.add(new SetItem.SetSystemVariable(
                    scope, variable.getName(), ExpressionNode.Literal.ofString(value.toString())));
        }
    }

    /** Applies AND CHAIN and RELEASE. */
    private static void completeTransaction(CommandContext context, boolean chain, boolean release) {
        if (chain) {
            context.getTableLocks().abandonLocks();
            context.getState().getTransaction().beginChained();
        }
        if (release) {
            context.disconnectAfterReply();
        }
    }

    static TransactionCharacteristics overrideCharacteristics(
            TransactionCharacteristics base, @Nullable String isolationLevel, @Nullable Boolean readOnly) {
        if (isolationLevel == null && readOnly == null) {
            // Sessions share this instance, so it stays in the CPU's cache.
            return base;
        }
        return new TransactionCharacteristics(
                isolationLevel == null
                        ? base.isolationLevel()
                        : TransactionCharacteristics.parseIsolationLevel(isolationLevel),
                readOnly == null ? base.readOnly() : readOnly);
    }
}
