package io.blipdb.sql.planner.query;

import com.google.common.collect.Lists;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.VirtualTable;
import io.blipdb.sql.executor.operator.CorrelatedRows;
import io.blipdb.sql.executor.operator.HashLookup;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.PlanningMemory;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.StoredDefinitions;
import io.blipdb.sql.parser.tree.LockingClause;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.planner.optimizer.ComputedRelation;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.DerivedRelation;
import io.blipdb.sql.planner.optimizer.Explanation;
import io.blipdb.sql.planner.optimizer.MaterializedRelation;
import io.blipdb.sql.planner.optimizer.Plan;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.PlanningState;
import io.blipdb.sql.planner.optimizer.Relation;
import io.blipdb.sql.planner.optimizer.RelationColumn;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.StoredRelation;
import io.blipdb.sql.routine.ProgramUses;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds one table of a FROM clause: a base table, system table, view, common table expression or derived table. */
final class TableBinder {

    private static final Set<ErrorCode> INVALID_VIEW_CAUSES = Set.of(
            ErrorCode.NO_SUCH_TABLE, ErrorCode.BAD_DB_ERROR, ErrorCode.BAD_FIELD_ERROR, ErrorCode.SP_DOES_NOT_EXIST);

    private final BlockScope scope;
    private final PlanningState state;
    private final PlanningContext context;
    private final Environment environment;
    private final List<LockingClause> lockingClauses;

    /** A relation and the name by which the query block refers to it. */
    record NamedRelation(TableName name, Relation relation) {}

    TableBinder(BlockScope scope, List<LockingClause> lockingClauses) {
        this.scope = scope;
        this.state = scope.getState();
        this.context = state.getContext();
        this.environment = scope.getEnvironment();
        this.lockingClauses = lockingClauses;
    }

    NamedRelation bindDerivedTable(TableReference.DerivedTable table) {
        Environment inner = environment.enterSubquery(table.lateral() ? scope : environment.outerScope());
        return new NamedRelation(
                new TableName(null, table.alias()),
                renameColumns(bindQuery(table.query(), inner), table.columnNames()));
    }

    NamedRelation bindJsonTable(TableReference.JsonTable table) {
        return new NamedRelation(
                new TableName(null, table.alias()),
                renameColumns(new JsonTableBinder(scope).bindTable(table), List.of()));
    }

    NamedRelation bindNamedTable(TableReference.NamedTable table) {
        String alias = Objects.requireNonNullElse(table.alias(), table.name().name());
        CommonTableBinder commonTable = environment.findCommonTable(table.name());
        if (commonTable != null) {
            return new NamedRelation(
                    new TableName(null, alias),
                    renameColumns(
                            materializeIfUnrepeatable(commonTable::bindUse, commonTable.getResultSlot(), true),
                            commonTable.getColumnNames()));
        }
        QualifiedName name = environment.qualifyName(table.name(), context);
        if (!scope.isInView()) {
            context.recordTableName(table.name(), name);
        }
        return new NamedRelation(
                new TableName(name.database(), alias),
                bindSchemaObject(name, table.indexHints(), findLockingClause(new TableName(name.database(), alias))));
    }

    /** Checks that each table that a locking clause names is one of {@code tables}, and is named once. */
    void checkLockedTables(List<SourceTable> tables) {
        Set<SourceTable> lockedTables = new HashSet<>();
        for (LockingClause clause : lockingClauses) {
            for (TableName name : clause.tables()) {
                SourceTable locked = tables.stream()
                        .filter(table -> table.matchesName(name))
                        .findFirst()
                        .orElseThrow(() -> new SqlException(ErrorCode.UNRESOLVED_TABLE_LOCK, "`" + name.name() + "`"));
                if (!lockedTables.add(locked)) {
                    throw new SqlException(ErrorCode.DUPLICATE_TABLE_LOCK, "`" + name.name() + "`");
                }
            }
        }
    }

