package io.blipdb.sql.follower;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.binder.DataTypes;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.binlog.QuerySettings;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.ddl.table.ExpressionRules;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.StoredExpression;
import io.blipdb.sql.parser.tree.TableElement.ColumnDefinition;
import io.blipdb.sql.parser.tree.TableElement.ForeignKeyDefinition;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement after which a table could have other rows here than on the source. The log has only the statement,
 * and not the values that it gave to existing rows.
 */
final class DefinitionCheck {
    private final Table table;
    private final QuerySettings settings;
    private final SourceTables sourceTables;
    private final Transaction transaction;
    private final List<AlterAction> actions;

    private DefinitionCheck(Table table, QuerySettings settings, List<AlterAction> actions, Transaction transaction) {
        this.table = table;
        this.settings = settings;
        this.sourceTables = new FollowerRecords(transaction).getSourceTables();
        this.actions = actions;
        this.transaction = transaction;
    }

    static void requireEqualEffect(SourceDefinition definition, Catalog catalog, Transaction transaction) {
        if (definition.statement() instanceof SchemaStatement.CreateTable create
                && SourceTables.isNonInnoDb(create.options())
                && create.elements().stream().anyMatch(ForeignKeyDefinition.class::isInstance)) {
            throw createEngineError();
        }
        if (definition.statement() instanceof SchemaStatement.AlterTable alter) {
            Table table = catalog.getTable(definition.resolveTable(alter.name()));
            List<AlterAction> actions = alter.actions().stream()
                    .flatMap(action -> action instanceof AlterAction.Conditional conditional
                            ? conditional.actions().stream()
                            : Stream.of(action))
                    .toList();
            var check = new DefinitionCheck(table, definition.event().settings(), actions, transaction);
            check.checkForeignKeys(alter);
            actions.forEach(check::checkMembers);
            if (check.hasRow(_ -> true)) {
                actions.forEach(check::checkValues);
            }
        }
    }

    private void checkForeignKeys(SchemaStatement.AlterTable alter) {
        if (sourceTables.isNonInnoDbAfter(alter, table.getQualifiedName())
                && actions.stream()
                        .anyMatch(action -> action instanceof AlterAction.AddConstraint(ForeignKeyDefinition _))) {
            throw createEngineError();
        }
    }

    /** The source keeps the bytes of the members, and so changes their text. */
    private void checkMembers(AlterAction action) {
        if (action instanceof AlterAction.ConvertCharacterSet conversion) {
            CharacterSet target = CharacterSet.forName(conversion.characterSet());
            for (Column column : table.getDeclaredColumns()) {
                CharacterSet current = column.type().collation().getCharacterSet();
                if (!column.type().members().stream()
                        .allMatch(member -> Arrays.equals(current.encode(member), target.encode(member)))) {
                    throw createError(column.name(), "converting members that are not ASCII");
                }
            }
        }
    }

    private void checkValues(AlterAction action) {
        if (action instanceof AlterAction.AddColumn add && !isSkipped(add)) {
            checkAddedColumn(add.column());
        } else if (action instanceof AlterAction.ChangeColumn change) {
            int position = table.findColumnPosition(change.oldName());
            if (position >= 0) {
                checkChangedColumn(position, change.column());
            }
        }
    }

    /** A name that stays in use makes the action fail, or do nothing with IF NOT EXISTS. */
    private boolean isSkipped(AlterAction.AddColumn add) {
        return table.findColumnPosition(add.column().name()) >= 0
                && actions.stream()
                        .noneMatch(action -> action instanceof AlterAction.DropColumn
                                || action instanceof AlterAction.ChangeColumn
                                || action instanceof AlterAction.RenameColumn);
    }

    private void checkAddedColumn(ColumnDefinition column) {
        StoredExpression defaultValue = column.defaultValue();
        if (column.autoIncrement()) {
            checkNumbering(column);
        } else if (column.generatedAs() != null) {
            checkGeneratedColumn(column, column.generatedAs());
        } else if (defaultValue != null && column.expressionDefault()) {
            Column computed = createColumn(column)
                    .withSource(ValueSource.ofExpression(ValueSource.Kind.EXPRESSION, defaultValue.text()));
            if (!ExpressionRules.isRepeatable(table, computed)) {
                throw createError(column.name(), "computing a nondeterministic default");
            }
            checkExpression(column, defaultValue);
        } else if (defaultValue != null && !defaultValue.expression().equals(ExpressionNode.Literal.NULL)) {
            checkLiteralDefault(column, defaultValue);
        }
    }

    private void checkLiteralDefault(ColumnDefinition column, StoredExpression value) {
        SqlType type = resolveType(column);
        // Without strict mode, MySQL accepts and ignores an empty default. Those of MariaDB have become expressions.
        if (type.isLargeObject() && !Boolean.FALSE.equals(column.nullable())) {
            throw createError(column.name(), "storing a default that MySQL ignores");
        }
        SqlType literalType =
                TableExpressions.bindNode(value.expression(), List.of()).type();
        if (!literalType.isString()
                && !literalType.isInteger()
                && EqualConversions.findEqualValues(literalType, type).equals(EqualConversions.NO_VALUES)) {
            throw createError(column.name(), "storing a default of type " + literalType.getName());
        }
        if (type.isTemporal()) {
            checkTemporalDefault(column, value);
        }
    }

