package io.blipdb.sql.session.command;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.ProgramOrigin;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.DerivedType;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ProgramBody;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.ProgramVariable;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.routine.ProgramEffects;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.TypedValue;
import java.util.ArrayList;
import java.util.List;

/**
 * A planned CALL, or a program that a client's statement stands for.
 *
 * @param arguments has NULL for each OUT parameter
 * @param outputs one for each OUT and INOUT parameter
 */
public record CallCommand(
        ExecutableStatement.Kind kind,
        CompiledProgram program,
        ValueList arguments,
        FunctionAccess functionAccess,
        List<Output> outputs)
        implements ExecutableStatement {
    /** {@code argument} is a user variable, a variable of the calling program, or a placeholder. */
    public record Output(int slot, ExpressionNode argument) {}

    /** What the stored functions in the arguments may do to tables. */
    public enum FunctionAccess {
        NONE,
        READ,
        /** A write or a locking read. */
        LOCK
    }

    /** The procedure's statements are planned when they are reached, so any CALL counts as a write. */
    public static CallCommand planCall(Statement.Call call, PlanningContext planning) {
        QualifiedName name = new NameResolver(planning.getDefaultDatabase()).resolveTable(call.name());
        planning.requirePrivilege(
                new RequiredPrivilege(Privilege.EXECUTE, Routine.getPrivilegeScope(ProgramKind.PROCEDURE, name)));
        CompiledProgram procedure =
                CompiledProgram.ofRoutine(planning.getCatalog().getRoutine(ProgramKind.PROCEDURE, name));
        procedure.checkArgumentCount(call.arguments().size());
        planning.recordDescriptorRead(CatalogKeys.encodeRoutineKey(ProgramKind.PROCEDURE, name));
        List<ExpressionNode> inputs = new ArrayList<>();
        List<Output> outputs = new ArrayList<>();
        for (int slot = 0; slot < procedure.getParameterCount(); slot++) {
            ExpressionNode argument = call.arguments().get(slot);
            ProgramVariable parameter = procedure.getBody().variables().get(slot);
            if (parameter.isOutput()) {
                if (!isAssignable(argument)) {
                    throw new SqlException(ErrorCode.SP_NOT_VAR_ARG, slot + 1, name);
                }
                outputs.add(new Output(slot, argument));
            }
            planning.getParameterDerivation()
                    .deriveFromContext(argument, procedure.getVariableTypes().get(slot), DerivedType.Usage.ASSIGNED);
            inputs.add(parameter.role() == ProgramVariable.Role.OUT ? ExpressionNode.Literal.NULL : argument);
        }
        ValueList arguments = ValueList.planExpressions(inputs, planning);
        ProgramEffects functions = planning.getProgramUses().collectEffects(planning.getCatalog());
        FunctionAccess access = functions.writesData() || functions.hasLockingRead()
                ? FunctionAccess.LOCK
                : functions.usesTables() ? FunctionAccess.READ : FunctionAccess.NONE;
        planning.recordProgramUse(procedure);
        return new CallCommand(Kind.WRITE, procedure, arguments, access, outputs);
    }

    public static CallCommand planCompound(ProgramBody body, PlanningSettings settings, PlanningContext planning) {
        var origin = new ProgramOrigin(
                AccountName.ROOT,
                settings.sqlMode().toString(),
                CharacterSet.UTF8MB4,
                settings.collation(),
                Collation.DEFAULT,
                0);
        return new CallCommand(
                Kind.LOCAL,
                CompiledProgram.ofAnonymous(body, origin),
                ValueList.planExpressions(List.of(), planning),
                FunctionAccess.NONE,
                List.of());
    }

    /** The statements of the rest of the call are not known, so it is planned for the worst case. */
    public static ExecutableStatement planResumption(Statement.ResumeCall resumption) {
        return new ExecutableStatement() {
            @Override
            public Kind getKind() {
                return resumption.usesTransaction() ? Kind.WRITE : Kind.LOCAL;
            }

            @Override
            public boolean needsReadBarrier() {
                return true;
            }

            @Override
            public void execute(StatementContext context, ResultSink sink) {
                ((CommandContext) context).resumeCall(sink);
            }
        };
    }

    /** Returns this call with the {@code variableNames} of EXECUTE, if there are any, in place of its output placeholders. */
    public CallCommand bindOutputs(List<String> variableNames) {
        return variableNames.isEmpty()
                ? this
                : new CallCommand(
                        kind,
                        program,
                        arguments,
                        functionAccess,
                        outputs.stream()
                                .map(output -> output.argument() instanceof ExpressionNode.Parameter parameter
                                        ? new Output(
                                                output.slot(),
                                                new ExpressionNode.UserVariable(variableNames.get(parameter.index())))
                                        : output)
                                .toList());
    }

    @Override
    public Kind getKind() {
        return kind;
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        List<TypedValue> values = new ArrayList<>();
        var _ = context.callStrictly(() -> values.addAll(arguments.evaluate(context)));
        ((CommandContext) context).startCall(this, values, sink);
    }

    private static boolean isAssignable(ExpressionNode argument) {
        return argument instanceof ExpressionNode.UserVariable
                || argument instanceof ExpressionNode.LocalVariable
                || (argument instanceof ExpressionNode.Parameter parameter && parameter.isPlaceholder());
    }
}
