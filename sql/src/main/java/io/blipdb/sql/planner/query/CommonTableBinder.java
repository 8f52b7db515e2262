package io.blipdb.sql.planner.query;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.Concatenation;
import io.blipdb.sql.executor.operator.HashKey;
import io.blipdb.sql.executor.operator.Projection;
import io.blipdb.sql.executor.operator.RecursiveUnion;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.parser.tree.With;
import io.blipdb.sql.planner.optimizer.ComputedRelation;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.Explanation;
import io.blipdb.sql.planner.optimizer.OutputColumn;
import io.blipdb.sql.planner.optimizer.PlanningState;
import io.blipdb.sql.planner.optimizer.QueryBlock;
import io.blipdb.sql.planner.optimizer.Relation;
import io.blipdb.sql.planner.optimizer.RelationColumn;
import io.blipdb.sql.planner.optimizer.SetRelation;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.ColumnAssigner;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds a common table expression anew at each use, so that each use has its own columns and conditions. */
final class CommonTableBinder {
    private static final Expression MAXIMUM_DEPTH = Derivation.of(SqlType.BIGINT_UNSIGNED)
            .withVariability(Variability.STATEMENT)
            .build(
                    List.of(),
                    (_, context) -> context.getSession()
                            .getSystemVariable(VariableScope.SESSION, "cte_max_recursion_depth")
                            .value());
    private static final double ROWS_PER_ITERATION = 2;
    private static final int PLACEHOLDER_LENGTH = 16_383;

    private final QueryBinder queries;
    private final With.CommonTable definition;
    private final boolean mayRecurse;
    private final Environment environment;
    private final int resultSlot;
    private @Nullable Recursion activeRecursion;

    CommonTableBinder(QueryBinder queries, With.CommonTable definition, boolean mayRecurse, Environment environment) {
        this.queries = queries;
        this.definition = definition;
        this.mayRecurse = mayRecurse;
        this.environment = environment;
        this.resultSlot = queries.getState().allocateSlot();
    }

    /** Returns the frame slot through which all uses share the rows of a volatile query. */
    int getResultSlot() {
        return resultSlot;
    }

    String getName() {
        return definition.name();
    }

    Environment getEnvironment() {
        return environment;
    }

    List<String> getColumnNames() {
        return definition.columnNames();
    }

    Relation bindUse() {
        if (!mayRecurse) {
            queries.getState().addDerivedTable(definition.query());
            return queries.bindBody(definition.query(), environment, Explanation.SelectType.DERIVED);
        }
        if (activeRecursion != null) {
            return activeRecursion.bindSelfReference();
        }
        Recursion recursion = new Recursion();
        activeRecursion = recursion;
        Environment inner = queries.addCommonTables(definition.query().with(), environment.withCommonTable(this));
        Relation body = recursion.bindOperands(inner);
        activeRecursion = null;
        return queries.applyOrderAndLimit(body, definition.query(), environment);
    }

    private SqlException createError(ErrorCode code) {
        return new SqlException(code, definition.name());
    }

    /** One use, while its operands are bound. An operand is a step if it refers to the table, and else an anchor. */
    private final class Recursion {
        private final PlanningState state = queries.getState();
        private final BlockScope enclosingScope = queries.getInnermostScope();
        private final QueryBinder.UnionChain chain =
                QueryBinder.UnionChain.of(definition.query().body());
        private final List<Relation> anchors = new ArrayList<>();
        private final List<Relation> steps = new ArrayList<>();
        private final int stateSlot = state.allocateSlot();
        private boolean operandRecurses;

        Relation bindOperands(Environment inner) {
            for (QueryBody operand : chain.operands()) {
                operandRecurses = false;
                Relation relation = queries.bindBody(operand, inner, Explanation.SelectType.DERIVED);
                if (!operandRecurses && !steps.isEmpty()) {
                    throw createError(ErrorCode.CTE_RECURSIVE_REQUIRES_NONRECURSIVE_FIRST);
                }
                if (operandRecurses
                        && relation instanceof QueryBlock block
                        && (block.grouping() != null || !block.windows().isEmpty())) {
                    throw createError(ErrorCode.CTE_RECURSIVE_FORBIDS_AGGREGATION);
                }
                (operandRecurses ? steps : anchors).add(relation);
            }
            if (steps.isEmpty()) {
                return anchors.size() == 1 ? anchors.getFirst() : uniteAnchors(chain.distinctCount());
            }
            SetRelation result = uniteAnchors(hasDistinctSteps() ? 0 : chain.distinctCount());
            Iterables.filter(Iterables.concat(anchors, steps), QueryBlock.class)
                    .forEach(block -> block.outputs().forEach(OutputColumn::requireValidData));
            List<RelationColumn> columns = resolveColumns(result);
            return new ComputedRelation(columns, ComputedRelation.UNKNOWN_ROW_COUNT, () -> buildUnion(result, columns));
        }

