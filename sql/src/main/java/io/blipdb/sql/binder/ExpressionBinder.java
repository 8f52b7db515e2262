package io.blipdb.sql.binder;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.BindingContext;
import io.blipdb.sql.expression.CachedValue;
import io.blipdb.sql.expression.ChargedValue;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.ParameterValue;
import io.blipdb.sql.expression.PlanningMemory;
import io.blipdb.sql.expression.operator.Arithmetic;
import io.blipdb.sql.expression.operator.BitwiseOperators;
import io.blipdb.sql.expression.operator.Casts;
import io.blipdb.sql.expression.operator.Comparisons;
import io.blipdb.sql.expression.operator.Conditionals;
import io.blipdb.sql.expression.operator.InLists;
import io.blipdb.sql.expression.operator.LikePattern;
import io.blipdb.sql.expression.operator.ListedStrings;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.expression.operator.RowInLists;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.function.aggregate.Aggregate;
import io.blipdb.sql.function.aggregate.AggregateFunctions;
import io.blipdb.sql.function.aggregate.SortKey;
import io.blipdb.sql.function.temporal.IntervalArithmetic;
import io.blipdb.sql.function.temporal.TemporalFields;
import io.blipdb.sql.parser.tree.ArithmeticOperator;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.IntervalUnit;
import io.blipdb.sql.parser.tree.LiteralKind;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.UnaryOperator;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Resolves and type-checks the syntax tree of an expression, producing its evaluator. */
public final class ExpressionBinder {
    private static final ExpressionNode DEFAULT_ESCAPE = ExpressionNode.Literal.ofString("\\");

    private final BindingContext context;
    private final Scope scope;
    private final Collation collation;

    public ExpressionBinder(BindingContext context, Scope scope) {
        this(context, scope, context.getConnectionCollation());
    }

    /** Creates a binder whose string literals have {@code collation}. */
    public ExpressionBinder(BindingContext context, Scope scope, Collation collation) {
        this.collation = collation;
        this.context = context;
        this.scope = scope;
    }

    public Expression bind(ExpressionNode node) {
        PlanningMemory.countStep();
        Expression special = scope.bindSpecial(node);
        return context.finishBinding(node, special != null ? special : bindNode(node));
    }

    /** Binds the elements of a row constructor, or any other {@code node} as a row of one element. */
    public List<Expression> bindRow(ExpressionNode node) {
        return node instanceof ExpressionNode.RowConstructor row ? bindAll(row.values()) : List.of(bind(node));
    }

    /** Binds {@code call} with its arguments in this binder's scope. {@link AggregateFunctions#create} has the other parameters. */
    public Aggregate bindAggregate(
            ExpressionNode.AggregateCall call,
            boolean isStored,
            Function<List<Expression>, Aggregate> distinctCountFactory) {
        deriveParameterTypes(call);
        List<Expression> arguments = castJsonText(call.name(), call.arguments(), bindAll(call.arguments()));
        List<SortKey> sortKeys = call.orderBy().stream()
                .map(item -> new SortKey(bindSortKey(item.expression(), arguments), item.descending()))
                .toList();
        return AggregateFunctions.create(
                createCall(call.name(), arguments),
                call.distinct(),
                sortKeys,
                Objects.requireNonNullElse(call.separator(), ","),
                isStored,
                distinctCountFactory);
    }

    /** Derives the types of the placeholders among the operands of {@code node}, for a caller that binds these itself. */
    public void deriveParameterTypes(ExpressionNode node) {
        context.getParameterDerivation()
                .deriveOperands(node, operand -> bind(operand).type());
    }