    private @Nullable LockingClause findLockingClause(TableName table) {
        List<LockingClause> matches = lockingClauses.stream()
                .filter(clause -> clause.tables().isEmpty()
                        || clause.tables().stream()
                                .anyMatch(name -> name.name().equals(table.name())
                                        && (name.database() == null
                                                || name.database().equals(table.database()))))
                .toList();
        if (matches.size() > 1) {
            throw new SqlException(ErrorCode.DUPLICATE_TABLE_LOCK, "`" + table.name() + "`");
        }
        return matches.isEmpty() ? environment.inheritedLocking() : matches.getFirst();
    }

    private Relation bindSchemaObject(
            QualifiedName name, List<TableReference.IndexHint> hints, @Nullable LockingClause locking) {
        VirtualTable virtualTable = context.findVirtualTable(name.database(), name.name());
        if (virtualTable != null) {
            RequiredPrivilege required = virtualTable.findRequiredPrivilege();
            if (required != null) {
                context.requireTablePrivilege(required, name, environment.views());
            }
            return bindVirtualTable(virtualTable);
        }
        state.markDataRead();
        if (!environment.views().isEmpty()) {
            state.getExplanation().requireViewPrivilege(Privilege.SELECT, name);
        }
        Catalog catalog = environment.views().isEmpty()
                ? context.getCatalog()
                : context.getCatalog().withTemporarySchema(TemporarySchema.EMPTY);
        if (locking != null && locking.exclusive() && !locking.equals(environment.inheritedLocking())) {
            context.requireTablePrivilege(
                    RequiredPrivilege.ofExclusiveRead(name.database(), name.name()), name, environment.views());
        }
        View view = catalog.findView(name);
        if (view != null) {
            state.getExplanation().requireViewPrivilege(Privilege.SHOW_VIEW, name);
            environment.requireSelectPrivilege(name, context);
            context.recordDescriptorRead(CatalogKeys.encodeViewKey(name));
            return bindView(view, locking);
        }
        if (catalog.findTable(name) == null) {
            environment.requireSelectPrivilege(name, context);
        }
        Table table = catalog.getTable(name);
        if (!table.isTemporary()) {
            context.recordTableUse(name, locking != null && locking.exclusive());
        }
        context.getProgramUses().recordTableRead(name);
        context.recordDescriptorRead(table.getDescriptorKey());
        StoredRelation relation = new StoredRelation(state, table, IndexHints.findUsableIndexes(table, hints));
        if (locking != null && !table.isTemporary()) {
            context.recordLockingRead(locking.waitOption());
            relation.setLocking(
                    locking.exclusive() ? LockMode.EXCLUSIVE : LockMode.SHARED,
                    LockWaitPolicy.valueOf(locking.waitOption().name()),
                    false);
        }
        return relation;
    }

    private Relation bindVirtualTable(VirtualTable table) {
        if (!table.isLocal()) {
            state.markDataRead();
        }
        List<RelationColumn> columns = table.getColumns().stream()
                .map(column -> new RelationColumn(column, state.allocateSlot()))
                .toList();
        FrameSlots slots = FrameSlots.ofColumns(Lists.transform(columns, RelationColumn::toValue));
        RowSource source =
                (frame, execution, consumer) -> slots.replayRows(table.getRows(execution), frame, execution, consumer);
        return new ComputedRelation(columns, ComputedRelation.UNKNOWN_ROW_COUNT, () -> source);
    }

    private Relation bindView(View view, @Nullable LockingClause locking) {
        if (environment.views().contains(view)) {
            throw createViewError(ErrorCode.VIEW_RECURSIVE, view);
        }
        Relation query;
        try {
            query = StoredDefinitions.readDefinition(() -> {
                PlanningMemory.countCopy(view.queryText().length());
                return bindQuery(SqlParser.parseQuery(view.queryText()), environment.enterView(view, locking));
            });
        } catch (SqlException error) {
            throw INVALID_VIEW_CAUSES.contains(error.getCode())
                    ? createViewError(ErrorCode.VIEW_INVALID, view).withCause(error)
                    : error;
        }
        return new DerivedRelation(
                query,
                renameColumns(query, view.columnNames()).getColumns().stream()
                        .map(column -> new RelationColumn(
                                column.description().asColumnOf(view.name()), column.slot(), column.coercibility()))
                        .toList());
    }

