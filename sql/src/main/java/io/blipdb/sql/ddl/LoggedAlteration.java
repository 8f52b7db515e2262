package io.blipdb.sql.ddl;

import io.blipdb.sql.binder.table.ExpressionRules;
import io.blipdb.sql.binder.table.ReplicatedExpressions;
import io.blipdb.sql.binder.table.ReplicatedValues;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.type.TypeKind;
import java.util.List;

/** Refuses an ALTER TABLE that a replica would repeat with another result. The copy itself checks converted and computed values. */
final class LoggedAlteration {
    private LoggedAlteration() {}

    static void requireRepeatableActions(Table table, Table target, List<AlterAction> actions, CatalogEditor editor) {
        var values = new ReplicatedValues(table, actions, false, (_, _) -> true);
        values.checkMembers();
        if (!editor.hasRows(table)) {
            return;
        }
        for (Column column : target.getDeclaredColumns()) {
            Column oldColumn = table.getColumns().stream()
                    .filter(candidate -> candidate.slot() == column.slot())
                    .findFirst()
                    .orElse(null);
            if (oldColumn == null && !ExpressionRules.isRepeatable(target, column)) {
                throw SqlException.unsupported(
                        "generating column " + column.name() + " for existing rows while the binary log is on");
            }
            boolean getsValues = oldColumn == null
                    ? column.encodedMissingValue() != null || column.source().expression() != null
                    : oldColumn.type().kind() != TypeKind.JSON;
            if (column.type().kind() == TypeKind.JSON && getsValues && DefinitionContext.logsForMariaDb(editor)) {
                throw ReplicatedValues.createError(table, column.name(), "storing JSON, which is text in MariaDB");
            }
        }
        for (AlterAction action : actions) {
            if (action instanceof AlterAction.AddColumn add) {
                values.checkAddedColumn(add.column());
            } else if (action instanceof AlterAction.ChangeColumn change) {
                int position = table.findColumnPosition(change.oldName());
                if (position >= 0) {
                    values.checkChangedColumn(table.getColumns().get(position), change.column());
                } else {
                    values.checkAddedColumn(change.column());
                }
            }
        }
        new ReplicatedExpressions(table, actions).checkExpressions(DefinitionContext.logsForMariaDb(editor));
    }
}
