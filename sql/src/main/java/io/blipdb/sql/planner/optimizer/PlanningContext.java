package io.blipdb.sql.planner.optimizer;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.catalog.ViewPrivilege;
import io.blipdb.sql.executor.VirtualTable;
import io.blipdb.sql.executor.write.table.WriterPlanningContext;
import io.blipdb.sql.expression.BindingContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.parser.tree.LockingClause;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.routine.ProgramUses;
import io.blipdb.sql.routine.StoredFunctionCall;
import io.blipdb.sql.type.CharacterSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the planning of one statement depends on. The session provides one per planned statement. */
public interface PlanningContext extends BindingContext, WriterPlanningContext {

    @Override
    @Nullable
    String getDefaultDatabase();

    @Override
    default @Nullable Expression bindStoredFunction(
            TableName name, List<Expression> arguments, @Nullable AccountName definer) {
        QualifiedName resolved = new NameResolver(getDefaultDatabase()).resolveTable(name);
        if (definer == null && !FunctionRegistry.isUnimplemented(name.name())) {
            // An account without the privilege must not learn whether the function exists.
            requirePrivilege(new RequiredPrivilege(
                    Privilege.EXECUTE, Routine.getPrivilegeScope(ProgramKind.FUNCTION, resolved)));
        }
        Routine routine = getCatalog().findRoutine(ProgramKind.FUNCTION, resolved);
        if (routine == null) {
            return null;
        }
        StoredFunctionCall call = StoredFunctionCall.bindCall(routine, arguments, definer, getCatalog());
        recordDescriptorRead(CatalogKeys.encodeRoutineKey(ProgramKind.FUNCTION, resolved));
        recordProgramUse(call.function());
        return call;
    }

    /** Only the context of a session keeps what is recorded in the result. */
    default ProgramUses getProgramUses() {
        return new ProgramUses();
    }

    /** Returns {@code character_set_database}. A plan that asks for it must not be cached. */
    default CharacterSet getDatabaseCharacterSet() {
        return CharacterSet.UTF8MB4;
    }

    /** Returns whether the session's time zone has several offsets, so that a local time can occur twice. */
    default boolean hasOffsetTransitions() {
        return false;
    }

    /** Returns the source of size estimates. */
    @Override
    TransactionManager getTransactionManager();

    /** Returns the system table with this name, or null if there is none. */
    @Nullable
    VirtualTable findVirtualTable(String databaseName, String tableName);

    /** Requires {@code privilege} from the definer of the last definer view of {@code views}, or else from the user. */
    default void requireTablePrivilege(RequiredPrivilege required, QualifiedName object, List<View> views) {
        if (views.isEmpty() && getCatalog().findTemporaryTable(object) != null) {
            return;
        }

        if (views.stream().allMatch(View::invokerSecurity)) {
            requirePrivilege(required);
        } else {
            requireViewPrivilege(ViewPrivilege.of(views, required));
        }
    }

    /** Checks a definer's {@code privilege} in the catalog of the plan. A session checks it again on each execution. */
    default void requireViewPrivilege(ViewPrivilege privilege) {
        privilege.check(getCatalog().getAccounts(), null);
    }

    default void requireTablePrivilege(Privilege privilege, QualifiedName object, List<View> views) {
        requireTablePrivilege(RequiredPrivilege.ofTable(privilege, object.database(), object.name()), object, views);
    }

    /** Requires SELECT on {@code table} or on its {@code readColumns}, which are known once planning has ended. */
    default void requireColumnPrivileges(QualifiedName table, Supplier<List<String>> readColumns) {
        requireTablePrivilege(Privilege.SELECT, table, List.of());
    }

    /** Records that the statement reads the table or view whose definition is stored under {@code descriptorKey}. */
    default void recordDescriptorRead(byte[] descriptorKey) {}

    /** Reports that the statement has a locking clause. */
    default void recordLockingRead(LockingClause.WaitOption waitOption) {}

    /** Reports the {@code columns} to which {@code wildcard} expands. */
    default void recordWildcard(SelectItem.AllColumns wildcard, List<TableColumn> columns, List<SourceTable> tables) {}

    /** Reports the table or view to which {@code name}, outside any view, refers. */
    default void recordTableName(TableName name, QualifiedName resolvedName) {}
}
