package io.blipdb.sql.planner.optimizer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.blipdb.sql.binder.JsonText;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.Concatenation;
import io.blipdb.sql.executor.operator.Distinct;
import io.blipdb.sql.executor.operator.HashKey;
import io.blipdb.sql.executor.operator.MultisetFilter;
import io.blipdb.sql.executor.operator.Projection;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Collations;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.parser.StoredDefinitions;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * UNION of any number of operands, or INTERSECT or EXCEPT of two. Each operand's row is converted to common columns.
 */
public final class SetRelation implements Relation {
    private final PlanningState state;
    private final QueryBody.SetOperator operator;
    private final List<Relation> operands;
    private final List<RelationColumn> columns;
    private int distinctOperandCount;

    /** Creates an operation that removes the duplicates among the first {@code distinctOperandCount} operands. */
    public SetRelation(
            PlanningState state, QueryBody.SetOperator operator, List<Relation> operands, int distinctOperandCount) {
        this.state = state;
        this.operator = operator;
        this.operands = operands;
        this.distinctOperandCount = distinctOperandCount;
        this.columns = new ArrayList<>();
        Iterables.filter(operands, QueryBlock.class)
                .forEach(block -> block.outputs().forEach(OutputColumn::restoreMemberType));
        List<RelationColumn> firstColumns = operands.getFirst().getColumns();
        operands.forEach(operand -> requireColumnCount(operand, firstColumns.size()));
        for (RelationColumn first : firstColumns) {

            SqlType type = first.description().type();
            boolean nullable = first.description().nullable();
            for (Relation operand : operands.subList(1, operands.size())) {
                ResultColumn column = operand.getColumns().get(columns.size()).description();
                type = CommonTypes.unify(type, column.type());
                nullable |= column.nullable();
            }
            int position = columns.size();
            if (type.isString()) {
                operands.forEach(operand -> UnionConversions.keepDigits(operand, position));
            }
            List<RowValue> values = operands.stream()
                    .map(operand -> operand.getColumns().get(position).toValue())
                    .toList();
            requireCompatibleCollations(values);
            Coercibility strongest = Collections.min(Lists.transform(values, RowValue::coercibility));
            columns.add(new RelationColumn(
                    new ResultColumn(
                            first.description().name(),
                            findMemberType(values).orElse(applyStrongestCollation(type, values, strongest)),
                            nullable,
                            null),
                    state.allocateSlot(),
                    strongest == Coercibility.NUMERIC ? Coercibility.LITERAL : strongest));
            state.setJsonText(
                    columns.getLast().slot(),
                    values.stream().map(state::getJsonText).reduce(JsonText.NEUTRAL, JsonText::combineWith));
        }
    }

    /** Returns the type of the only one of {@code values} that is not NULL, if that is an ENUM or SET. */
    private static Optional<SqlType> findMemberType(List<RowValue> values) {
        List<SqlType> types = values.stream()
                .map(RowValue::type)
                .filter(type -> type.kind() != TypeKind.NULL)
                .toList();
        return types.size() == 1 ? Optional.of(types.getFirst()).filter(SqlType::hasMembers) : Optional.empty();
    }

    /** A literal yields to the collation of a column, unless the column's character set could lack its characters. */
    private static SqlType applyStrongestCollation(SqlType type, List<RowValue> values, Coercibility strongest) {
        SqlType decisive = values.stream()
                .filter(value -> value.coercibility() == strongest)
                .map(RowValue::type)
                .reduce(SqlType.NULL, CommonTypes::unify);
        return type.isString()
                        && decisive.isString()
                        && decisive.collation().getCharacterSet()
                                == type.collation().getCharacterSet()
                ? type.withCollation(decisive.collation())
                : type;
    }

    /** A COLLATE clause in any operand decides the collation. */
    private void requireCompatibleCollations(List<RowValue> values) {
        boolean hasConflict = Collations.hasConflict(values)
                || values.stream()
                        .anyMatch(value -> value.coercibility() == Coercibility.NONE
                                && value.type().family() == TypeFamily.STRING);
        if (hasConflict
                && !StoredDefinitions.isReading()
                && values.stream()
                        .noneMatch(value -> state.getExplicitCollationSlots().get(value.index()))) {
            throw new SqlException(ErrorCode.CANT_AGGREGATE_NCOLLATIONS, "UNION");
        }
    }

    public static void requireColumnCount(Relation operand, int expectedCount) {
        if (operand.getColumns().size() != expectedCount) {
            throw new SqlException(ErrorCode.WRONG_NUMBER_OF_COLUMNS_IN_SELECT);
        }
    }

    public boolean isUnion() {
        return operator == QueryBody.SetOperator.UNION;
    }

    /** Turns a UNION, and those nested in it, into UNION ALL. Call it before the row source is built. */
    public void retainDuplicates() {
        if (isUnion()) {
            distinctOperandCount = 0;
            Iterables.filter(operands, SetRelation.class).forEach(SetRelation::retainDuplicates);
        }
    }

    /** Returns the operands of this UNION, with each nested UNION replaced by its operands. */
    public List<Relation> listUnionOperands() {
        return operands.stream()
                .flatMap(operand -> operand instanceof SetRelation nested && nested.isUnion()
                        ? nested.listUnionOperands().stream()
                        : Stream.of(operand))
                .toList();
    }

