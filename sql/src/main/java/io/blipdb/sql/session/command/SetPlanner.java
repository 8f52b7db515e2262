package io.blipdb.sql.session.command;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.SetItem;
import io.blipdb.sql.parser.tree.SetItem.SetCharacterSet;
import io.blipdb.sql.parser.tree.SetItem.SetNames;
import io.blipdb.sql.parser.tree.SetItem.SetSystemVariable;
import io.blipdb.sql.parser.tree.SetItem.SetUserVariable;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.SystemVariables;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.TypedValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans SET. As in MySQL, all values are evaluated and validated before the first variable changes. */
final class SetPlanner {
    /** Validates the value of one item, and returns the step that assigns it. */
    private interface Assignment {
        Runnable prepareChange(TypedValue value, CommandContext context);
    }

    private SetPlanner() {}

    static SessionCommand planAssignments(List<SetItem> items, PlanningContext planning) {
        List<Assignment> assignments =
                items.stream().map(item -> planItem(item, planning)).toList();
        ValueList valueList = ValueList.planExpressions(
                items.stream().map(SetPlanner::getValueExpression).toList(), planning);
        return new SessionCommand(valueList.getKind(), false, context -> {
            List<TypedValue> values = valueList.evaluate(context);
            List<Runnable> changes = new ArrayList<>();
            for (int i = 0; i < values.size(); i++) {
                changes.add(assignments.get(i).prepareChange(values.get(i), context));
            }
            context.getState().invalidatePlanningSettings();
            changes.forEach(Runnable::run);
        });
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
                (value, context) -> () -> context.getSession().setUserVariable(set.name(), value);
            case SetSystemVariable set -> planSystemVariable(set, planning);
            case SetNames set -> {
                Collation collation = resolveCollation(set.characterSet(), set.collation());
                yield (_, context) -> () -> context.getState().getVariables().setNames(collation);
            }
            case SetCharacterSet set -> {
                Collation collation = resolveCollation(set.characterSet(), null);
                yield (_, context) -> () -> {
                    SystemVariables variables = context.getState().getVariables();
                    variables.setNames(collation);
                    variables.setValue(
                            SystemVariable.COLLATION_CONNECTION,
                            variables.getCollation(SystemVariable.COLLATION_DATABASE));
                };
            }
        };
    }

    private static Assignment planSystemVariable(SetSystemVariable set, PlanningContext planning) {
        SystemVariable variable = SystemVariable.forName(set.name());
        boolean isGlobal = set.scope() == VariableScope.GLOBAL;
        variable.checkAssignable(isGlobal);
        if (isGlobal) {
            planning.requirePrivilege(RequiredPrivilege.ofGlobal(Privilege.SUPER));
        }
        return (value, context) -> {
            SystemVariables scope =
                    isGlobal ? context.getGlobalVariables() : context.getState().getVariables();
            Object newValue = set.value() == null
                    ? scope.getDefaultValue(variable)
                    : variable.parseValue(ValueList.toNumberOrText(value, context));
            return () -> {
                boolean enablesAutocommit = variable == SystemVariable.AUTOCOMMIT
                        && !scope.isEnabled(variable)
                        && Boolean.TRUE.equals(newValue);
                if (enablesAutocommit && !isGlobal) {
                    context.getState().getTransaction().endWithStatement();
                }
                scope.setValue(variable, newValue);
            };
        };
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
