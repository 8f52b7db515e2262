package io.blipdb.binlog.follower;

import io.blipdb.sql.binder.JsonText;
import io.blipdb.sql.binder.JsonTextColumns;
import io.blipdb.sql.binder.JsonTextOperands;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.SourceDialect;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.StoredExpression;
import io.blipdb.sql.parser.tree.TableElement;
import io.blipdb.sql.parser.tree.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds where the generated columns, defaults and checks in a definition of MariaDB nest a JSON column. */
final class NestedJsonColumns {
    private final Set<String> jsonColumnNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private final List<StoredExpression> expressions = new ArrayList<>();

    private NestedJsonColumns() {}

    static List<ColumnReference> listReferences(Statement statement, Function<TableName, Table> tableLookup) {
        var columns = new NestedJsonColumns();
        if (statement instanceof SchemaStatement.CreateTable create) {
            create.elements().forEach(columns::addElement);
        } else if (statement instanceof SchemaStatement.AlterTable alter) {
            List<AlterAction> actions = DefinitionCheck.listActions(alter);
            Table table = tableLookup.apply(alter.name());
            columns.addRetainedColumns(table, actions);
            actions.forEach(columns::addAction);
            columns.requireUnchangedNesting(table, actions);
        }
        return columns.expressions.stream()
                .flatMap(stored -> columns.listNestedColumns(stored.expression()).stream())
                .toList();
    }

    /** Refuses a column that is nested through CONVERT ... USING, which would turn the result of JSON_EXTRACT into a string. */
    private List<ColumnReference> listNestedColumns(ExpressionNode expression) {
        List<ColumnReference> references = JsonTextOperands.listNestedColumns(expression, jsonColumnNames);
        for (ColumnReference reference : references) {
            if (ExpressionNodes.containsMatch(expression, node -> convertsColumn(node, reference))) {
                throw SqlException.unsupported(
                        "nesting the JSON column %s through CONVERT ... USING; use JSON_EXTRACT(column, '$')"
                                .formatted(reference.name()));
            }
        }
        return references;
    }

    private boolean convertsColumn(ExpressionNode node, ColumnReference column) {
        return node instanceof ExpressionNode.Cast cast
                && cast.hasUsingClause()
                && ExpressionNodes.containsMatch(cast.operand(), column::equals)
                && !JsonTextOperands.listNestedColumns(cast.operand(), jsonColumnNames)
                        .contains(column);
    }

    private void addRetainedColumns(Table table, List<AlterAction> actions) {
        for (int position = 0; position < table.getColumns().size(); position++) {
            String oldName = table.getColumns().get(position).name();
            String newName = oldName;
            boolean isJson = JsonTextColumns.classifyColumn(table, position) == JsonText.DOCUMENT;
            for (AlterAction action : actions) {
                switch (action) {
                    case AlterAction.RenameColumn rename
                    when rename.oldName().equalsIgnoreCase(oldName) -> newName = rename.newName();
                    case AlterAction.ChangeColumn change ->
                        isJson &= !change.oldName().equalsIgnoreCase(oldName);
                    case AlterAction.DropColumn drop -> isJson &= !drop.name().equalsIgnoreCase(oldName);
                    default -> {}
                }
            }
            if (isJson) {
                jsonColumnNames.add(newName);
            }
        }
    }

    /** A column that stops being JSON would still be nested as a document by the JSON_EXTRACT that an earlier definition got. */
    private void requireUnchangedNesting(Table table, List<AlterAction> actions) {
        Set<String> replacedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        Set<String> textNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (AlterAction action : actions) {
            if (action instanceof AlterAction.DropColumn drop) {
                replacedNames.add(drop.name());
            } else if (action instanceof AlterAction.ChangeColumn change) {
                replacedNames.add(change.oldName());
                int position = table.findColumnPosition(change.oldName());
                if (position >= 0
                        && JsonTextColumns.classifyColumn(table, position).isValidatedText()
                        && !jsonColumnNames.contains(change.column().name())) {
                    textNames.add(change.oldName());
                }
            }
        }
        Stream<String> retainedExpressions = Stream.concat(
                table.getColumns().stream()
                        .filter(column -> !replacedNames.contains(column.name()))
                        .flatMap(column -> Stream.ofNullable(column.source().expression())),
                table.getChecks().stream().map(CheckConstraint::expression));
        for (ExpressionNode node : retainedExpressions
                .flatMap(text -> TableExpressions.listNodes(text).stream())
                .toList()) {
            if (node instanceof ExpressionNode.FunctionCall call
                    && call.name().equalsIgnoreCase("json_extract")
                    && call.arguments().getFirst() instanceof ColumnReference column
                    && textNames.contains(column.name())
                    && call.arguments().getLast() instanceof ExpressionNode.Literal path
                    && "$".equals(path.value())) {
                throw SqlException.unsupported(
                        "changing the JSON column %1$s, which an expression nests, to another type; change it here, replace JSON_EXTRACT(%1$s, '$') by %1$s, and skip the transaction"
                                .formatted(column.name()));
            }
        }
    }

    private void addAction(AlterAction action) {
        switch (action) {
            case AlterAction.AddColumn add -> addElement(add.column());
            case AlterAction.ChangeColumn change -> addElement(change.column());
            case AlterAction.AddConstraint(TableElement element) -> addElement(element);
            default -> {}
        }
    }

    private void addElement(TableElement element) {
        if (element instanceof TableElement.ColumnDefinition column) {
            Stream.ofNullable(column.generatedAs()).forEach(expressions::add);
            Stream.ofNullable(column.defaultValue()).forEach(expressions::add);
        } else if (element instanceof TableElement.CheckDefinition check) {
            expressions.add(check.condition());
            String ownerName = check.columnName() != null || check.name() == null
                    ? check.columnName()
                    : SourceDialect.findCheckedColumnName(check.name());
            if (ownerName != null
                    && check.condition().expression() instanceof ExpressionNode.FunctionCall call
                    && call.name().equalsIgnoreCase("json_valid")) {
                jsonColumnNames.add(ownerName);
            }
        }
    }
}
