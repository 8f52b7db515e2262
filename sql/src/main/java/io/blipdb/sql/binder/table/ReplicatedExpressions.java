package io.blipdb.sql.binder.table;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.binder.DataTypes;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.ArithmeticOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.StoredExpression;
import io.blipdb.sql.parser.tree.TableElement.ColumnDefinition;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.EqualConversions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Refuses an ALTER TABLE of a table with rows if it evaluates an expression whose result could differ on the other side of a
 * binary log. {@link ReplicatedValues} judges how the result is stored.
 */
public final class ReplicatedExpressions {
    /** The functions that give the same results under every collation. */
    private static final ImmutableSet<String> COMMON_FUNCTIONS = ImmutableSet.copyOf("""
            abs sign floor ceil ceiling round truncate mod if ifnull coalesce isnull
            concat concat_ws left right substr substring mid substring_index replace reverse lpad rpad trim ltrim rtrim
            length octet_length char_length character_length ascii hex unhex md5 sha sha1 sha2 crc32
            date time year quarter month day dayofmonth dayofweek dayofyear weekday hour minute second datediff last_day
            curdate current_date now current_timestamp""".split("\\s"));

    private final CommonSignatures signatures;
    private final Table table;
    private final Map<String, String> generationsByColumn = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, List<ExpressionNode>> computedNodesByColumn = new TreeMap<>();
    private final Set<String> convertedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    /** The columns that get another collation for the same bytes, which MySQL and MariaDB may do without a copy. */
    private final Set<String> recollatedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    private final List<String> fractionalTimeNames = new ArrayList<>();
    private final List<ColumnDefinition> newVirtualColumns = new ArrayList<>();
    private final List<Column> keptStoredColumns = new ArrayList<>();

    public ReplicatedExpressions(Table table, List<AlterAction> actions) {
        this.table = table;
        this.signatures = new CommonSignatures(ReplicatedValues.listOperands(table, actions));
        for (Column column : table.getDeclaredColumns()) {
            String text = column.source().expression();
            if (column.isGenerated() && text != null) {
                generationsByColumn.put(column.name(), text);
            }
            if (column.source().kind() == ValueSource.Kind.GENERATED_STORED) {
                keptStoredColumns.add(column);
            }
        }
        Map<String, String> computedTexts = new TreeMap<>();
        actions.forEach(action -> addAction(action, computedTexts));
        computedTexts.forEach((name, text) -> computedNodesByColumn.put(name, expandNodes(text)));
        for (Column column : keptStoredColumns) {
            List<ExpressionNode> nodes =
                    expandNodes(requireNonNull(column.source().expression()));
            if (readsColumn(nodes, convertedNames)) {
                computedNodesByColumn.put(column.name(), nodes);
            }
        }
    }

    public void checkExpressions(boolean isMariaDb) {
        if (isMariaDb && !fractionalTimeNames.isEmpty()) {
            throw ReplicatedValues.createError(
                    table, fractionalTimeNames.getFirst(), "giving NOW() the fraction of its column, as MariaDB does");
        }
        computedNodesByColumn.forEach((name, nodes) -> {
            if (isMariaDb) {
                requireCommonSignatures(name, nodes);
            }
            if (keptStoredColumns.stream().anyMatch(column -> column.name().equals(name))
                    && readsColumn(nodes, recollatedNames)
                    && nodes.stream().anyMatch(ReplicatedExpressions::mayUseCollation)) {
                throw ReplicatedValues.createError(table, name, "changing the collation of an operand");
            }
        });
    }

    /**
     * Refuses a new virtual column that could give the existing rows other values than in MariaDB. A generated operand has
     * been checked on its own.
     *
     * @param hasEqualValues tells whether the table's rows show that a column with another expression is equal
     */
    public void checkVirtualColumns(Predicate<ColumnDefinition> hasEqualValues) {
        for (ColumnDefinition column : newVirtualColumns) {
            if (!hasEqualValues.test(column)) {
                requireCommonSignatures(
                        column.name(),
                        TableExpressions.listNodes(
                                requireNonNull(column.generatedAs()).text()));
            }
        }
    }

    /** Returns whether the generated {@code column} has MariaDB's value for equal operands and settings, without any rounding. */
    public static boolean isComputedAsInMariaDb(Column column, Table table) {
        var signatures = new CommonSignatures(table.getColumns());
        SqlType from = TableExpressions.bindSource(column, table.getColumns()).type();
        SqlType to = column.type();
        return (from.family() == to.family() || (from.isInteger() && to.kind() == TypeKind.DECIMAL))
                && (from.kind() != TypeKind.DECIMAL || from.scale() <= to.scale())
                && EqualConversions.findEqualValues(from, to).equals(EqualConversions.ALL_VALUES)
                && TableExpressions.listNodes(requireNonNull(column.source().expression())).stream()
                        .allMatch(node -> signatures.isCommonUnderEqualSettings(node)
                                && !CommonSignatures.getOperationName(node).equals("divide"));
    }

    /**
     * Returns whether the generated {@code column} differs from MariaDB's only by the rounding errors of a mathematical
     * library. After a subtraction, they can be arbitrarily large in relation to the result.
     */
    public static boolean isFloatingPointArithmetic(Column column, Table table) {
        return column.type().kind() == TypeKind.DOUBLE
                && !column.type().isScaledFloat()
                && TableExpressions.bindSource(column, table.getColumns())
                                .type()
                                .kind()
                        == TypeKind.DOUBLE
                && TableExpressions.listNodes(requireNonNull(column.source().expression())).stream()
                        .allMatch(new CommonSignatures(table.getColumns())::isFloatingPointArithmetic);
    }

