package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.AutoIncrementCounter;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.HiddenRowId;
import io.blipdb.sql.catalog.MissingTableException;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.SequenceState;
import io.blipdb.sql.catalog.SourceRows;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.TableEdits;
import io.blipdb.sql.ddl.table.Identifiers;
import io.blipdb.sql.ddl.table.TableDraft;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.metadata.CreateStatementText;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SchemaStatement.ExistingTableAction;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableOptions;
import io.blipdb.sql.type.Collation;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** The statements that create, drop, truncate and rename whole tables and views, each in one transaction. */
final class TableStatements {
    private TableStatements() {}

    static void createTable(SchemaStatement.CreateTable statement, DefinitionContext context) {
        SourceRows rows = context.session().findSourceRows();
        if (rows != null) {
            new CreateTableAsSelect(statement, rows).execute(context);
            return;
        }
        QualifiedName name = context.authorizeTable(statement.name(), Privilege.CREATE);
        storeNewTable(name, statement.ifExists(), context, editor -> {
            Table table = buildTable(statement, List.of(), editor, context);
            initializeCounter(editor, table, statement.options());
            return table;
        });
    }

    static Table buildTable(
            SchemaStatement.CreateTable statement,
            List<Column> selectedColumns,
            CatalogEditor editor,
            DefinitionContext context) {
        QualifiedName name = context.names().resolveTable(statement.name());
        TableDraft draft = new TableDraft(
                name, editor.getOriginalCatalog().getDatabase(name.database()).collation());
        draft.addDefinition(statement, selectedColumns, context.session());
        return editor.buildTable(draft, null);
    }

    static void createTableLike(
            SchemaStatement.CreateTableLike statement, Catalog sessionCatalog, DefinitionContext context) {
        QualifiedName name = context.authorizeTable(statement.name(), Privilege.CREATE);
        if (statement.ifExists() == ExistingTableAction.REPLACE
                && name.equals(context.names().resolveTable(statement.source()))) {
            throw new SqlException(ErrorCode.NONUNIQ_TABLE, name.name());
        }
        Table temporarySource =
                sessionCatalog.findTemporaryTable(context.names().resolveTable(statement.source()));
        storeNewTable(name, statement.ifExists(), context, editor -> {
            Table source = temporarySource != null
                    ? temporarySource
                    : editor.getOriginalCatalog()
                            .getTable(context.authorizeTable(statement.source(), Privilege.SELECT));
            Table table = editor.buildTable(
                    TableDraft.copyOf(source, name, context.session().isFromMariaDb()), null);
            if (temporarySource != null) {
                logDefinition(editor, table, statement.ifExists(), context);
            }
            return table;
        });
    }

    /** A replica has no temporary tables, and gets the rows of a query as row events. */
    static void logDefinition(
            CatalogEditor editor, Table table, ExistingTableAction ifExists, DefinitionContext context) {
        context.logStatement(
                editor,
                () -> CreateStatementText.formatQualifiedTable(
                        table,
                        ifExists == ExistingTableAction.REPLACE,
                        context.session().getTimeZone()));
    }

    static void initializeCounter(CatalogEditor editor, Table table, TableOptions options) {
        if (options.autoIncrement() != null && options.autoIncrement() != 0) {
            AutoIncrementCounter.writeNextValue(editor.getTransaction(), table, options.autoIncrement());
        }
    }

    static void dropTables(SchemaStatement.DropTable statement, DefinitionContext context) {
        dropObjects(statement.names(), statement.ifExists(), context, (editor, names) -> {
            List<QualifiedName> existing = names.stream()
                    .filter(name -> editor.findTable(name) != null)
                    .toList();
            new TableEdits(editor).dropTables(existing, context.hasForeignKeyChecks());
            context.logDrop(editor, existing);
            return existing;
        });
    }

    static void alterTableIfExists(SchemaStatement.AlterTable statement, DefinitionContext context) {
        try {
            AlterTableStatement.alterTable(statement, context);
        } catch (MissingTableException error) {
            QualifiedName name = context.names().resolveTable(statement.name());
            if (!error.getTableName().equals(name)) {
                throw error;
            }
            context.addNote(ErrorCode.NO_SUCH_TABLE, name.database(), name.name());
        }
    }

    static void createSequence(SchemaStatement.CreateSequence statement, DefinitionContext context) {
        QualifiedName name = context.authorizeTable(statement.name(), Privilege.CREATE);
        SequenceState state = SequenceState.of(statement, name);
        storeNewTable(name, statement.ifExists(), context, editor -> {
            TableDraft draft = new TableDraft(name, Collation.DEFAULT);
            draft.addDefinition(SequenceState.TABLE_DEFINITION, List.of(), context.session());
            Table table = editor.buildTable(draft, null);
            state.writeRow(table, HiddenRowId.generate(), editor.getTransaction());
            return table;
        });
    }

    static void dropSequences(SchemaStatement.DropSequence statement, DefinitionContext context) {
        dropObjects(statement.names(), statement.ifExists(), context, (editor, names) -> {
            List<QualifiedName> existing = names.stream()
                    .filter(name -> Stream.ofNullable(editor.findTable(name)).anyMatch(SequenceState::isSequence))
                    .toList();
            new TableEdits(editor).dropTables(existing, context.hasForeignKeyChecks());
            return existing;
        });
    }

    static void dropViews(SchemaStatement.DropView statement, DefinitionContext context) {
        dropObjects(statement.names(), statement.ifExists(), context, (editor, names) -> {
            for (QualifiedName name : names) {
                if (editor.findTable(name) != null && !context.session().isFromMariaDb()) {
                    throw new SqlException(ErrorCode.WRONG_OBJECT, name.database(), name.name(), "VIEW");
                }
            }
            List<QualifiedName> existing =
                    names.stream().filter(name -> editor.findView(name) != null).toList();
            for (QualifiedName name : existing) {
                context.checkDefinerManageable(
                        editor, requireNonNull(editor.findView(name)).definer());
            }
            existing.forEach(editor::removeView);
            return existing;
        });
    }

