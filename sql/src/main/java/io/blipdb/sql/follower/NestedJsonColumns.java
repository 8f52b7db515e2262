package io.blipdb.sql.follower;

import io.blipdb.sql.binder.JsonTextOperands;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.parser.SourceDialect;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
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
            columns.addRetainedColumns(tableLookup.apply(alter.name()), actions);
            actions.forEach(columns::addAction);
        }
        return columns.expressions.stream()
                .flatMap(stored ->
                        JsonTextOperands.listNestedColumns(stored.expression(), columns.jsonColumnNames).stream())
                .toList();
    }

    private void addRetainedColumns(Table table, List<AlterAction> actions) {
        for (int position = 0; position < table.getColumns().size(); position++) {
            String oldName = table.getColumns().get(position).name();
            String newName = oldName;
            boolean isJson = JsonTextOperands.isJsonTextColumn(table, position);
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
