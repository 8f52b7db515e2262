package io.blipdb.sql.ddl;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.binder.BuiltInFunctions;
import io.blipdb.sql.binder.DataTypes;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.ProgramOrigin;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.table.Identifiers;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.EmbeddedStatement;
import io.blipdb.sql.parser.tree.ProgramBody;
import io.blipdb.sql.parser.tree.ProgramDefinition;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.SetItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.routine.DefinitionText;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER and DROP of procedures and functions. {@link TriggerStatements} has those of triggers. */
final class ProgramStatements {
    private static final Set<Privilege> CREATOR_PRIVILEGES = Set.of(Privilege.EXECUTE, Privilege.ALTER_ROUTINE);

    private ProgramStatements() {}

    static void defineProgram(SchemaStatement.DefineProgram statement, DefinitionContext context) {
        switch (statement.definition()) {
            case ProgramDefinition.CreateRoutine create -> createRoutine(create, context);
            case ProgramDefinition.AlterRoutine alter -> alterRoutine(alter, context);
            case ProgramDefinition.CreateTrigger create -> TriggerStatements.createTrigger(create, context);
            case ProgramDefinition.DropProgram drop
            when drop.kind() == ProgramKind.TRIGGER -> TriggerStatements.dropTrigger(drop, context);
            case ProgramDefinition.DropProgram drop -> dropRoutine(drop, context);
        }
    }

    /** Throws error 1193 if {@code body} assigns a name that is neither declared nor a system variable, which is usually a misspelling. Adds a note for each function that would fail when it is reached. */
    static void checkNames(ProgramBody body, DefinitionContext context) {
        for (TableName function : body.references().getFunctions()) {
            if (function.database() == null
                    && !BuiltInFunctions.containsName(function.name())
                    && FunctionRegistry.isUnimplemented(Ascii.toLowerCase(function.name()))) {
                context.addNote(
                        ErrorCode.NOT_SUPPORTED_YET,
                        "function " + function.name() + ", unless a stored function has that name");
            }
        }
        for (EmbeddedStatement statement : body.statements()) {
            if (statement.syntax() instanceof SessionStatement.SetVariables(List<SetItem> items)
                    && items.getFirst() instanceof SetItem.SetSystemVariable set) {
                var _ = context.getVariableText(set.name());
            }
        }
    }

    /** MySQL creates a view or program whose definer does not exist yet, as a dump needs. */
    static void noteMissingDefiner(AccountName definer, Catalog catalog, DefinitionContext context) {
        if (catalog.getAccounts().findAccount(definer) == null) {
            context.addNote(ErrorCode.NO_SUCH_USER, definer.user(), definer.host());
        }
    }

    /** Returns the name as the statement has it, so that the logged text needs the same default database. */
    static String quoteName(TableName name) {
        return (name.database() == null ? "" : SqlQuoting.quoteIdentifier(name.database()) + ".")
                + SqlQuoting.quoteIdentifier(name.name());
    }

    /** Refuses MariaDB's OR REPLACE of an existing program if the binary log is for MySQL, which lacks it. Returns the text to log. */
    static String formatCreation(String definition, boolean replaces, CatalogEditor editor) {
        if (replaces && !DefinitionContext.logsForMariaDb(editor)) {
            throw SqlException.unsupported(
                    "OR REPLACE of an existing stored program while the binary log has the dialect MYSQL");
        }
        return replaces ? definition.replaceFirst("CREATE", "CREATE OR REPLACE") : definition;
    }

    private static void createRoutine(ProgramDefinition.CreateRoutine statement, DefinitionContext context) {
        Identifiers.checkName(statement.name().name(), ErrorCode.SP_WRONG_NAME);
        checkNames(statement.body(), context);
        var name = new QualifiedName(
                context.authorizeDatabase(statement.name().database(), Privilege.CREATE_ROUTINE),
                statement.name().name());
        if (statement.kind() == ProgramKind.FUNCTION
                && !statement.body().program().hasReturn()) {
            throw new SqlException(ErrorCode.SP_NORETURN, name);
        }
        record Result(@Nullable Routine created, Catalog catalog) {}
        Result result = context.computeEdit(editor -> {
            Catalog catalog = editor.getOriginalCatalog();
            Routine routine = buildRoutine(
                    statement, name, context.createProgramOrigin(statement.definer(), name.database(), editor));
            // Compiling the stored text checks the types of its variables.
            CompiledProgram program = CompiledProgram.ofRoutine(routine);
            boolean exists = catalog.findRoutine(routine.kind(), name) != null;
            if (exists && statement.ifExists() == SchemaStatement.ExistingTableAction.KEEP) {
                return new Result(null, catalog);
            }
            if (exists && statement.ifExists() == SchemaStatement.ExistingTableAction.FAIL) {
                throw new SqlException(ErrorCode.SP_ALREADY_EXISTS, routine.kind(), name.name());
            }
            if (exists) {
                authorizeChange(routine.kind(), statement.name(), context);
                context.checkDefinerManageable(
                        editor,
                        catalog.getRoutine(routine.kind(), name).origin().definer());
            }
            checkReplicable(routine, editor, context);

            editor.putRoutine(routine);
            grantToCreator(routine, editor, context);
            context.logProgram(
                    editor,
                    program,
                    () -> formatCreation(
                            DefinitionText.formatRoutine(
                                    routine,
                                    quoteName(statement.name()),
                                    Dialect.fromVariables(catalog.getGlobalVariables())),
                            exists,
                            editor));
            return new Result(routine, catalog);
        });
        if (result.created() == null) {
            context.addNote(ErrorCode.SP_ALREADY_EXISTS, statement.kind(), name.name());
            return;
        }
        if (statement.kind() == ProgramKind.FUNCTION && BuiltInFunctions.containsName(name.name())) {
            context.addNote(ErrorCode.NATIVE_FCT_NAME_COLLISION, name.name());
        }
        noteMissingDefiner(result.created().origin().definer(), result.catalog(), context);
    }

