package io.blipdb.sql.session.plan;

import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ViewPrivilege;
import io.blipdb.sql.ddl.online.SchemaChangeListeners;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.VirtualTable;
import io.blipdb.sql.executor.write.table.RowChangeListener;
import io.blipdb.sql.expression.ParameterDerivation;
import io.blipdb.sql.metadata.SystemTables;
import io.blipdb.sql.parser.tree.LockingClause;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.routine.ProgramEffects;
import io.blipdb.sql.routine.ProgramUses;
import io.blipdb.sql.session.lock.TableUse;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the planning of one statement, and records what the plan depends on. */
final class SessionPlanningContext implements PlanningContext {
    private final TransactionManager transactionManager;
    private final PlanningSettings settings;
    private final List<SqlType> parameterTypes;
    private final ParameterDerivation parameterDerivation;
    private final PlanRequest request;
    private final List<Supplier<RequiredPrivilege>> requiredPrivileges = new ArrayList<>();
    private final Set<ViewPrivilege> viewPrivileges = new LinkedHashSet<>();
    private final Set<QualifiedName> namedObjects = new LinkedHashSet<>();
    private final List<byte[]> descriptorKeys = new ArrayList<>();
    private final Set<TableUse> tableUses = new LinkedHashSet<>();
    private final Set<QualifiedName> tableNames = new LinkedHashSet<>();
    private final Map<String, SqlType> assignedTypesByVariable = new HashMap<>();

    private final ProgramUses programUses = new ProgramUses();

    private boolean hasLockingRead;
    private boolean hasImmediateRead;
    private boolean hasSkippingRead;
    private boolean usesOnlyBaseTables = true;
    private boolean dependsOnVariables;
    private @Nullable ProgramEffects programEffects;

    SessionPlanningContext(
            TransactionManager transactionManager,
            PlanningSettings settings,
            List<SqlType> parameterTypes,
            PlanRequest request) {
        this.transactionManager = transactionManager;
        this.settings = settings;
        this.parameterTypes = parameterTypes;
        this.request = request;
        // Parameters without any type are those of a statement that is being prepared.
        parameterDerivation =
                !parameterTypes.isEmpty() && parameterTypes.stream().allMatch(SqlType.NULL::equals)
                        ? new ParameterDerivation(parameterTypes.size(), settings.collation())
                        : ParameterDerivation.DISABLED;
    }

    /** Returns a context for another statement with the same settings and parameters. */
    SessionPlanningContext createEmptyCopy() {
        return new SessionPlanningContext(transactionManager, settings, parameterTypes, request);
    }

    List<RequiredPrivilege> getRequiredPrivileges() {
        return requiredPrivileges.stream().map(Supplier::get).distinct().toList();
    }

    List<ViewPrivilege> getViewPrivileges() {
        return List.copyOf(viewPrivileges);
    }

    /** Returns the tables and views that the statement names, other than system tables and temporary tables. */
    List<QualifiedName> listNamedObjects() {
        return namedObjects.stream()
                .filter(name ->
                        !Database.isSystemName(name.database()) && getCatalog().findTemporaryTable(name) == null)
                .toList();
    }

    boolean hasLockingRead() {
        return hasLockingRead || (programEffects != null && programEffects.hasLockingRead());
    }

    boolean hasImmediateRead() {
        return hasImmediateRead || (programEffects != null && programEffects.hasImmediateRead());
    }

    @Nullable
    ProgramEffects findProgramEffects() {
        return programEffects;
    }

    PlanningSettings getSettings() {
        return settings;
    }

    @Override
    public void recordProgramUse(CompiledProgram program) {
        if (programEffects == null) {
            programEffects = new ProgramEffects(getCatalog());
        }
        programEffects.addProgram(program);
        programUses.recordProgram(program);
        usesOnlyBaseTables = false;
    }

    @Override
    public ProgramUses getProgramUses() {
        return programUses;
    }

    @Override
    public boolean usesPrograms() {
        return programEffects != null;
    }

    /** See {@link Plan#needsLatestCommits}. */
    boolean needsLatestCommits(Statement syntax) {
        return hasSkippingRead
                || syntax instanceof Statement.ResumeCall
                || (programEffects != null && programEffects.needsLatestCommits());
    }

    List<byte[]> getDescriptorKeys() {
        return List.copyOf(descriptorKeys);
    }

    List<TableUse> getTableUses() {
        return List.copyOf(tableUses);
    }

    /** Returns null for a statement on a view or a system table, or with a stored program. */
    @Nullable
    PlanDependencies getDependencies() {
        return usesOnlyBaseTables ? new PlanDependencies(List.copyOf(tableNames), getCatalog()) : null;
    }

