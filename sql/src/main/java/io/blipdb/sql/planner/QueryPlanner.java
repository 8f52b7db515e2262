package io.blipdb.sql.planner;

import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.MeasuredRows;
import io.blipdb.sql.executor.QueryStatement;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.SelectIntoStatement;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.ChargedRows;
import io.blipdb.sql.executor.operator.ClientRows;
import io.blipdb.sql.executor.operator.CountingSlice;
import io.blipdb.sql.executor.operator.JoinSizeCheck;
import io.blipdb.sql.executor.operator.RowLimit;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.Limit;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.planner.optimizer.Explanation;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.PlanningState;
import io.blipdb.sql.planner.optimizer.Relation;
import io.blipdb.sql.planner.optimizer.RelationColumn;
import io.blipdb.sql.planner.query.QueryBinder;
import io.blipdb.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans the statements that consist of a query. */
public final class QueryPlanner {
    private QueryPlanner() {}

    /** Plans a query whose values another statement assigns to columns or variables. */
    public static ExecutableStatement planQuery(Query query, PlanningContext context) {
        PlanningState state = new PlanningState(context);
        state.disableRounding(query);
        return planWithOperator(query, state, source -> source);
    }

    /** Plans a client's SELECT, which obeys {@code sql_select_limit} and sets FOUND_ROWS(). */
    public static ExecutableStatement planSelect(Query query, PlanningContext context) {
        PlanningState state = new PlanningState(context);
        state.setClientBlock(query.body());
        return planWithFoundRows(query, state, null);
    }

    /** Like {@link #planQuery}, for the query of SELECT ... INTO or INSERT ... SELECT, which sets FOUND_ROWS(). */
    public static ExecutableStatement planCountedQuery(Query query, PlanningContext context) {
        PlanningState state = new PlanningState(context);
        state.disableRounding(query);
        return planWithFoundRows(query, state, RowLimit.UNLIMITED);
    }

    /** {@code defaultLimit} applies if {@code query} has no LIMIT. Null stands for {@code sql_select_limit}. */
    private static ExecutableStatement planWithFoundRows(
            Query query, PlanningState state, @Nullable RowLimit defaultLimit) {
        Limit limit = query.limit();
        RowLimit rowLimit = limit == null ? defaultLimit : QueryBinder.bindLimit(limit, state.getContext());
        if (!(query.getFirstBlock() instanceof QueryBody.Select select && select.calculateFoundRows())) {
            return planWithOperator(query, state, source -> new ClientRows(source, rowLimit));
        }
        Query unlimited = new Query(query.with(), query.body(), query.orderBy(), null);
        return planWithOperator(unlimited, state, source -> new CountingSlice(source, rowLimit));
    }

    public static ExecutableStatement planSelectInto(Statement.SelectInto statement, PlanningContext context) {
        ExecutableStatement query = planCountedQuery(statement.query(), context);
        if (query.getResultColumns().size() != statement.variableNames().size()) {
            throw new SqlException(ErrorCode.WRONG_NUMBER_OF_COLUMNS_IN_SELECT);
        }
        return new SelectIntoStatement(query, statement.variableNames());
    }

    public static ExecutableStatement planExplain(Statement.Explain explain, PlanningContext context) {

        PlanningState state = new PlanningState(context);
        Query query = findReadQuery(explain.statement());
        if (query != null) {
            var _ = new QueryBinder(state)
                    .bindStatement(query)
                    .planAccess(List.of())
                    .buildSource();
        }
        List<@Nullable Object[]> rows = state.getExplanation().createRows();
        if (explain.format() == null || explain.format().equals("TRADITIONAL")) {
            return planExplanation(Explanation.COLUMNS, rows, state);
        }
        @Nullable
        Object[] row = {
            explain.format().equals("TREE")
                    ? ExplanationFormats.formatTree(rows, List.of())
                    : ExplanationFormats.formatJson(rows)
        };
        return planExplanation(
                List.of(new ResultColumn("EXPLAIN", SqlType.LONGTEXT)), Collections.singletonList(row), state);
    }