    private void requireCommonSignatures(String columnName, List<ExpressionNode> nodes) {
        for (ExpressionNode node : nodes) {
            if (!signatures.isCommon(node)) {
                String operation = Ascii.toUpperCase(CommonSignatures.getOperationName(node));
                throw ReplicatedValues.createError(table, columnName, "computing " + operation + " by MariaDB's rules");
            }
        }
    }

    /** A table is copied under the default settings here, and under those of its session on a source. */
    public void checkSettings() {
        computedNodesByColumn.forEach((name, nodes) -> {
            for (ExpressionNode node : nodes) {
                String setting = node instanceof ExpressionNode.Arithmetic arithmetic
                                && arithmetic.operator() == ArithmeticOperator.DIVIDE
                        ? "div_precision_increment"
                        : SessionDependencies.findSetting(node);
                if (setting != null) {
                    throw ReplicatedValues.createError(table, name, "computing values under the source's " + setting);
                }
            }
        });
    }

    private void addAction(AlterAction action, Map<String, String> computedTexts) {
        switch (action) {
            case AlterAction.AddColumn add -> {
                ColumnDefinition column = add.column();
                addGeneration(column, computedTexts);
                StoredExpression value = column.defaultValue();
                if (column.expressionDefault() && value != null) {
                    computedTexts.put(column.name(), value.text());
                    if (value.expression() instanceof ExpressionNode.FunctionCall call
                            && isCallOf(call, Set.of("now", "current_timestamp"))
                            && call.arguments().isEmpty()
                            && resolveType(column).scale() > 0) {
                        fractionalTimeNames.add(column.name());
                    }
                }
            }
            case AlterAction.ChangeColumn change -> {
                int position = table.findColumnPosition(change.oldName());
                if (position < 0 || changesColumn(table.getColumns().get(position), change.column())) {
                    addGeneration(change.column(), computedTexts);
                }
            }
            case AlterAction.DropColumn drop ->
                keptStoredColumns.removeIf(column -> column.name().equalsIgnoreCase(drop.name()));
            case AlterAction.ConvertCharacterSet(String characterSet, String collationName) -> {
                Collation collation = DataTypes.resolveCollation(characterSet, collationName, Collation.DEFAULT);
                for (Column column : table.getDeclaredColumns()) {
                    if (column.type().isString() && column.type().collation() != Collation.BINARY) {
                        addConversion(column, column.type().withCollation(collation));
                    }
                }
            }
            default -> {}
        }
    }

    /** Returns whether {@code definition} gives {@code column} other values. */
    private boolean changesColumn(Column column, ColumnDefinition definition) {
        addConversion(column, resolveType(definition));
        StoredExpression generation = definition.generatedAs();
        if (generation == null
                ? column.isGenerated()
                : !generation.text().equals(column.source().expression())) {
            convertedNames.add(column.name());
            keptStoredColumns.remove(column);
        }
        return convertedNames.contains(column.name());
    }

    private SqlType resolveType(ColumnDefinition column) {
        return DataTypes.resolve(column.type(), table.getDefinition().collation(), column.name());
    }

    private void addConversion(Column column, SqlType type) {
        if (!type.equals(column.type())) {
            convertedNames.add(column.name());
        }
        CharacterSet from = column.type().collation().getCharacterSet();
        CharacterSet to = type.collation().getCharacterSet();
        if (!type.collation().getName().equals(column.type().collation().getName())
                && (from == to || (from == CharacterSet.UTF8MB3 && to == CharacterSet.UTF8MB4))) {
            recollatedNames.add(column.name());
        }
    }

    private void addGeneration(ColumnDefinition column, Map<String, String> computedTexts) {
        StoredExpression generation = column.generatedAs();
        if (generation != null) {
            generationsByColumn.put(column.name(), generation.text());
            if (column.stored()) {
                computedTexts.put(column.name(), generation.text());
            } else {
                newVirtualColumns.add(column);
            }
        }
    }

    /** Returns the nodes of {@code text}, and of the generated columns that it reads. */
    private List<ExpressionNode> expandNodes(String text) {
        List<ExpressionNode> nodes = new ArrayList<>(TableExpressions.listNodes(text));
        Set<String> expandedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (int index = 0; index < nodes.size(); index++) {
            if (nodes.get(index) instanceof ExpressionNode.ColumnReference reference
                    && generationsByColumn.containsKey(reference.name())
                    && expandedNames.add(reference.name())) {
                nodes.addAll(TableExpressions.listNodes(generationsByColumn.get(reference.name())));
            }
        }
        return nodes;
    }

    private static boolean readsColumn(List<ExpressionNode> nodes, Set<String> names) {
        return nodes.stream()
                .anyMatch(node ->
                        node instanceof ExpressionNode.ColumnReference reference && names.contains(reference.name()));
    }

    private static boolean mayUseCollation(ExpressionNode node) {
        return node instanceof ExpressionNode.FunctionCall call
                ? !isCallOf(call, COMMON_FUNCTIONS)
                : node instanceof ExpressionNode.Comparison
                        || node instanceof ExpressionNode.Between
                        || node instanceof ExpressionNode.InList
                        || node instanceof ExpressionNode.Like
                        || node instanceof ExpressionNode.Case;
    }

    private static boolean isCallOf(ExpressionNode.FunctionCall call, Set<String> names) {
        return names.contains(Ascii.toLowerCase(call.name()));
    }
}
