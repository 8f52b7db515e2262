package io.blipdb.sql.follower;

import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.SchemaStatement;
import java.util.List;
import java.util.regex.Pattern;

/**
 * On MariaDB, the check of a JSON column is part of the column, so it is renamed or replaced with that. Here it belongs to the
 * table, and has a generated name.
 */
final class JsonChecks {
    private static final Pattern GENERATED_NAME = Pattern.compile(".*_chk_\\d+");
    private static final Pattern CONDITION = Pattern.compile("(?i)\\(?json_valid\\((`[^`]+`|\\w+)\\)\\)?");

    private JsonChecks() {}

    /** Returns {@code definition} with a text that also does to the checks in {@code catalog} what the source implied. */
    static SourceDefinition addActions(SourceDefinition definition, Catalog catalog) {
        if (!definition.event().settings().isMariaDb()
                || !(definition.statement() instanceof SchemaStatement.AlterTable alter)) {
            return definition;
        }
        Table table = catalog.getTable(definition.resolveTable(alter.name()));
        // The cluster's own log passes the text on. MariaDB has no such constraint, and MySQL has no IF EXISTS.
        String dropPrefix = Dialect.fromVariables(catalog.getGlobalVariables()) == Dialect.MARIADB
                ? ", DROP CONSTRAINT IF EXISTS "
                : ", DROP CONSTRAINT ";
        var sql = new StringBuilder(definition.sql());
        for (AlterAction action : DefinitionCheck.listActions(alter)) {
            if (action instanceof AlterAction.ChangeColumn change) {
                for (String name : findQuotedNames(table, change.oldName())) {
                    sql.append(dropPrefix).append(name);
                }
            } else if (action instanceof AlterAction.RenameColumn(String oldName, String newName)) {
                for (String name : findQuotedNames(table, oldName)) {
                    sql.append(dropPrefix)
                            .append(name)
                            .append(", ADD CHECK (json_valid(%s))".formatted(SqlQuoting.quoteIdentifier(newName)));
                }
            }
        }
        return new SourceDefinition(definition.event(), sql.toString(), alter);
    }

    private static List<String> findQuotedNames(Table table, String columnName) {
        return table.getChecks().stream()
                .filter(check -> GENERATED_NAME.matcher(check.name()).matches()
                        && CONDITION.matcher(check.expression()).matches()
                        && TableExpressions.findColumnNames(check.expression()).contains(columnName))
                .map(CheckConstraint::name)
                .map(SqlQuoting::quoteIdentifier)
                .toList();
    }
}
