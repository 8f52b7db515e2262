package io.blipdb.sql.planner.write;

import com.google.common.collect.Lists;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.binder.Scope;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.Assignments;
import io.blipdb.sql.executor.write.AutoIncrementColumn;
import io.blipdb.sql.executor.write.EvaluationOrder;
import io.blipdb.sql.executor.write.InsertSource;
import io.blipdb.sql.executor.write.InsertStatement;
import io.blipdb.sql.executor.write.ReturningClause;
import io.blipdb.sql.executor.write.RowDefaults;
import io.blipdb.sql.executor.write.RowTriggers;
import io.blipdb.sql.executor.write.RowUpdate;
import io.blipdb.sql.executor.write.ValuesSource;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.executor.write.table.TableWriters;
import io.blipdb.sql.expression.DerivedType.Usage;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.parser.tree.WriteStatement.Assignment;
import io.blipdb.sql.parser.tree.WriteStatement.DuplicateHandling;
import io.blipdb.sql.parser.tree.WriteStatement.Insert;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.UpdatableView;
import io.blipdb.sql.planner.query.RowSourcePlanner;
import io.blipdb.sql.routine.ProgramUses;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans the statements that add rows to one table. */
final class InsertPlanner {
    private static final ExpressionNode DEFAULT_KEYWORD = new ExpressionNode.DefaultValue(null);

    private final PlanningContext context;
    private final DuplicateHandling duplicateHandling;
    private final Table table;
    private final TableWriter writer;
    private final RowSourcePlanner planner;
    private final AssignmentBinder binder;
    private final SourceTable target;
    private final int frameOffset;
    private ReturningClause returning = ReturningClause.NONE;

    InsertPlanner(
            WriteStatement statement,
            TableName tableName,
            DuplicateHandling duplicateHandling,
            PlanningContext context) {
        this.context = context;
        this.duplicateHandling = duplicateHandling;
        QualifiedName name = new NameResolver(context.getDefaultDatabase()).resolveTable(tableName);
        context.recordTableName(tableName, name);
        UpdatableView view = UpdatableView.find(name, context.getCatalog());
        this.table = view == null ? resolveTable(name, context) : view.table();
        this.writer = TableWriters.createWriter(table, context);
        this.planner = new RowSourcePlanner(statement, context, null, List.of());
        this.binder = new AssignmentBinder(planner, context.getParameterDerivation());
        this.target = planner.addRowImage(table, table.getName());
        this.frameOffset = target.getOffset();
        if (view != null) {
            if (view.columnPositions().contains(-1)) {
                throw new SqlException(ErrorCode.NON_INSERTABLE_TABLE, name.name());
            }
            planner.presentAsView(view, name.name());
            writer.getRules().addCheckOption(view.view(), view.condition(), table);
            if (duplicateHandling == DuplicateHandling.REPLACE) {
                writer.getRules().restrictReplacement(view.view(), view.condition(), table);
            }
        }
        planner.requirePrivilege(Privilege.INSERT, target);
    }

    InsertStatement planInsert(Insert insert) {
        returning = TargetTables.bindReturning(insert.returning(), target, planner);
        Query query = insert.query();
        boolean onlyDefaults = query == null
                && insert.columns().isEmpty()
                && insert.rows().getFirst().isEmpty();
        List<ColumnWriter> columns = onlyDefaults ? List.of() : resolveColumnList(insert.columns());
        DuplicateUpdateScope scope = new DuplicateUpdateScope(insert, table, columns, planner, context);
        if (query == null) {
            ValuesSource source = planValues(insert.rows(), columns);
            return createStatement(source, columns, planDuplicateUpdate(insert, scope));
        }
        deriveSelectedTypes(query, columns);
        scope.planQuery(query);
        RowUpdate duplicateUpdate = context.getProgramUses()
                .bindPart(ProgramUses.Part.WRITE, () -> Optional.ofNullable(planDuplicateUpdate(insert, scope)))
                .orElse(null);
        RowTriggers triggers = planTriggers();
        EvaluationOrder order = new EvaluationOrders(
                        context,
                        List.of(table),
                        duplicateUpdate != null || duplicateHandling == DuplicateHandling.REPLACE)
                .chooseForInsert(query);
        return createStatement(scope.getSource().withOrder(order), columns, duplicateUpdate, triggers);
    }

    private @Nullable RowUpdate planDuplicateUpdate(Insert insert, DuplicateUpdateScope scope) {
        if (insert.onDuplicateKeyUpdate().isEmpty()) {
            return null;
        }
        if (target.getView() != null) {
            throw SqlException.unsupported("ON DUPLICATE KEY UPDATE on a view");
        }
        planner.requirePrivilege(Privilege.UPDATE, target);
        extendScope(scope);
        return new RowUpdate(writer, bindAssignments(insert.onDuplicateKeyUpdate()), context);
    }

    /** Gives {@code scope} the first chance to bind each node of later assignments. */
    void extendScope(Scope scope) {
        planner.setScopeExtension(scope);
    }

