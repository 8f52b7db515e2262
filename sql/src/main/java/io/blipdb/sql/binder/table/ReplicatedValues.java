package io.blipdb.sql.binder.table;

import io.blipdb.sql.binder.DataTypes;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.StoredExpression;
import io.blipdb.sql.parser.tree.TableElement.ColumnDefinition;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.EqualConversions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Refuses the actions of an ALTER TABLE that could compute other values here than on MySQL or MariaDB, whichever side is the
 * replica. A binary log has only the statement, and not the values that it gave to existing rows.
 */
public final class ReplicatedValues {
    /** The event has the time of the statement. */
    private static final Pattern STATEMENT_TIME =
            Pattern.compile("(?i)\\(?(CURDATE|CURRENT_DATE|NOW|CURRENT_TIMESTAMP)(\\(\\))?\\)?");

    private final Table table;
    private final List<AlterAction> actions;
    private final boolean hasUnknownTimeZone;
    private final BiPredicate<String, Predicate<Object>> computesOnly;

    /**
     * @param hasUnknownTimeZone whether the other server's session may have another zone than this one
     * @param computesOnly tells whether the values of an expression for the table's rows all meet a condition
     */
    public ReplicatedValues(
            Table table,
            List<AlterAction> actions,
            boolean hasUnknownTimeZone,
            BiPredicate<String, Predicate<Object>> computesOnly) {
        this.table = table;
        this.actions = actions;
        this.hasUnknownTimeZone = hasUnknownTimeZone;
        this.computesOnly = computesOnly;
    }

    public static SqlException createError(Table table, String columnName, String operation) {
        return SqlException.withMessage(
                ErrorCode.NOT_SUPPORTED_YET,
                "Column %s.%s could get different values on the two sides of a binary log by %s"
                        .formatted(table.getQualifiedName(), columnName, operation));
    }

    public static SqlException createConversionError(Table table, String columnName, SqlType from, SqlType to) {
        return createError(
                table, columnName, "converting values from %s to %s".formatted(from.getName(), to.getName()));
    }

    /** MySQL and MariaDB keep the bytes of the members of an ENUM or SET, and so change their text. */
    public void checkMembers() {
        for (AlterAction action : actions) {
            if (action instanceof AlterAction.ConvertCharacterSet conversion) {
                CharacterSet target = CharacterSet.forName(conversion.characterSet());
                for (Column column : table.getDeclaredColumns()) {
                    CharacterSet current = column.type().collation().getCharacterSet();
                    if (!column.type().members().stream()
                            .allMatch(member -> Arrays.equals(current.encode(member), target.encode(member)))) {
                        throw createError(table, column.name(), "converting members that are not ASCII");
                    }
                }
            }
        }
    }

    /** Checks the default or the generated values of a column that is added to a table with rows. */
    public void checkAddedColumn(ColumnDefinition column) {
        StoredExpression defaultValue = column.defaultValue();
        if (column.generatedAs() != null) {
            checkGeneratedColumn(column, column.generatedAs());
        } else if (defaultValue != null && column.expressionDefault()) {
            Column computed = createColumn(table, column)
                    .withSource(ValueSource.ofExpression(ValueSource.Kind.EXPRESSION, defaultValue.text()));
            if (!computed.source().isCurrentTimestamp(computed.type())
                    && !STATEMENT_TIME.matcher(defaultValue.text()).matches()
                    && !ExpressionRules.isDeterministic(listOperands(table, actions), defaultValue.text())) {
                throw createError(table, column.name(), "computing a nondeterministic default");
            }
            checkExpression(column, defaultValue);
        } else if (defaultValue != null && !defaultValue.expression().equals(ExpressionNode.Literal.NULL)) {
            checkLiteralDefault(column, defaultValue);
        }
    }

    /** Checks a column of a table with rows, except for its values, which {@link EqualConversions} must accept. */
    public void checkChangedColumn(Column oldColumn, ColumnDefinition column) {
        SqlType type = resolveType(column);
        if (oldColumn.type().kind() == type.kind()
                && !Objects.equals(oldColumn.type().zerofillWidth(), type.zerofillWidth())) {
            checkPaddedText(oldColumn);
        }
        StoredExpression generation = column.generatedAs();
        if (generation == null) {
            if ((oldColumn.type().kind() == TypeKind.TIMESTAMP) != (type.kind() == TypeKind.TIMESTAMP)) {
                requireKnownTimeZone(column);
            }
        } else if (!oldColumn.type().equals(type)
                || !generation.text().equals(oldColumn.source().expression())) {
            checkGeneratedColumn(column, generation);
        }
    }

