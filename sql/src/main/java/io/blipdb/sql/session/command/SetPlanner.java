package io.blipdb.sql.session.command;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.ddl.edit.PendingChangeException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.SetItem;
import io.blipdb.sql.parser.tree.SetItem.SetCharacterSet;
import io.blipdb.sql.parser.tree.SetItem.SetNames;
import io.blipdb.sql.parser.tree.SetItem.SetSystemVariable;
import io.blipdb.sql.parser.tree.SetItem.SetUserVariable;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.session.variable.GlobalVariables;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.SystemVariables;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.TypedValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans SET. As in MySQL, all values are evaluated and validated before the first variable changes. */
final class SetPlanner {
    private static final Duration PENDING_CHANGE_POLL_INTERVAL = Duration.ofMillis(100);

    /** Validates the value of one item, and adds what assigns it to {@code changes}. */
    private interface Assignment {
        void prepareChange(TypedValue value, CommandContext context, Changes changes);
    }

    private record Changes(List<GlobalVariables.Assignment> global, List<Runnable> session) {}

    private SetPlanner() {}

    static SessionCommand planAssignments(List<SetItem> items, PlanningContext planning) {
        List<Assignment> assignments =
                items.stream().map(item -> planItem(item, planning)).toList();
        ValueList valueList = ValueList.planExpressions(
                items.stream().map(SetPlanner::getValueExpression).toList(), planning);
        return new SessionCommand(valueList.getKind(), false, context -> {
            List<TypedValue> values = valueList.evaluate(context);
            Changes changes = new Changes(new ArrayList<>(0), new ArrayList<>());
            for (int i = 0; i < values.size(); i++) {
                assignments.get(i).prepareChange(values.get(i), context, changes);
            }
            if (!changes.global().isEmpty()) {
                context.preventRepetition();
                assignGlobalValues(changes, context);
            }
            context.getState().invalidatePlanningSettings();
            changes.session().forEach(Runnable::run);
        });
    }

    /** As in MySQL, turning {@code read_only} on waits for the schema changes that are running. */
    private static void assignGlobalValues(Changes changes, CommandContext context) {
        Stopwatch stopwatch =
                Stopwatch.createStarted(context.getTransactionManager().getLockWaitTicker());
        while (true) {
            try {
                context.getGlobalVariables().assignValues(changes.global(), context.getSession()::sleep);
                return;
            } catch (PendingChangeException _) {
                if (stopwatch.elapsed().toSeconds()
                        >= context.getState().getVariables().getInteger(SystemVariable.LOCK_WAIT_TIMEOUT)) {
                    throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
                }
                context.sleepInterruptibly(PENDING_CHANGE_POLL_INTERVAL);
            }
        }
    }

    private static ExpressionNode getValueExpression(SetItem item) {
        return switch (item) {
            case SetUserVariable set -> set.value();
            case SetSystemVariable set -> requireNonNullElse(set.value(), ExpressionNode.Literal.NULL);
            case SetNames _, SetCharacterSet _ -> ExpressionNode.Literal.NULL;
        };
    }

    private static Assignment planItem(SetItem item, PlanningContext planning) {
        return switch (item) {
            case SetUserVariable set ->
                (value, context, changes) ->
                        changes.session().add(() -> context.getSession().setUserVariable(set.name(), value));
            case SetSystemVariable set -> planSystemVariable(set, planning);
            case SetNames set -> {
                Collation collation = resolveCollation(set.characterSet(), set.collation());
                yield (_, context, changes) -> changes.session()
                        .add(() -> context.getState().getVariables().setNames(collation));
            }
            case SetCharacterSet set -> {
                Collation collation = resolveCollation(set.characterSet(), null);
                yield (_, context, changes) -> changes.session().add(() -> {
                    SystemVariables variables = context.getState().getVariables();
                    variables.setNames(collation);
                    variables.setValue(
                            SystemVariable.COLLATION_CONNECTION,
                            variables.getCollation(SystemVariable.COLLATION_DATABASE));
                });
            }
        };
    }