    /** Gives the table new keyspaces and a new counter, so the time does not depend on its size. */
    static void truncateTable(SchemaStatement.TruncateTable statement, DefinitionContext context) {
        QualifiedName name = context.authorizeTable(statement.name(), Privilege.DROP);
        context.executeEdit(editor -> {
            Table table = editor.getOriginalCatalog().getTable(name);
            for (ResolvedForeignKey key : editor.getOriginalCatalog().getIncomingForeignKeys(table)) {
                if (context.hasForeignKeyChecks() && !key.child().table().equals(table)) {
                    throw new SqlException(ErrorCode.TRUNCATE_ILLEGAL_FK, key.formatForError());
                }
            }
            TableDefinition emptied =
                    editor.buildTable(TableDraft.of(table), null).getDefinition();
            editor.putTable(new Table(emptied.withTriggers(table.getDefinition().triggers())));
        });
    }

    static void renameTables(SchemaStatement.RenameTable statement, DefinitionContext context) {
        statement.renames().forEach(rename -> lockNewName(rename.oldName(), rename.newName(), context));
        context.executeEdit(editor -> {
            for (SchemaStatement.TableRename rename : statement.renames()) {
                renameObject(
                        editor,
                        context.authorizeTable(rename.oldName(), Privilege.ALTER, Privilege.DROP),
                        context.authorizeTable(rename.newName(), Privilege.CREATE, Privilege.INSERT));
            }
        });
    }

    /** A table lock covers a name, so the new name is locked before the rename commits. */
    static void lockNewName(TableName oldName, TableName newName, DefinitionContext context) {
        context.session().lockNewName(context.names().resolveTable(oldName), () -> {
            // The lock of an invalid name can be that of another table, or of all tables.
            Identifiers.checkName(newName.name(), ErrorCode.WRONG_TABLE_NAME);
            return context.authorizeTable(newName, Privilege.CREATE, Privilege.INSERT);
        });
    }

    private static void renameObject(CatalogEditor editor, QualifiedName oldName, QualifiedName newName) {
        Table table = editor.findTable(oldName);
        if (table != null) {
            new TableEdits(editor).renameTable(table, newName);
            return;
        }
        View view = editor.findView(oldName);
        if (view == null) {
            throw new SqlException(ErrorCode.NO_SUCH_TABLE, oldName.database(), oldName.name());
        }
        if (!oldName.database().equals(newName.database())) {
            throw new SqlException(ErrorCode.FORBID_SCHEMA_CHANGE, oldName.database(), newName.database());
        }
        editor.checkAvailableName(newName);
        editor.removeView(oldName);
        editor.putView(view.withName(newName));
    }

    private static void storeNewTable(
            QualifiedName name,
            ExistingTableAction ifExists,
            DefinitionContext context,
            Function<CatalogEditor, Table> buildTable) {
        authorizeReplacement(name, ifExists, context);
        boolean created = context.computeEdit(editor -> addTable(editor, name, ifExists, context, buildTable))
                .isPresent();
        if (!created) {
            reportExistingTable(name, ifExists, context);
        }
    }

    static void authorizeReplacement(QualifiedName name, ExistingTableAction ifExists, DefinitionContext context) {
        if (ifExists == ExistingTableAction.REPLACE) {
            context.authorizeTable(new TableName(name.database(), name.name()), Privilege.DROP);
        }
    }

    /** Returns the table as it is stored, or nothing if {@code name} is in use. */
    static Optional<Table> addTable(
            CatalogEditor editor,
            QualifiedName name,
            ExistingTableAction ifExists,
            DefinitionContext context,
            Function<CatalogEditor, Table> buildTable) {
        if (ifExists == ExistingTableAction.REPLACE && editor.findTable(name) != null) {
            new TableEdits(editor).dropTables(List.of(name), context.hasForeignKeyChecks());
        }
        if (editor.containsName(name)) {
            return Optional.empty();
        }
        editor.checkAvailableName(name);
        Table table = buildTable.apply(editor);
        context.checkNewForeignKeys(editor, name, table.getForeignKeys());
        context.checkLoggedGenerations(editor, null, table);
        new TableEdits(editor).createTable(table);
        return Optional.of(table);
    }

    static void reportExistingTable(QualifiedName name, ExistingTableAction ifExists, DefinitionContext context) {
        context.reportCondition(ifExists == ExistingTableAction.KEEP, ErrorCode.TABLE_EXISTS_ERROR, name.name());
    }

    /** Drops all or nothing; {@code dropExisting} returns the names that it dropped. */
    private static void dropObjects(
            List<TableName> syntaxNames,
            boolean ifExists,
            DefinitionContext context,
            BiFunction<CatalogEditor, List<QualifiedName>, List<QualifiedName>> dropExisting) {
        List<QualifiedName> names = syntaxNames.stream()
                .map(name -> context.authorizeTable(name, Privilege.DROP))
                .toList();
        List<String> missingNames = context.computeEdit(editor -> {
            List<QualifiedName> dropped = dropExisting.apply(editor, names);
            List<String> missing = names.stream()
                    .filter(name -> !dropped.contains(name))
                    .map(QualifiedName::toString)
                    .toList();
            if (!missing.isEmpty() && !ifExists) {
                throw new SqlException(ErrorCode.BAD_TABLE_ERROR, String.join(",", missing));
            }
            return missing;
        });
        missingNames.forEach(name -> context.addNote(ErrorCode.BAD_TABLE_ERROR, name));
    }
}