    /** Resolves a column list; an empty one stands for all visible columns. */
    List<ColumnWriter> resolveColumnList(List<ColumnReference> references) {
        UpdatableView view = target.getView();
        if (references.isEmpty() && view != null) {
            return view.columnPositions().stream()
                    .map(writer.getRules().getColumns()::get)
                    .toList();
        }
        if (references.isEmpty()) {
            return writer.getRules().getColumns().stream()
                    .filter(column -> column.getColumn().isVisible())
                    .toList();
        }
        Set<ColumnWriter> columns = new LinkedHashSet<>();
        for (ColumnReference reference : references) {
            if (!columns.add(resolveColumn(reference))) {
                throw new SqlException(ErrorCode.FIELD_SPECIFIED_TWICE, reference.name());
            }
        }
        return List.copyOf(columns);
    }

    ColumnWriter resolveColumn(ColumnReference reference) {
        return writer.getRules()
                .getColumns()
                .get(planner.resolveColumn(reference).position());
    }

    Assignments bindAssignments(List<Assignment> assignments) {
        List<ColumnWriter> columns = assignments.stream()
                .map(assignment -> resolveColumn(assignment.column()))
                .toList();
        return binder.bindAssignments(columns, Lists.transform(assignments, Assignment::value), frameOffset);
    }

    InsertStatement createStatement(
            InsertSource source, List<ColumnWriter> listedColumns, @Nullable RowUpdate duplicateUpdate) {
        return createStatement(source, listedColumns, duplicateUpdate, planTriggers());
    }

    private RowTriggers planTriggers() {
        return RowTriggers.planTriggers(
                table,
                duplicateHandling == DuplicateHandling.REPLACE ? List.of("INSERT", "DELETE") : List.of("INSERT"),
                context);
    }

    private InsertStatement createStatement(
            InsertSource source,
            List<ColumnWriter> listedColumns,
            @Nullable RowUpdate duplicateUpdate,
            RowTriggers triggers) {
        if (duplicateHandling == DuplicateHandling.REPLACE) {
            planner.requirePrivilege(Privilege.DELETE, target);
        }
        UpdatableView view = target.getView();

        return new InsertStatement(
                writer,
                triggers,
                source,
                new RowDefaults(writer.getRules().getColumns(), listedColumns),
                AutoIncrementColumn.find(table),
                view == null || view.columnPositions().contains(table.findAutoIncrementPosition()),
                // A trigger can assign any key, and a stored program can write other rows.
                generatesAllKeys(listedColumns) && !context.usesPrograms(),
                duplicateHandling,
                duplicateUpdate,
                returning,
                planner.hasSubqueries(),
                planner.plan(null, List.of(), null).frameSize());
    }

    /** The items after a wildcard have unknown positions. */
    private void deriveSelectedTypes(Query query, List<ColumnWriter> columns) {
        List<SelectItem> items = query.body() instanceof QueryBody.Select select ? select.items() : List.of();
        for (int i = 0;
                i < Math.min(items.size(), columns.size()) && items.get(i) instanceof SelectItem.SingleColumn item;
                i++) {
            context.getParameterDerivation()
                    .deriveFromContext(
                            item.expression(), columns.get(i).getColumn().type(), Usage.SELECTED);
        }
    }

    private boolean generatesAllKeys(List<ColumnWriter> listedColumns) {
        int position = table.findAutoIncrementPosition();
        return listedColumns.stream().noneMatch(column -> column.getPosition() == position)
                && table.getIndexes().stream()
                        .allMatch(index -> !index.unique()
                                || (index.isPrimary() && table.hasHiddenPrimaryKey())
                                || index.getColumnPositions().contains(position));
    }

    /** Like MariaDB, whose dumps contain them, it discards the values of generated columns outside strict mode. */
    private ValuesSource planValues(List<List<ExpressionNode>> rows, List<ColumnWriter> columns) {
        boolean strict = context.hasSqlMode("STRICT_TRANS_TABLES") || context.hasSqlMode("STRICT_ALL_TABLES");
        Set<ColumnWriter> overriddenColumns = new LinkedHashSet<>();
        List<Assignments> boundRows = new ArrayList<>(rows.size());
        for (List<ExpressionNode> row : rows) {
            if (row.size() != columns.size()) {
                throw new SqlException(ErrorCode.WRONG_VALUE_COUNT_ON_ROW, boundRows.size() + 1);
            }
            List<ExpressionNode> values = new ArrayList<>(row);
            for (int index = 0; !strict && index < values.size(); index++) {
                if (columns.get(index).getColumn().isGenerated()
                        && !values.set(index, DEFAULT_KEYWORD).equals(DEFAULT_KEYWORD)) {
                    overriddenColumns.add(columns.get(index));
                }
            }
            boundRows.add(binder.bindAssignments(columns, values, frameOffset));
        }
        int idPosition = table.findAutoIncrementPosition();
        return new ValuesSource(
                boundRows,
                frameOffset,
                List.copyOf(overriddenColumns),
                idPosition < 0 ? null : writer.getRules().getColumns().get(idPosition));
    }

    private static Table resolveTable(QualifiedName name, PlanningContext context) {
        if (context.getCatalog().findView(name) != null || Database.isSystemName(name.database())) {
            throw TargetTables.createViewError();
        }
        return context.getCatalog().getTable(name);
    }
}
