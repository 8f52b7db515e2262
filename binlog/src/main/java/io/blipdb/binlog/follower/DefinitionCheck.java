package io.blipdb.binlog.follower;

import io.blipdb.binlog.source.QuerySettings;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.binder.table.ReplicatedExpressions;
import io.blipdb.sql.binder.table.ReplicatedValues;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.SequenceState;
import io.blipdb.sql.catalog.StorageEngines;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.BudgetedContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.TableElement.CheckDefinition;
import io.blipdb.sql.parser.tree.TableElement.ColumnDefinition;
import io.blipdb.sql.parser.tree.TableElement.ForeignKeyDefinition;
import io.blipdb.sql.parser.tree.TableElement.IndexDefinition;
import io.blipdb.sql.parser.tree.TableElement.IndexKind;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.convert.EqualConversions;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses a statement of the source after which a table could have other rows here than there. */
final class DefinitionCheck {
    private final Table table;
    private final QuerySettings settings;
    private final SourceTables sourceTables;
    private final Transaction transaction;
    private final List<AlterAction> actions;
    private final ReplicatedValues replicatedValues;

    private DefinitionCheck(Table table, QuerySettings settings, List<AlterAction> actions, Transaction transaction) {
        this.table = table;
        this.settings = settings;
        this.sourceTables = new FollowerRecords(transaction).getSourceTables();
        this.actions = actions;
        this.replicatedValues = new ReplicatedValues(table, actions, settings.hasUnknownTimeZone(), this::computesOnly);
        this.transaction = transaction;
    }

    static void requireEqualEffect(SourceDefinition definition, Catalog catalog, Transaction transaction) {
        if (definition.statement() instanceof SchemaStatement.CreateTable create
                && StorageEngines.isSubstituted(create.options().engine())
                && create.elements().stream().anyMatch(ForeignKeyDefinition.class::isInstance)) {
            throw SourceTables.createEngineError();
        }
        if (definition.statement() instanceof SchemaStatement.CreateTableLike create
                && definition.event().settings().isMariaDb()) {
            Table model = catalog.findTable(definition.resolveTable(create.source()));
            if (model != null && SequenceState.isSequence(model)) {
                throw SqlException.unsupported(
                        "CREATE TABLE ... LIKE of the sequence %s; skip it, and run CREATE SEQUENCE here"
                                .formatted(model.getQualifiedName()));
            }
        }
        if (definition.statement() instanceof SchemaStatement.AlterTable alter) {
            Table table = catalog.getTable(definition.resolveTable(alter.name()));
            List<AlterAction> actions = listActions(alter);
            var check = new DefinitionCheck(table, definition.event().settings(), actions, transaction);
            check.checkForeignKeys(alter);
            check.replicatedValues.checkMembers();
            if (check.hasRow(_ -> true)) {
                if (definition.isAlterIgnore() && check.mayRejectRowsByExpression()) {
                    throw SqlException.unsupported(
                            "ALTER IGNORE that evaluates a check or a virtual column, and may have deleted rows by MariaDB's rules");
                }
                actions.forEach(check::checkValues);
                var expressions = new ReplicatedExpressions(
                        table,
                        actions.stream()
                                .filter(action ->
                                        !(action instanceof AlterAction.AddColumn add && check.isSkipped(add)))
                                .toList());
                expressions.checkExpressions(check.settings.isMariaDb());
                expressions.checkSettings();
                if (check.settings.isMariaDb()) {
                    expressions.checkVirtualColumns(check::extractsEqualValues);
                }
            }
        }
    }

    /** Includes the conditional actions, whether they apply or not. */
    static List<AlterAction> listActions(SchemaStatement.AlterTable alter) {
        return alter.actions().stream()
                .flatMap(action -> action instanceof AlterAction.Conditional conditional
                        ? conditional.actions().stream()
                        : Stream.of(action))
                .toList();
    }

    private boolean mayRejectRowsByExpression() {
        return table.getColumns().stream()
                        .anyMatch(column -> column.source().kind() == ValueSource.Kind.GENERATED_VIRTUAL)
                || actions.stream().anyMatch(action -> switch (action) {
                    case AlterAction.AddConstraint(CheckDefinition _) -> true;
                    case AlterAction.AddColumn add -> isVirtual(add.column());
                    case AlterAction.ChangeColumn change ->
                        isVirtual(change.column()) || !table.getDeclaredChecks().isEmpty();
                    case AlterAction.ConvertCharacterSet _ ->
                        !table.getDeclaredChecks().isEmpty();
                    default -> false;
                });
    }

    private static boolean isVirtual(ColumnDefinition column) {
        return column.generatedAs() != null && !column.stored();
    }