    /** Returns whether a string of {@code row} is compared with this UNION in another collation than with one of its operands. */
    public boolean changesComparisonCollation(List<Expression> row) {
        return changesComparison(
                row,
                (value, own, common) -> value.type().isString()
                        && own.type().isString()
                        && Coercions.resolveResultCollation(List.of(value, own), Collation.DEFAULT)
                                != Coercions.resolveResultCollation(List.of(value, common), Collation.DEFAULT));
    }

    /** Returns whether this UNION turns a number, date or time into text, which a value of {@code row} is compared with otherwise. */
    public boolean changesComparisonType(List<Expression> row) {
        return changesComparison(
                row,
                (value, own, common) -> common.type().isString()
                        && (own.type().isTemporal()
                                ? value.type().kind() != TypeKind.NULL
                                : own.type().isNumeric() && value.type().isString()));
    }

    /** Compares {@code value} with the {@code own} column of an operand, and with the {@code common} column of the UNION. */
    private interface ComparisonChange {
        boolean isChanged(Expression value, Expression own, Expression common);
    }

    private boolean changesComparison(List<Expression> row, ComparisonChange change) {
        for (Relation operand : listUnionOperands()) {
            for (int position = 0; position < Math.min(row.size(), columns.size()); position++) {
                if (change.isChanged(
                        row.get(position),
                        operand.getColumns().get(position).toValue(),
                        columns.get(position).toValue())) {
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    public List<RelationColumn> getColumns() {
        return columns;
    }

    @Override
    public boolean dependsOnRowOrder() {
        return operands.stream().anyMatch(Relation::dependsOnRowOrder);
    }

    @Override
    public Plan planAccess(List<Restriction> restrictions) {
        List<Plan> plans = operands.stream()
                .map(operand -> operand.planAccess(translateRestrictions(restrictions, operand))
                        .addOperator(source -> convertRows(operand, source)))
                .toList();
        return new Plan(
                plans.stream().mapToDouble(Plan::rowCount).sum(),
                plans.stream().mapToDouble(Plan::cost).sum(),
                () -> combineSources(plans.stream().map(Plan::buildSource).toList()));
    }

    /** Adds the operator that copies each row of {@code operand} to the columns of this relation. */
    public RowSource convertRows(Relation operand, RowSource source) {
        return Projection.of(source, listConversions(operand));
    }

    /** Each operand evaluates {@code condition} on its converted values. */
    @Override
    public void offerCondition(Expression condition, BitSet slots) {
        List<Integer> positions = IntStream.range(0, columns.size())
                .filter(position -> slots.get(columns.get(position).slot()))
                .boxed()
                .toList();
        if (!isUnion()
                || (distinctOperandCount > 0
                        && !positions.stream().map(columns::get).allMatch(RelationColumn::hasExactEquality))) {
            return;
        }
        for (Relation operand : operands) {
            List<Projection.Computation> conversions =
                    positions.stream().map(listConversions(operand)::get).toList();
            BitSet operandSlots = new BitSet();
            positions.forEach(position ->
                    operandSlots.set(operand.getColumns().get(position).slot()));
            operand.offerCondition(
                    Derivation.of(condition.type()).build(List.of(condition), (frame, context) -> {
                        for (Projection.Computation conversion : conversions) {
                            frame[conversion.slot()] = conversion.expression().evaluate(frame, context);
                        }
                        return condition.evaluate(frame, context);
                    }),
                    operandSlots);
        }
    }

    private List<Projection.Computation> listConversions(Relation operand) {
        List<Projection.Computation> computations = new ArrayList<>();
        for (int position = 0; position < columns.size(); position++) {
            RelationColumn target = columns.get(position);
            computations.add(new Projection.Computation(
                    target.slot(),
                    new UnionConversions(state, operand, position)
                            .convertTo(target.description().type())));
        }
        return computations;
    }

    /** A key condition applies to an operand's column only if no conversion lies between them. */
    private List<Restriction> translateRestrictions(List<Restriction> restrictions, Relation operand) {
        Map<Integer, Integer> operandSlots = new HashMap<>();
        for (int position = 0; position < columns.size(); position++) {
            RelationColumn operandColumn = operand.getColumns().get(position);
            if (operandColumn
                    .description()
                    .type()
                    .equals(columns.get(position).description().type())) {
                operandSlots.put(columns.get(position).slot(), operandColumn.slot());
            }
        }
        return restrictions.stream()
                .map(restriction -> restriction
                        .retainPredicates(predicate -> operandSlots.containsKey(predicate.slot()))
                        .mapPredicates(predicate -> new ColumnPredicate(
                                requireNonNull(operandSlots.get(predicate.slot())),
                                predicate.condition(),
                                predicate.dependencies())))
                .toList();
    }

    private RowSource combineSources(List<RowSource> operandSources) {
        HashKey key = new HashKey(getValues());
        List<RowSource> sources = new ArrayList<>(operandSources.subList(distinctOperandCount, operands.size()));
        if (distinctOperandCount > 0) {
            sources.addFirst(new Distinct(
                    new Concatenation(operandSources.subList(0, distinctOperandCount)),
                    key,
                    FrameSlots.ofColumns(getValues())));
        }
        return operator == QueryBody.SetOperator.UNION
                ? new Concatenation(sources)
                : new MultisetFilter(
                        sources.getFirst(), sources.getLast(), key, operator == QueryBody.SetOperator.INTERSECT);
    }
}