    private Expression bindNode(ExpressionNode node) {
        deriveParameterTypes(node);

        return switch (node) {
            case ExpressionNode.Literal literal -> countLiteral(Literals.bindLiteral(literal, collation), literal);
            case ExpressionNode.IntroducedLiteral literal ->
                countLiteral(Literals.toIntroducedConstant(literal, collation), literal.literal());
            case ExpressionNode.Parameter(int index, boolean isPlaceholder) ->
                new ParameterValue(index, context.getParameterType(index), isPlaceholder);
            case ExpressionNode.LocalVariable(int slot) -> Variables.bindLocalVariable(slot, context);
            case ExpressionNode.UserVariable(String name) -> Variables.bindUserVariable(name, context);
            case ExpressionNode.UserVariableAssignment assignment ->
                Variables.bindAssignment(assignment.name(), bind(assignment.value()), context);
            case ExpressionNode.SystemVariable variable -> Variables.bindSystemVariable(variable, context);
            case ExpressionNode.Unary unary -> bindUnary(unary.operator(), bind(unary.operand()));
            case ExpressionNode.Arithmetic difference
            when difference.operator() == ArithmeticOperator.SUBTRACT
                    && context.hasSqlMode("NO_UNSIGNED_SUBTRACTION") ->
                Arithmetic.createSignedSubtraction(bind(difference.left()), bind(difference.right()));
            case ExpressionNode.Arithmetic arithmetic ->
                Arithmetic.create(
                        arithmetic.operator(),
                        bindTerm(arithmetic.left(), arithmetic),
                        bindTerm(arithmetic.right(), arithmetic));
            case ExpressionNode.Comparison comparison ->
                Comparisons.createRowComparison(
                        comparison.operator(), bindRow(comparison.left()), bindRow(comparison.right()));
            case ExpressionNode.Logical logical -> bindLogical(logical.operator(), bindAll(logical.operands()));
            case ExpressionNode.IsNull test -> Logic.negateIf(test.negated(), Logic.createIsNull(bind(test.operand())));
            case ExpressionNode.IsBoolean test ->
                Logic.negateIf(test.negated(), Logic.createIsBoolean(bind(test.operand()), test.expected()));
            case ExpressionNode.Between between ->
                Logic.negateIf(
                        between.negated(),
                        Comparisons.createBetween(bind(between.operand()), bind(between.low()), bind(between.high())));
            case ExpressionNode.InList in -> Logic.negateIf(in.negated(), bindInList(in));
            case ExpressionNode.Like like -> Logic.negateIf(like.negated(), bindLike(like));
            case ExpressionNode.Case selection -> bindCase(selection);
            case ExpressionNode.Cast cast -> bindCast(bind(cast.operand()), cast.type());
            case ExpressionNode.Collate collate ->
                Casts.createCollate(bind(collate.operand()), Collation.forName(collate.collation()));
            case ExpressionNode.DateArithmetic sum ->
                IntervalArithmetic.createAddition(bind(sum.date()), bind(sum.amount()), sum.unit(), sum.subtract());
            case ExpressionNode.Extract extract
            when extract.unit() == IntervalUnit.WEEK ->
                BuiltInFunctions.REGISTRY.bindCall(createCall("week", List.of(bind(extract.operand()))));
            case ExpressionNode.Extract extract ->
                TemporalFields.createExtract(extract.unit(), bind(extract.operand()));
            case ExpressionNode.TimestampDifference difference ->
                IntervalArithmetic.createDifference(
                        difference.unit(), bind(difference.start()), bind(difference.end()));
            case ExpressionNode.QualifiedCall call -> bindStoredFunction(call.name(), call.arguments());
            case ExpressionNode.FunctionCall call
            when !BuiltInFunctions.containsName(call.name()) ->
                bindStoredFunction(new TableName(null, Ascii.toLowerCase(call.name())), call.arguments());
            case ExpressionNode.FunctionCall call ->
                BuiltInFunctions.REGISTRY.bindCall(createCall(
                        call.name(),
                        WrittenArguments.adjustArguments(
                                call, castJsonText(call.name(), call.arguments(), bindAll(call.arguments())))));
            default -> throw createMisplacedError(node);
        };
    }

    /** A literal of a common table expression is bound, and perhaps converted, at each use of that. */
    @SuppressWarnings("ReferenceEquality")
    private static Expression countLiteral(Expression bound, ExpressionNode.Literal literal) {
        if (bound instanceof Constant constant && constant.value() != literal.value()) {
            PlanningMemory.countCopy(Values.estimateLargeSizeBytes(constant.value()));
        }
        return bound;
    }

    private Expression bindStoredFunction(TableName name, List<ExpressionNode> argumentNodes) {
        List<Expression> arguments = bindAll(argumentNodes);
        String database = name.database() != null
                ? name.database()
                : scope.findViewDatabase() != null ? scope.findViewDatabase() : context.getDefaultDatabase();
        Expression call = database == null
                ? null
                : context.bindStoredFunction(new TableName(database, name.name()), arguments, scope.findDefiner());
        if (call != null) {
            return call;
        }
        if (name.database() == null && FunctionRegistry.isUnimplemented(name.name())) {
            throw SqlException.unsupported("function " + Ascii.toUpperCase(name.name()));
        }
        throw new SqlException(
                ErrorCode.SP_DOES_NOT_EXIST, "FUNCTION", database == null ? name.name() : database + "." + name.name());
    }