        Relation bindSelfReference() {
            if (anchors.isEmpty()) {
                throw createError(
                        chain.operands().size() == 1
                                ? ErrorCode.CTE_RECURSIVE_REQUIRES_UNION
                                : ErrorCode.CTE_RECURSIVE_REQUIRES_NONRECURSIVE_FIRST);
            }
            if (operandRecurses
                    || !Objects.equals(
                            queries.getInnermostScope().getEnvironment().outerScope(), environment.outerScope())) {
                throw createError(ErrorCode.CTE_RECURSIVE_REQUIRES_SINGLE_REFERENCE);
            }
            operandRecurses = true;
            // The assignment to a column rounds the values of a step.
            QueryBody step = chain.operands().get(anchors.size() + steps.size());
            state.disableRounding(step instanceof Query query ? query : new Query(null, step, List.of(), null));
            queries.markDependencies(enclosingScope, Dependencies.NONE);
            List<RelationColumn> columns = resolveColumns(uniteAnchors(0)).stream()
                    .map(column -> {
                        int slot = state.allocateSlot();
                        state.setJsonText(slot, state.getJsonText(column.toValue()));
                        return column.copyAsNullable(slot);
                    })
                    .toList();
            FrameSlots slots = FrameSlots.ofColumns(Lists.transform(columns, RelationColumn::toValue));
            return new ComputedRelation(
                    columns, ROWS_PER_ITERATION, () -> new RecursiveUnion.WorkingTable(slots, stateSlot));
        }

        /** A UNION between two anchors does not apply to the rows of the steps. */
        private boolean hasDistinctSteps() {
            return chain.distinctCount() > anchors.size();
        }

        private SetRelation uniteAnchors(int distinctCount) {
            return new SetRelation(state, QueryBody.SetOperator.UNION, anchors, distinctCount);
        }

        /** Returns the nullable columns of the table, in the slots of {@code anchorUnion}. An ENUM, a SET and any NULL but a literal are text. */
        private List<RelationColumn> resolveColumns(SetRelation anchorUnion) {
            SqlType textType =
                    SqlType.ofVarchar(PLACEHOLDER_LENGTH, state.getContext().getConnectionCollation());
            List<RelationColumn> columns = new ArrayList<>();
            for (RelationColumn column : anchorUnion.getColumns()) {
                SqlType type = column.description().type();
                if (type.hasMembers()) {
                    type = CommonTypes.unify(SqlType.NULL, type);
                }
                String name = column.description().name();
                columns.add(
                        type.kind() == TypeKind.NULL && !isBareNull(columns.size())
                                ? new RelationColumn(
                                        new ResultColumn(name, textType), column.slot(), Coercibility.LITERAL)
                                : new RelationColumn(
                                        new ResultColumn(name, type), column.slot(), column.coercibility()));
            }
            return columns;
        }

        private boolean isBareNull(int position) {
            return anchors.stream()
                    .allMatch(anchor -> anchor instanceof QueryBlock block
                            && block.outputs().get(position).isConstant());
        }

        private RowSource buildUnion(SetRelation result, List<RelationColumn> columns) {
            List<RowValue> values =
                    columns.stream().map(RelationColumn::toValue).toList();
            return new RecursiveUnion(
                    result.planAccess(List.of()).buildSource(),
                    new Concatenation(
                            steps.stream().map(step -> buildStep(step, columns)).toList()),
                    FrameSlots.ofColumns(values),
                    hasDistinctSteps() ? new HashKey(values) : null,
                    MAXIMUM_DEPTH,
                    stateSlot);
        }

        /** The anchors alone fix the column types, so a step's values are assigned as to the columns of a table. */
        private RowSource buildStep(Relation step, List<RelationColumn> columns) {
            SetRelation.requireColumnCount(step, columns.size());
            List<Projection.Computation> computations = new ArrayList<>();
            for (RowValue value : step.getValues()) {
                RelationColumn target = columns.get(computations.size());
                ColumnAssigner assigner = new ColumnAssigner(
                        target.description().name(), target.description().type());
                computations.add(
                        new Projection.Computation(target.slot(), new RecursiveUnion.AssignedValue(value, assigner)));
            }
            return Projection.of(step.planAccess(List.of()).buildSource(), computations);
        }
    }
}