    /** Returns whether the virtual {@code column} extracts a JSON member that has MariaDB's value in every row. */
    private boolean extractsEqualValues(ColumnDefinition column) {
        ExtractedMember member = ExtractedMember.parseExpression(Objects.requireNonNull(column.generatedAs()), table);
        if (member == null) {
            return false;
        }
        String operandName = table.getColumns().get(member.position()).name();
        SqlType type = replicatedValues.resolveType(column);
        return actions.stream().noneMatch(action -> switch (action) {
                    case AlterAction.ChangeColumn change -> operandName.equalsIgnoreCase(change.oldName());
                    case AlterAction.RenameColumn rename -> operandName.equalsIgnoreCase(rename.oldName());
                    case AlterAction.DropColumn drop -> operandName.equalsIgnoreCase(drop.name());
                    default -> action instanceof AlterAction.ConvertCharacterSet;
                })
                && !hasRow(row -> !member.hasEqualValue(row, type));
    }

    private void checkForeignKeys(SchemaStatement.AlterTable alter) {
        if (sourceTables.isNonInnoDbAfter(alter, table)
                && actions.stream()
                        .anyMatch(action -> action instanceof AlterAction.AddConstraint(ForeignKeyDefinition _))) {
            throw SourceTables.createEngineError();
        }
    }

    private void checkValues(AlterAction action) {
        if (action instanceof AlterAction.AddColumn add && !isSkipped(add)) {
            if (add.column().autoIncrement()) {
                checkNumbering(add.column());
            }
            replicatedValues.checkAddedColumn(add.column());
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

    private void checkChangedColumn(int position, ColumnDefinition column) {
        Column oldColumn = table.getColumns().get(position);
        replicatedValues.checkChangedColumn(oldColumn, column);
        if (column.generatedAs() != null) {
            return;
        }
        if (column.autoIncrement()
                && !oldColumn.isAutoIncrement()
                && hasRow(row -> row[position] == null || Objects.equals(row[position], 0L))) {
            throw createError(column.name(), "replacing NULL or 0 with AUTO_INCREMENT values");
        }
        SqlType type = replicatedValues.resolveType(column);
        Predicate<Object> equalValues = EqualConversions.findEqualValues(oldColumn.type(), type);
        if (!equalValues.equals(EqualConversions.ALL_VALUES)
                && hasRow(row -> row[position] != null && !equalValues.test(row[position]))) {
            throw ReplicatedValues.createConversionError(table, column.name(), oldColumn.type(), type);
        }
    }

    /** Returns whether {@code expression} is known to give each row NULL, or a value that meets {@code condition}. */
    private boolean computesOnly(String expression, Predicate<Object> condition) {
        Set<String> operandNames = TableExpressions.findColumnNames(expression);
        if (actions.stream().anyMatch(action -> switch (action) {
            case AlterAction.AddColumn add -> operandNames.contains(add.column().name()) && !addsOnlyNull(add);
            case AlterAction.ChangeColumn change ->
                operandNames.contains(change.column().name());
            case AlterAction.RenameColumn rename -> operandNames.contains(rename.newName());
            default -> false;
        })) {
            return false;
        }
        List<Column> operands = new ArrayList<>(table.getColumns());
        for (AlterAction action : actions) {
            if (action instanceof AlterAction.AddColumn add && addsOnlyNull(add)) {
                operands.add(ReplicatedValues.createColumn(table, add.column()));
            }
        }
        Expression bound = TableExpressions.bindText(expression, operands);
        var context = new BudgetedContext(ZoneOffset.UTC, Instant.EPOCH, _ -> false);
        return !hasRow(row -> {
            Object value = bound.evaluate(Arrays.copyOf(row, operands.size()), context);
            return value != null && !condition.test(value);
        });
    }

    private boolean addsOnlyNull(AlterAction.AddColumn add) {
        ColumnDefinition column = add.column();
        return table.findColumnPosition(column.name()) < 0
                && !Boolean.FALSE.equals(column.nullable())
                && column.defaultValue() == null
                && column.generatedAs() == null
                && !column.autoIncrement()
                && actions.stream()
                        .noneMatch(action -> action instanceof AlterAction.AddConstraint(IndexDefinition index)
                                && index.kind() == IndexKind.PRIMARY);
    }

    private void checkNumbering(ColumnDefinition column) {
        if (!sourceTables.hasKnownOrder(table)) {
            throw createError(column.name(), "numbering rows whose order on the source is unknown");
        }
        if (!settings.hasConsecutiveIds()) {
            throw createError(column.name(), "numbering rows with an auto_increment_increment or offset other than 1");
        }
        if (table.findAutoIncrementPosition() >= 0) {
            throw createError(column.name(), "numbering rows with the counter of another column");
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
            return BudgetedContext.callWithOwnBudget(DefinitionCheck::checkInterruption, () -> {
                while (rows.next()) {
                    checkInterruption();
                    if (condition.test(table.getLayout().decodeRow(rows.getValue()))) {
                        return true;
                    }
                }
                return false;
            });
        }
    }

    /** {@link Follower} interrupts the thread of an applier that has to stop. */
    private static void checkInterruption() {
        if (Thread.currentThread().isInterrupted()) {
            throw new SqlException(ErrorCode.QUERY_INTERRUPTED);
        }
    }

    private SqlException createError(String columnName, String operation) {
        return ReplicatedValues.createError(table, columnName, operation);
    }
}