    private List<Expression> bindAll(List<ExpressionNode> nodes) {
        // A loop uses fewer stack frames per nesting level than a stream.
        List<Expression> expressions = new ArrayList<>(nodes.size());
        for (ExpressionNode node : nodes) {
            expressions.add(bind(node));
        }
        return expressions;
    }

    private List<Expression> castJsonText(String functionName, List<ExpressionNode> nodes, List<Expression> arguments) {
        return new JsonTextOperands(scope).castNestedArguments(functionName, nodes, arguments);
    }

    /** Unlike a hexadecimal literal, a bit literal is signed in arithmetic. */
    private Expression bindTerm(ExpressionNode term, ExpressionNode.Arithmetic parent) {
        boolean isSigned = term instanceof ExpressionNode.Literal literal
                && literal.kind() == LiteralKind.BIT
                && !parent.operator().isBitwise();
        return isSigned ? Coercions.coerceTo(bind(term), SqlType.BIGINT) : bind(term);
    }

    private Call createCall(String name, List<Expression> arguments) {
        return new Call(Ascii.toLowerCase(name), arguments, collation, context.hasSession(), scope.findDefiner());
    }

    private static Expression bindUnary(UnaryOperator operator, Expression operand) {
        return switch (operator) {
            case NEGATE -> Arithmetic.createNegation(operand);
            case NOT -> Logic.createNot(operand);
            case BITWISE_NOT -> BitwiseOperators.createNot(operand);
        };
    }

    private static Expression bindLogical(LogicalOperator operator, List<Expression> operands) {
        return switch (operator) {
            case AND -> Logic.createAnd(operands);
            case OR -> Logic.createOr(operands);
            case XOR -> Logic.createXor(operands);
        };
    }

    private Expression bindInList(ExpressionNode.InList in) {
        List<Expression> operand = bindRow(in.operand());
        if (operand.size() == 1) {
            return InLists.create(operand.getFirst(), bindAll(in.values()));
        }
        return RowInLists.create(
                operand, in.values().stream().map(this::bindRow).toList());
    }

    private Expression bindLike(ExpressionNode.Like like) {
        return LikePattern.createPredicate(
                bind(like.operand()),
                bind(like.pattern()),
                like.escape() == null ? bindNode(DEFAULT_ESCAPE) : bind(like.escape()));
    }

    private Expression bindCase(ExpressionNode.Case selection) {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        for (ExpressionNode.When branch : selection.branches()) {
            conditions.add(bind(branch.condition()));
            results.add(bind(branch.result()));
        }
        results.add(selection.otherwise() == null ? Constant.NULL : bind(selection.otherwise()));
        if (selection.operand() == null) {
            return Conditionals.createCase(conditions, results);
        }
        return CachedValue.shareOperand(
                ListedStrings.toCommonCollation(bind(selection.operand()), conditions),
                true,
                operand -> Conditionals.createCase(
                        conditions.stream()
                                .map(candidate -> Comparisons.createCaseTest(operand, candidate))
                                .toList(),
                        results));
    }

    private Expression bindCast(Expression operand, DataType target) {
        SqlType type = DataTypes.resolveCastTarget(target, collation, operand.type());
        Expression cast = Casts.createCast(operand, type, target.length() != null);
        return ChargedValue.chargeIfLarge(cast, cast);
    }

    private Expression bindSortKey(ExpressionNode key, List<Expression> arguments) {
        if (key instanceof ExpressionNode.Literal literal && literal.value() instanceof Long position) {
            if (position < 1 || position > arguments.size()) {
                throw new SqlException(ErrorCode.BAD_FIELD_ERROR, position, "order clause");
            }
            return arguments.get(position.intValue() - 1);
        }
        return bind(key);
    }

    private static SqlException createMisplacedError(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.ColumnReference column ->
                new SqlException(ErrorCode.BAD_FIELD_ERROR, column.name(), "field list");
            case ExpressionNode.RowConstructor _ -> new SqlException(ErrorCode.OPERAND_COLUMNS, 1);
            case ExpressionNode.AggregateCall _ -> new SqlException(ErrorCode.INVALID_GROUP_FUNC_USE);
            case ExpressionNode.WindowCall _ -> new SqlException(ErrorCode.WINDOW_INVALID_WINDOW_FUNC_USE, "OVER");
            case ExpressionNode.DefaultValue _ -> SqlException.unsupported("DEFAULT in this position");
            case ExpressionNode.InsertedValue _ -> SqlException.unsupported("VALUES() outside ON DUPLICATE KEY UPDATE");
            default -> SqlException.unsupported("a subquery in this position");
        };
    }
}