    /** Plans EXPLAIN ANALYZE, which runs {@code query} and discards its rows. */
    public static ExecutableStatement planAnalysis(Query query, PlanningContext context) {
        PlanningState state = new PlanningState(context);
        state.disableRounding(query);
        state.getExplanation().enableMeasurement();
        Relation relation = new QueryBinder(state).bindStatement(query);
        var measured = new MeasuredRows(buildSource(relation, state, source -> source), state.allocateSlot());
        List<@Nullable Object[]> rows = state.getExplanation().createRows();
        List<Integer> stepSlots = state.getExplanation().listMeasurementSlots();
        List<RequiredPrivilege> viewPrivileges = state.getExplanation().getViewPrivileges();
        int textSlot = state.allocateSlot();
        RowSource source = (frame, execution, consumer) -> {
            checkViewPrivileges(viewPrivileges, execution);
            measured.produceRows(frame, execution, () -> true);
            frame[textSlot] = ExplanationFormats.formatTree(
                            rows,
                            stepSlots.stream()
                                    .map(slot -> MeasuredRows.formatTotals(frame, slot))
                                    .toList())
                    .replaceFirst("\n", " " + MeasuredRows.formatTotals(frame, measured.slot()) + "\n");
            return consumer.acceptRow();
        };
        return new QueryStatement(
                state.getStatementKind(),
                List.of(new ResultColumn("EXPLAIN", SqlType.LONGTEXT)),
                source,
                new FrameSlots(new int[] {textSlot}),
                state.getFrameSize());
    }

    private static void checkViewPrivileges(List<RequiredPrivilege> privileges, StatementContext execution) {
        Account reader = execution.getSessionMetadata().getAccount();
        if (!privileges.stream().allMatch(required -> reader.hasPrivilege(required.privilege(), required.scope()))) {
            throw new SqlException(ErrorCode.VIEW_NO_EXPLAIN);
        }
    }

    private static ExecutableStatement planExplanation(
            List<ResultColumn> columns, List<@Nullable Object[]> rows, PlanningState state) {
        FrameSlots slots = new FrameSlots(IntStream.range(0, columns.size()).toArray());
        List<RequiredPrivilege> viewPrivileges = state.getExplanation().getViewPrivileges();
        RowSource source = (frame, execution, consumer) -> {
            checkViewPrivileges(viewPrivileges, execution);
            return slots.replayRows(rows, frame, execution, consumer);
        };
        return new QueryStatement(state.getStatementKind(), columns, source, slots, slots.size());
    }

    private static ExecutableStatement planWithOperator(
            Query query, PlanningState state, UnaryOperator<RowSource> operator) {
        Relation relation = new QueryBinder(state).bindStatement(query);
        RowSource source = buildSource(relation, state, operator);
        return StoredRowQuery.rewriteQuery(new QueryStatement(
                state.getStatementKind(),
                relation.getColumns().stream().map(RelationColumn::description).toList(),
                source,
                FrameSlots.ofColumns(relation.getValues()),
                state.getFrameSize()));
    }

    private static RowSource buildSource(Relation relation, PlanningState state, UnaryOperator<RowSource> operator) {
        RowSource source =
                ChargedRows.of(operator.apply(relation.planAccess(List.of()).buildSource()), relation.getValues());
        return state.getLargestJoinRowCount() > 1 ? new JoinSizeCheck(source, state.getLargestJoinRowCount()) : source;
    }

    /** Returns a query that reads the same rows as {@code statement}, or null if that reads none. */
    private static @Nullable Query findReadQuery(Statement statement) {
        return switch (statement) {
            case Query query -> query;
            case Statement.SelectInto selectInto -> selectInto.query();
            case WriteStatement.Insert insert -> insert.query();
            case WriteStatement.Update update ->
                new Query(
                        update.with(),
                        selectAllColumns(update.tables(), update.where()),
                        update.orderBy(),
                        update.limit());
            case WriteStatement.Delete delete ->
                new Query(
                        delete.with(),
                        selectAllColumns(delete.tables(), delete.where()),
                        delete.orderBy(),
                        delete.limit());
            default -> throw SqlException.unsupported("EXPLAIN of this statement");
        };
    }

    private static QueryBody selectAllColumns(List<TableReference> tables, @Nullable ExpressionNode where) {
        List<SelectItem> items = List.of(new SelectItem.AllColumns(null));
        return new QueryBody.Select(
                false, false, false, false, 0, items, tables, where, List.of(), false, null, List.of(), List.of());
    }
}