    boolean dependsOnVariables() {
        return dependsOnVariables;
    }

    @Override
    public Catalog getCatalog() {
        return request.catalog().withTemporarySchema(settings.temporarySchema());
    }

    @Override
    public @Nullable String getDefaultDatabase() {
        return settings.database();
    }

    @Override
    public boolean hasOffsetTransitions() {
        return settings.hasOffsetTransitions();
    }

    @Override
    public CharacterSet getDatabaseCharacterSet() {
        dependsOnVariables = true;
        return request.state().getVariables().getCharacterSet(SystemVariable.CHARACTER_SET_DATABASE);
    }

    @Override
    public @Nullable RowChangeListener createRowChangeListener(Table table) {
        return SchemaChangeListeners.create(table, getCatalog());
    }

    @Override
    public TransactionManager getTransactionManager() {
        if (!request.canBlock()) {
            throw new WouldBlockException();
        }
        return transactionManager;
    }

    @Override
    public boolean hasSqlMode(String name) {
        return settings.sqlMode().contains(name);
    }

    @Override
    public void requirePrivilege(RequiredPrivilege privilege) {
        requiredPrivileges.add(() -> privilege);
    }

    @Override
    public void requireColumnPrivileges(QualifiedName table, Supplier<List<String>> readColumns) {
        requiredPrivileges.add(() -> RequiredPrivilege.ofColumnRead(table.database(), table.name(), readColumns.get()));
    }

    @Override
    public void requireViewPrivilege(ViewPrivilege privilege) {
        privilege.check(getCatalog().getAccounts(), request.account());
        viewPrivileges.add(privilege);
    }

    @Override
    public void recordTableName(TableName name, QualifiedName resolvedName) {
        namedObjects.add(resolvedName);
    }

    @Override
    public void recordLockingRead(LockingClause.WaitOption waitOption) {
        hasLockingRead = true;
        hasSkippingRead |= waitOption == LockingClause.WaitOption.SKIP_LOCKED;
        hasImmediateRead |= waitOption != LockingClause.WaitOption.WAIT;
    }

    @Override
    public void recordDescriptorRead(byte[] descriptorKey) {
        descriptorKeys.add(descriptorKey);
        usesOnlyBaseTables &= CatalogKeys.isTableKey(descriptorKey);
    }

    @Override
    public SqlType getParameterType(int index) {
        return parameterDerivation.isEnabled() ? parameterDerivation.getType(index) : parameterTypes.get(index);
    }

    @Override
    public ParameterDerivation getParameterDerivation() {
        return parameterDerivation;
    }

    @Override
    public Collation getConnectionCollation() {
        return settings.collation();
    }

    @Override
    public SqlType getUserVariableType(String name) {
        programUses.recordVariable(name, false);
        dependsOnVariables = true;
        SqlType type = request.state().getUserVariables().getValue(name).type();
        return type.kind() == TypeKind.NULL
                ? assignedTypesByVariable.getOrDefault(name.toLowerCase(Locale.ROOT), type)
                : type;
    }

    /** As in MySQL, a new variable is a string in the collation of the first value that the statement assigns. */
    @Override
    public void recordAssignment(String name, SqlType type) {
        programUses.recordVariable(name, true);
        assignedTypesByVariable.putIfAbsent(
                name.toLowerCase(Locale.ROOT), type.family() == TypeFamily.STRING ? type : SqlType.LONGBLOB);
    }

    @Override
    public SqlType getSystemVariableType(VariableScope scope, String name) {
        SystemVariable variable = SystemVariable.forName(name);
        if (scope == VariableScope.GLOBAL && !variable.hasGlobalValue()) {
            throw new SqlException(ErrorCode.INCORRECT_GLOBAL_LOCAL_VAR, variable.getName(), VariableScope.SESSION);
        }
        return request.state().getVariables().getTypedValue(variable).type();
    }

    @Override
    public @Nullable VirtualTable findVirtualTable(String databaseName, String tableName) {
        VirtualTable table = SystemTables.findTable(new QualifiedName(databaseName, tableName), this);
        usesOnlyBaseTables &= table == null;
        return table;
    }

    @Override
    public void recordCascade(QualifiedName table) {
        tableNames.add(table);
        tableUses.add(new TableUse(table, true, true));
    }

    @Override
    public void recordTableUse(QualifiedName table, boolean exclusive) {
        tableNames.add(table);
        tableUses.add(new TableUse(table, exclusive));
    }
}
