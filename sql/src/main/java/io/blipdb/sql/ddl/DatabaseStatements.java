package io.blipdb.sql.ddl;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.binder.DataTypes;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.LoggedStatement;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.TableEdits;
import io.blipdb.sql.ddl.table.Identifiers;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.TableOptions;
import io.blipdb.sql.type.Collation;
import java.util.List;
import java.util.function.Predicate;

/** CREATE, ALTER and DROP DATABASE. */
final class DatabaseStatements {
    private DatabaseStatements() {}

    static void createDatabase(SchemaStatement.CreateDatabase statement, DefinitionContext context) {
        Identifiers.checkName(statement.name(), ErrorCode.WRONG_DB_NAME);
        if (Database.isSystemName(statement.name())) {
            context.reportCondition(statement.ifNotExists(), ErrorCode.DB_CREATE_EXISTS, statement.name());
            return;
        }
        String name = context.authorizeDatabase(statement.name(), Privilege.CREATE);
        Database database = applyOptions(new Database(name, context.getServerCollation()), statement.options());
        boolean existed = context.computeEdit(editor -> {
            boolean exists = editor.getOriginalCatalog().findDatabase(name) != null;
            if (!exists) {
                editor.putDatabase(database);
                if (database.collation() == Collation.DEFAULT && DefinitionContext.logsForMariaDb(editor)) {
                    // The event cannot name this collation as the server's, so the text has to imply it.
                    context.logStatement(
                            editor,
                            () -> "CREATE DATABASE %s%s CHARSET utf8mb4"
                                    .formatted(
                                            statement.ifNotExists() ? "IF NOT EXISTS " : "",
                                            SqlQuoting.quoteIdentifier(name)));
                }
                logNamedDatabase(editor, name);
            }
            return exists;
        });
        if (existed) {
            context.reportCondition(statement.ifNotExists(), ErrorCode.DB_CREATE_EXISTS, name);
        }
        context.setAffectedRowCount(1);
    }

    static void alterDatabase(SchemaStatement.AlterDatabase statement, DefinitionContext context) {
        String name = context.authorizeDatabase(statement.name(), Privilege.ALTER);
        context.executeEdit(editor -> {
            editor.putDatabase(applyOptions(editor.getOriginalCatalog().getDatabase(name), statement.options()));
            if (statement.name() != null) {
                logNamedDatabase(editor, name);
            }
        });
        context.setAffectedRowCount(1);
    }

    static void dropDatabase(SchemaStatement.DropDatabase statement, DefinitionContext context) {
        String name = context.authorizeDatabase(statement.name(), Privilege.DROP);
        boolean existed = context.computeEdit(editor -> {
            Catalog catalog = editor.getOriginalCatalog();
            if (catalog.findDatabase(name) == null) {
                return false;
            }
            Predicate<QualifiedName> isContained = object -> object.database().equals(name);
            List<QualifiedName> tables = catalog.getTables().stream()
                    .map(Table::getQualifiedName)
                    .filter(isContained)
                    .toList();
            List<QualifiedName> views = catalog.getViews().stream()
                    .map(View::name)
                    .filter(isContained)
                    .toList();
            new TableEdits(editor).dropTables(tables, context.hasForeignKeyChecks());
            views.forEach(editor::removeView);
            catalog.getRoutines().stream()
                    .filter(routine -> isContained.test(routine.name()))
                    .forEach(editor::removeRoutine);
            editor.removeDatabase(name);
            logNamedDatabase(editor, name);
            context.setAffectedRowCount((long) tables.size() + views.size());
            return true;
        });
        if (!existed) {
            context.reportCondition(statement.ifExists(), ErrorCode.DB_DROP_EXISTS, name);
        }
    }

    /** A replica's filters test the event's database. */
    private static void logNamedDatabase(CatalogEditor editor, String name) {
        LoggedStatement logged = editor.findLoggedStatement();
        if (logged != null) {
            editor.setLoggedStatement(logged.withNamedDatabase(name));
        }
    }

    private static Database applyOptions(Database database, TableOptions options) {
        return new Database(
                database.name(),
                DataTypes.resolveCollation(options.characterSet(), options.collation(), database.collation()));
    }
}