    private void checkChangedColumn(int position, ColumnDefinition column) {
        Column oldColumn = table.getColumns().get(position);
        SqlType from = oldColumn.type();
        SqlType to = resolveType(column);
        StoredExpression generation = column.generatedAs();
        if (generation != null) {
            if (!from.equals(to) || !generation.text().equals(oldColumn.source().expression())) {
                checkGeneratedColumn(column, generation);
            }
            return;
        }
        if (column.autoIncrement()
                && !oldColumn.isAutoIncrement()
                && hasRow(row -> row[position] == null || Objects.equals(row[position], 0L))) {
            throw createError(column.name(), "replacing NULL or 0 with AUTO_INCREMENT values");
        }
        if ((from.kind() == TypeKind.TIMESTAMP) != (to.kind() == TypeKind.TIMESTAMP)) {
            requireKnownTimeZone(column);
        }
        Predicate<Object> equalValues = EqualConversions.findEqualValues(from, to);
        if (!equalValues.equals(EqualConversions.ALL_VALUES)
                && hasRow(row -> row[position] != null && !equalValues.test(row[position]))) {
            throw createError(column.name(), "converting values from %s to %s".formatted(from.getName(), to.getName()));
        }
    }

    /** InnoDB numbers the rows in the order of its clustered index, which may be a unique key. */
    private void checkNumbering(ColumnDefinition column) {
        boolean isOrdered = !table.hasHiddenPrimaryKey()
                || (sourceTables
                                .orderedKeyspaceIds()
                                .contains(table.getPrimaryIndex().keyspaceId())
                        && table.getDeclaredIndexes().stream()
                                .noneMatch(index -> index.unique()
                                        && index.getColumnPositions().stream()
                                                .noneMatch(position -> table.getColumns()
                                                        .get(position)
                                                        .nullable())));
        if (!isOrdered || sourceTables.nonInnoDbNames().contains(table.getQualifiedName())) {
            throw createError(column.name(), "numbering rows whose order on the source is unknown");
        }
        if (!settings.hasConsecutiveIds()) {
            throw createError(column.name(), "numbering rows with an auto_increment_increment or offset other than 1");
        }
        if (table.findAutoIncrementPosition() >= 0) {
            throw createError(column.name(), "numbering rows with the counter of another column");
        }
    }

    /** A virtual column has no stored values. */
    private void checkGeneratedColumn(ColumnDefinition column, StoredExpression generation) {
        if (column.stored()) {
            checkExpression(column, generation);
        }
    }

    private void checkExpression(ColumnDefinition column, StoredExpression expression) {
        List<Column> columns = new ArrayList<>();
        for (AlterAction action : actions) {
            if (action instanceof AlterAction.AddColumn add) {
                columns.add(createColumn(add.column()));
            } else if (action instanceof AlterAction.ChangeColumn change) {
                columns.add(createColumn(change.column()));
            }
        }
        columns.addAll(table.getColumns());
        SqlType from = TableExpressions.bindText(expression.text(), columns).type();
        SqlType to = resolveType(column);
        // The number of fractional digits in the text of a computed number differs.
        if ((to.isString() && from.kind() == TypeKind.DECIMAL)
                || !EqualConversions.findEqualValues(from, to).equals(EqualConversions.ALL_VALUES)) {
            throw createError(
                    column.name(), "storing an expression of type %s as %s".formatted(from.getName(), to.getName()));
        }
        requireKnownTimeZone(column);
    }

    private void checkTemporalDefault(ColumnDefinition column, StoredExpression value) {
        SqlType type = resolveType(column);
        boolean isCurrentTime = value.expression() instanceof ExpressionNode.FunctionCall;
        if (value.text().matches(".*\\.\\d{%d}0*[1-9].*".formatted(type.scale()))) {
            throw createError(column.name(), "rounding the fraction of the default");
        }
        // The current time is an instant, and a literal other than NULL or the zero date is a local time.
        if (isCurrentTime
                ? type.kind() != TypeKind.TIMESTAMP
                : type.kind() == TypeKind.TIMESTAMP && value.text().matches(".*[1-9].*")) {
            requireKnownTimeZone(column);
        }
    }

    private void requireKnownTimeZone(ColumnDefinition column) {
        if (settings.hasUnknownTimeZone()) {
            throw createError(column.name(), "computing values in the source's SYSTEM time zone, which is not UTC");
        }
    }

    private boolean hasRow(Predicate<@Nullable Object[]> condition) {
        int keyspaceId = table.getPrimaryIndex().keyspaceId();
        try (Cursor rows = transaction.scan(
                Keys.getKeyspaceStart(keyspaceId),
                Keys.getKeyspaceEnd(keyspaceId),
                false,
                ColumnMask.ALL,
                LockMode.PLAIN)) {
            while (rows.next()) {
                if (condition.test(table.getLayout().decodeRow(rows.getValue()))) {
                    return true;
                }
            }
            return false;
        }
    }

    private SqlType resolveType(ColumnDefinition column) {
        return DataTypes.resolve(column.type(), table.getDefinition().collation(), column.name());
    }

    private Column createColumn(ColumnDefinition column) {
        SqlType type = resolveType(column);
        return Column.ofComputedValue(column.name(), type, true).withType(type, true);
    }

    private SqlException createError(String columnName, String operation) {
        return SqlException.withMessage(
                ErrorCode.NOT_SUPPORTED_YET,
                "Column %s.%s could get other values than on the source by %s"
                        .formatted(table.getQualifiedName(), columnName, operation));
    }

    private static SqlException createEngineError() {
        return SqlException.unsupported("replicating a foreign key that the table's engine ignores on the source");
    }
}