    static SessionCommand planReset(SessionStatement.ResetPersist reset, PlanningContext planning) {
        planning.requirePrivilege(RequiredPrivilege.ofGlobal(Privilege.SUPER));
        return SessionCommand.ofLocal(context -> {
            context.requireWorkerThread();
            if (!context.getGlobalVariables().resetValues(reset.name(), context.getSession()::sleep)
                    && reset.name() != null) {
                if (!reset.ifExists()) {
                    throw new SqlException(ErrorCode.VAR_DOES_NOT_EXIST, reset.name());
                }
                context.addWarning(
                        ErrorCode.VAR_DOES_NOT_EXIST, ErrorCode.VAR_DOES_NOT_EXIST.formatMessage(reset.name()));
            }
        });
    }

    private static Assignment planSystemVariable(SetSystemVariable set, PlanningContext planning) {
        SystemVariable variable = SystemVariable.forName(set.name());
        boolean isGlobal = set.scope() == VariableScope.GLOBAL || set.scope() == VariableScope.PERSIST;
        variable.checkAssignable(isGlobal);
        if (isGlobal) {
            planning.requirePrivilege(RequiredPrivilege.ofGlobal(Privilege.SUPER));
        }
        boolean isForNextTransaction = set.scope() == VariableScope.UNSPECIFIED
                && (variable == SystemVariable.TRANSACTION_ISOLATION
                        || variable == SystemVariable.TRANSACTION_READ_ONLY);
        return (value, context, changes) -> {
            SessionState state = context.getState();
            Object newValue = set.value() != null
                    ? variable.parseValue(ValueList.toNumberOrText(value, context))
                    : isGlobal
                            ? variable.getDefaultValue()
                            : state.getVariables().getDefaultValue(variable);
            if (variable == SystemVariable.SQL_LOG_BIN
                    && Boolean.FALSE.equals(newValue)
                    && state.getVariables().isEnabled(SystemVariable.LOG_BIN)) {
                throw SqlException.unsupported("sql_log_bin = 0 while the binary log is on");
            }
            if (isGlobal) {
                checkGlobalAssignment(variable, context);
                changes.global()
                        .add(new GlobalVariables.Assignment(
                                variable, newValue, set.value() == null, set.scope() == VariableScope.PERSIST));
            } else if (isForNextTransaction) {
                state.getTransaction().checkCharacteristicsAssignable();
                changes.session()
                        .add(() -> TransactionCommands.setNextCharacteristics(
                                state.getTransaction(),
                                newValue instanceof String level ? level : null,
                                newValue instanceof Boolean readOnly ? readOnly : null));
            } else {
                changes.session().add(() -> assignSessionValue(state, variable, newValue));
            }
        };
    }

    /** Enabling {@code read_only} fails the writers that are in progress, which would include the session itself. */
    private static void checkGlobalAssignment(SystemVariable variable, CommandContext context) {
        SessionTransaction transaction = context.getState().getTransaction();
        if ((variable == SystemVariable.READ_ONLY || variable == SystemVariable.SUPER_READ_ONLY)
                && ((transaction.isOpen() && !transaction.isAutocommitted())
                        || context.getTableLocks().hasLocks())) {
            throw new SqlException(ErrorCode.LOCK_OR_ACTIVE_TRANSACTION);
        }
    }

    private static void assignSessionValue(SessionState state, SystemVariable variable, @Nullable Object value) {
        if (variable == SystemVariable.AUTOCOMMIT
                && !state.getVariables().isEnabled(variable)
                && Boolean.TRUE.equals(value)) {
            state.getTransaction().endWithStatement();
        }
        state.getVariables().setValue(variable, value);
        if (variable == SystemVariable.TRANSACTION_ISOLATION || variable == SystemVariable.TRANSACTION_READ_ONLY) {
            state.getTransaction()
                    .updateNextCharacteristics(next -> TransactionCommands.overrideCharacteristics(
                            next,
                            value instanceof String level ? level : null,
                            value instanceof Boolean readOnly ? readOnly : null));
        }
    }

    private static Collation resolveCollation(@Nullable String characterSetName, @Nullable String collationName) {
        CharacterSet characterSet =
                characterSetName == null ? CharacterSet.UTF8MB4 : CharacterSet.forName(characterSetName);
        Collation collation =
                collationName == null ? characterSet.getDefaultCollation() : Collation.forName(collationName);
        if (collation.getCharacterSet() != characterSet) {
            throw new SqlException(ErrorCode.COLLATION_CHARSET_MISMATCH, collation.getName(), characterSet.getName());
        }
        return collation;
    }
}