    /** MySQL changes a ZEROFILL width without a copy, and so keeps the stored text that is computed again here. */
    private void checkPaddedText(Column operand) {
        for (Column column : table.getColumns()) {
            String text = column.source().expression();
            if (column.source().kind() == ValueSource.Kind.GENERATED_STORED
                    && column.type().isString()
                    && text != null
                    && TableExpressions.findColumnNames(text).stream().anyMatch(operand.name()::equalsIgnoreCase)) {
                throw createError(table, column.name(), "changing the ZEROFILL width of " + operand.name());
            }
        }
    }

    private void checkLiteralDefault(ColumnDefinition column, StoredExpression value) {
        SqlType type = resolveType(column);
        // Without strict mode, MySQL accepts and ignores an empty default. A followed MariaDB's has become an
        // expression.
        if (type.isLargeObject() && !Boolean.FALSE.equals(column.nullable())) {
            throw createError(table, column.name(), "storing a default that MySQL ignores");
        }
        SqlType literalType =
                TableExpressions.bindNode(value.expression(), List.of()).type();
        if (!literalType.isString()
                && !literalType.isInteger()
                && EqualConversions.findEqualValues(literalType, type).equals(EqualConversions.NO_VALUES)) {
            throw createError(table, column.name(), "storing a default of type " + literalType.getName());
        }
        if (type.isTemporal()) {
            checkTemporalDefault(column, value);
        }
    }

    /** A virtual column has no stored values. */
    private void checkGeneratedColumn(ColumnDefinition column, StoredExpression generation) {
        if (column.stored()) {
            checkExpression(column, generation);
        }
    }

    /** Returns the columns that a new expression can name. One that the statement defines precedes an old one of its name. */
    static List<Column> listOperands(Table table, List<AlterAction> actions) {
        List<Column> columns = new ArrayList<>();
        for (AlterAction action : actions) {
            if (action instanceof AlterAction.AddColumn add) {
                columns.add(createColumn(table, add.column()));
            } else if (action instanceof AlterAction.ChangeColumn change) {
                columns.add(createColumn(table, change.column()));
            } else if (action instanceof AlterAction.RenameColumn(String oldName, String newName)
                    && table.findColumnPosition(oldName) >= 0) {
                columns.add(table.getColumns()
                        .get(table.findColumnPosition(oldName))
                        .withName(newName));
            }
        }
        columns.addAll(table.getColumns());
        return columns;
    }

    private void checkExpression(ColumnDefinition column, StoredExpression expression) {
        SqlType from = TableExpressions.bindText(expression.text(), listOperands(table, actions))
                .type();
        SqlType to = resolveType(column);
        Predicate<Object> equalValues = EqualConversions.findEqualValues(from, to);
        // The fractional digits and the ZEROFILL padding in the text of a computed number differ.
        boolean isPadded = from.isInteger() && from.unsigned() && from.zerofillWidth() != null;
        if ((to.isString() && (from.kind() == TypeKind.DECIMAL || isPadded))
                || equalValues.equals(EqualConversions.NO_VALUES)
                || !(equalValues.equals(EqualConversions.ALL_VALUES)
                        || computesOnly.test(expression.text(), equalValues))) {
            throw createError(
                    table,
                    column.name(),
                    "storing an expression of type %s as %s".formatted(from.getName(), to.getName()));
        }
        requireKnownTimeZone(column);
    }

    private void checkTemporalDefault(ColumnDefinition column, StoredExpression value) {
        SqlType type = resolveType(column);
        boolean isCurrentTime = value.expression() instanceof ExpressionNode.FunctionCall;
        if (value.text().matches(".*\\.\\d{%d}0*[1-9].*".formatted(type.scale()))) {
            throw createError(table, column.name(), "rounding the fraction of the default");
        }
        // The current time is an instant, and a literal other than NULL or the zero date is a local time.
        if (isCurrentTime
                ? type.kind() != TypeKind.TIMESTAMP
                : type.kind() == TypeKind.TIMESTAMP && value.text().matches(".*[1-9].*")) {
            requireKnownTimeZone(column);
        }
    }

    private void requireKnownTimeZone(ColumnDefinition column) {
        if (hasUnknownTimeZone) {
            throw createError(
                    table, column.name(), "computing values in the source's SYSTEM time zone, which is not UTC");
        }
    }

    public SqlType resolveType(ColumnDefinition column) {
        return resolveType(table, column);
    }

    private static SqlType resolveType(Table table, ColumnDefinition column) {
        return DataTypes.resolve(column.type(), table.getDefinition().collation(), column.name());
    }

    public static Column createColumn(Table table, ColumnDefinition column) {
        SqlType type = resolveType(table, column);
        return Column.ofComputedValue(column.name(), type, true).withType(type, true);
    }
}