    private static SqlException createViewError(ErrorCode code, View view) {
        return new SqlException(code, view.name().database(), view.name().name());
    }

    private Relation bindQuery(Query query, Environment inner) {
        state.addDerivedTable(query);
        return materializeIfUnrepeatable(
                () -> scope.getQueryBinder().bindBody(query, inner, Explanation.SelectType.DERIVED),
                state.allocateSlot(),
                false);
    }

    /**
     * Binds a query. One with RAND() or a side effect is evaluated as written, once, or once for each outer row if it is correlated.
     * So is one that breaks ties, except that conditions on constants reach into it unless it {@code isShared}.
     */
    private Relation materializeIfUnrepeatable(Supplier<Relation> binding, int resultSlot, boolean isShared) {
        int precedingBlockCount = state.getBlockCount();
        QueryBinder.Correlated<BlockScope.Tracked<Relation>> correlated = context.getProgramUses()
                .bindPart(
                        ProgramUses.Part.DERIVED_TABLE,
                        () -> scope.getQueryBinder().trackCorrelation(() -> scope.trackDependencies(binding)));
        BlockScope.Tracked<Relation> bound = correlated.value();
        Relation query = bound.value();
        boolean breaksTies = bound.dependencies() == Dependencies.NONE && query.dependsOnRowOrder();
        if (!breaksTies && query.dependsOnRowOrder()) {
            state.requireFixedOrder(precedingBlockCount);
        }
        if (breaksTies && !isShared) {
            return new MaterializedRelation(state, query);
        }
        if (!breaksTies && (bound.dependencies() & Dependencies.VOLATILE) == 0) {
            query.deferComputations();
            return query;
        }
        IntStream.range(0, query.getColumns().size()).forEach(query::markColumnRead);
        Plan plan = query.planAccess(List.of());
        Supplier<RowSource> builder = plan::buildSource;
        if (Dependencies.isSubset(bound.dependencies(), Dependencies.VOLATILE)) {
            builder = () -> HashLookup.ofAllRows(plan.buildSource(), query.getValues(), resultSlot);
        } else if (correlated.rowScope() != null) {
            correlated.rowScope().addCorrelatedResultSlot(resultSlot);
            builder = () -> new CorrelatedRows(plan.buildSource(), FrameSlots.ofColumns(query.getValues()), resultSlot);
        }
        return new ComputedRelation(query.getColumns(), plan.rowCount(), builder, query::addDeterminedColumns);
    }

    private static List<String> getColumnNames(Relation relation) {
        return relation.getColumns().stream()
                .map(column -> column.description().name())
                .toList();
    }

    private Relation renameColumns(Relation query, List<String> declaredNames) {
        List<String> names = declaredNames.isEmpty() ? getColumnNames(query) : declaredNames;
        if (names.size() != query.getColumns().size()) {
            throw new SqlException(ErrorCode.VIEW_WRONG_LIST);
        }

        Set<String> distinctNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        List<RelationColumn> columns = new ArrayList<>();
        for (String name : names) {
            if (!distinctNames.add(name)) {
                throw new SqlException(ErrorCode.DUP_FIELDNAME, name);
            }
            RelationColumn source = query.getColumns().get(columns.size());
            ResultColumn description = source.description();
            columns.add(new RelationColumn(
                    new ResultColumn(name, description.type(), description.nullable(), description.origin()),
                    source.slot(),
                    // MySQL stores the result of an aggregate in an ordinary column.
                    state.getGroupFunctionOutputSlots().get(source.slot())
                            ? Coercibility.IMPLICIT
                            : source.coercibility()));
        }
        return new DerivedRelation(query, columns);
    }
}