    private static Routine buildRoutine(
            ProgramDefinition.CreateRoutine statement, QualifiedName name, ProgramOrigin origin) {
        DataType returnType = statement.returnType();
        return new Routine(
                        statement.kind(),
                        name,
                        statement.parameterText(),
                        returnType == null ? null : DataTypes.resolve(returnType, origin.databaseCollation(), ""),
                        statement.body().text(),
                        statement.characteristics().deterministic(),
                        Routine.DEFAULT_DATA_ACCESS,
                        false,
                        "",
                        origin,
                        0)
                .withCharacteristics(statement.characteristics(), origin.creationEpochSecond());
    }

    /** A replica with a binary log of its own would stop at such a function, unless it has the same setting. */
    private static void checkReplicable(Routine routine, CatalogEditor editor, DefinitionContext context) {
        boolean isDeclaredSafe = routine.deterministic()
                || routine.dataAccess().equals("NO SQL")
                || routine.dataAccess().equals("READS SQL DATA");
        if (routine.kind() == ProgramKind.FUNCTION
                && !isDeclaredSafe
                && editor.hasBinaryLog()
                && !context.session().isFromSource()
                && context.getVariableText("log_bin_trust_function_creators").equals("0")) {
            throw new SqlException(ErrorCode.BINLOG_UNSAFE_ROUTINE);
        }
    }

    /** As in MySQL, the creator may execute and alter a routine. A source does not log that grant, which is to the definer. */
    private static void grantToCreator(Routine routine, CatalogEditor editor, DefinitionContext context) {
        Account creator = editor.findAccount(
                context.session().isFromSource()
                        ? routine.origin().definer()
                        : context.getAccount().name());
        PrivilegeScope scope = routine.getPrivilegeScope();
        if (creator != null
                && !CREATOR_PRIVILEGES.stream()
                        .allMatch(privilege -> editor.getAccounts()
                                .activateRoles(creator, RoleGrant::activeByDefault)
                                .hasPrivilege(privilege, scope))) {
            editor.putAccount(
                    creator.withPrivileges(scope, Sets.union(creator.getGrantedPrivileges(scope), CREATOR_PRIVILEGES)));
        }
    }

    private static void alterRoutine(ProgramDefinition.AlterRoutine statement, DefinitionContext context) {
        QualifiedName name = authorizeChange(statement.kind(), statement.name(), context);
        context.executeEdit(editor -> {
            Routine routine = editor.getOriginalCatalog().getRoutine(statement.kind(), name);
            context.checkDefinerManageable(editor, routine.origin().definer());
            Routine altered = routine.withCharacteristics(
                    statement.characteristics(),
                    context.session().getStatementTime().getEpochSecond());
            if (routine.invokerSecurity() && !altered.invokerSecurity()) {
                // Unlike in MySQL: the body would gain the privileges of an account that never lent them.
                var _ = context.authorizeDefiner(routine.origin().definer(), editor);
            }
            if (statement.characteristics().dataAccess() != null) {
                checkReplicable(altered, editor, context);
            }
            editor.putRoutine(altered);
        });
    }

    private static void dropRoutine(ProgramDefinition.DropProgram statement, DefinitionContext context) {
        QualifiedName name = authorizeChange(statement.kind(), statement.name(), context);
        boolean existed = context.computeEdit(editor -> {
            Catalog catalog = editor.getOriginalCatalog();
            Routine routine = statement.ifExists()
                    ? catalog.findRoutine(statement.kind(), name)
                    : catalog.getRoutine(statement.kind(), name);
            if (routine != null) {
                context.checkDefinerManageable(editor, routine.origin().definer());
                editor.removeRoutine(routine);
            }
            return routine != null;
        });
        if (!existed) {
            context.addNote(ErrorCode.SP_DOES_NOT_EXIST, statement.kind(), name);
        }
    }

    @CanIgnoreReturnValue
    private static QualifiedName authorizeChange(ProgramKind kind, TableName name, DefinitionContext context) {
        QualifiedName resolved = context.names().resolveTable(name);
        AccessControl.checkPrivilege(
                context.getAccount(),
                new RequiredPrivilege(Privilege.ALTER_ROUTINE, Routine.getPrivilegeScope(kind, resolved)));
        return resolved;
    }
}
