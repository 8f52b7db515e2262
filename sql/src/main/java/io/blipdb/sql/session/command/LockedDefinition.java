package io.blipdb.sql.session.command;

import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.ProgramDefinition;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SchemaStatement.ExistingTableAction;
import io.blipdb.sql.parser.tree.SchemaStatement.TableRename;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.session.lock.TableLocks;
import io.blipdb.sql.session.lock.TableUse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Restricts {@code plan} to the tables of its session's LOCK TABLES, and adapts those locks to its renames and drops. */
public record LockedDefinition(SchemaStatement statement, ExecutableStatement plan, NameResolver names, Catalog catalog)
        implements ExecutableStatement {
    @Override
    public Kind getKind() {
        return plan.getKind();
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        TableLocks locks = ((CommandContext) context).getTableLocks();
        if (!locks.hasLocks()) {
            plan.execute(context, sink);
            return;
        }
        checkStatement(locks);
        try {
            plan.execute(context, sink);
            listRenames()
                    .forEach(rename -> locks.recordRename(
                            names.resolveTable(rename.oldName()), names.resolveTable(rename.newName())));
            listDroppedNames().forEach(name -> locks.recordDrop(names.resolveTable(name)));
        } finally {
            locks.releaseUnusedNames();
        }
    }

    /** Throws the error of a statement that the latest LOCK TABLES of {@code locks} does not permit. */
    public void checkStatement(TableLocks locks) {
        switch (statement) {
            case SchemaStatement.CreateTable create -> checkCreation(create.name(), create.ifExists(), locks);
            case SchemaStatement.CreateTableLike create -> checkCreation(create.name(), create.ifExists(), locks);
            case SchemaStatement.CreateSequence create -> checkCreation(create.name(), create.ifExists(), locks);
            case SchemaStatement.AlterTable alter -> checkTable(alter.name(), true, locks);
            case SchemaStatement.TruncateTable truncate -> checkTable(truncate.name(), true, locks);
            case SchemaStatement.DropTable _, SchemaStatement.DropSequence _ ->
                listDroppedNames().forEach(name -> checkTable(name, true, locks));
            case SchemaStatement.RenameTable _ -> checkRenames(locks);
            case SchemaStatement.DefineProgram(ProgramDefinition.CreateTrigger create) ->
                checkTable(create.table(), true, locks);
            case SchemaStatement.DefineProgram(ProgramDefinition.DropProgram drop)
            when drop.kind() == ProgramKind.TRIGGER -> {
                Table table = catalog.findTriggerTable(names.resolveTable(drop.name()));
                if (table != null) {
                    locks.checkDefinitionUse(new TableUse(table.getQualifiedName(), true));
                }
            }
            default -> throw new SqlException(ErrorCode.LOCK_OR_ACTIVE_TRANSACTION);
        }
    }

    /** A view has no lock of its own, and an intermediate name gets its lock during the statement. */
    private void checkRenames(TableLocks locks) {
        Set<QualifiedName> newNames = new HashSet<>();
        for (TableRename rename : listRenames()) {
            QualifiedName oldName = names.resolveTable(rename.oldName());
            if (!newNames.contains(oldName) && catalog.findView(oldName) == null) {
                checkTable(rename.oldName(), true, locks);
            }
            newNames.add(names.resolveTable(rename.newName()));
        }
    }

    private void checkCreation(TableName name, ExistingTableAction ifExists, TableLocks locks) {
        checkTable(name, ifExists == ExistingTableAction.REPLACE, locks);
    }

    private void checkTable(TableName name, boolean exclusive, TableLocks locks) {
        locks.checkDefinitionUse(new TableUse(names.resolveTable(name), exclusive));
    }

    private List<TableRename> listRenames() {
        if (statement instanceof SchemaStatement.AlterTable alter) {
            for (AlterAction action : alter.actions().reversed()) {
                if (action instanceof AlterAction.RenameTo(TableName newName)) {
                    return List.of(new TableRename(alter.name(), newName));
                }
            }
        }
        return statement instanceof SchemaStatement.RenameTable rename ? rename.renames() : List.of();
    }

    private List<TableName> listDroppedNames() {
        return switch (statement) {
            case SchemaStatement.DropTable drop -> drop.names();
            case SchemaStatement.DropSequence drop -> drop.names();
            default -> List.of();
        };
    }
}
