package io.blipdb.sql.session.command;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.CatalogService;
import io.blipdb.sql.ddl.SelectedColumns;
import io.blipdb.sql.ddl.table.TableDraft;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.RowSink;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.ProgramDefinition;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableOptions;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.session.temporary.TemporaryTables;
import io.blipdb.sql.type.Collation;
import java.util.List;
import java.util.function.Function;

/** Plans the schema statements that concern temporary tables, and passes all others to {@code catalogService}. */
public final class TemporaryTablePlanner {
    private final PlanningContext planning;
    private final CatalogService catalogService;
    private final Catalog catalog;
    private final NameResolver names;

    public TemporaryTablePlanner(PlanningContext planning, CatalogService catalogService) {
        this.planning = planning;
        this.catalogService = catalogService;
        catalog = planning.getCatalog();
        names = new NameResolver(planning.getDefaultDatabase());
    }

    public ExecutableStatement planStatement(SchemaStatement statement) {
        return switch (statement) {
            case SchemaStatement.CreateTable create when create.temporary() -> planCreate(create);
            case SchemaStatement.CreateTableLike create when create.temporary() -> planCreateLike(create);
            case SchemaStatement.DropTable drop
            when drop.temporary() || drop.names().stream().anyMatch(this::isTemporary) -> planDrop(drop);
            case SchemaStatement.TruncateTable(TableName name) when isTemporary(name) -> planTruncate(getTable(name));
            case SchemaStatement.AlterTable alter when isTemporary(alter.name()) -> planAlter(alter);
            case SchemaStatement.DefineProgram(ProgramDefinition.CreateTrigger create)
            when planning.getDefaultDatabase() != null && isTemporary(create.table()) ->
                throw new SqlException(
                        ErrorCode.TRG_ON_VIEW_OR_TEMP_TABLE, create.table().name());
            default -> planPermanentDefinition(statement);
        };
    }

    private ExecutableStatement planPermanentDefinition(SchemaStatement statement) {
        ExecutableStatement plan = catalogService.plan(statement, planning);
        return statement instanceof SchemaStatement.MaintainTable
                ? plan
                : new LockedDefinition(statement, plan, names, catalog);
    }

    private ExecutableStatement planCreate(SchemaStatement.CreateTable create) {
        QualifiedName name = authorizeCreation(create.name());
        Collation collation = catalog.getDatabase(name.database()).collation();
        SelectedColumns selection = create.query() == null ? null : SelectedColumns.describe(create.query(), planning);
        Function<EvaluationContext, TableDraft> draftFactory = context -> {
            TableDraft draft = new TableDraft(name, collation);
            draft.addDefinition(create, selection == null ? List.of() : selection.columns(), context);
            return draft;
        };
        if (selection != null
                && create.ifExists() == SchemaStatement.ExistingTableAction.REPLACE
                && isTemporary(create.name())) {
            throw SqlException.unsupported("CREATE OR REPLACE ... SELECT of an existing temporary table");
        }
        // The new table would hide the other one from its own query.
        if (selection != null
                && !isTemporary(create.name())
                && (catalog.findTable(name) != null || catalog.findView(name) != null)) {
            throw SqlException.unsupported("CREATE TEMPORARY TABLE ... SELECT under the name of a table or view");
        }
        return new CreateTemporaryTable(
                name,
                create.ifExists(),
                draftFactory,
                create.options(),
                selection == null ? null : selection.createInsert(create));
    }

    private ExecutableStatement planCreateLike(SchemaStatement.CreateTableLike create) {
        QualifiedName name = authorizeCreation(create.name());
        planning.requireTablePrivilege(Privilege.SELECT, names.resolveTable(create.source()), List.of());
        Table source = getTable(create.source());
        return new CreateTemporaryTable(
                name, create.ifExists(), _ -> TableDraft.copyOf(source, name), TableOptions.NONE, null);
    }

    private ExecutableStatement planDrop(SchemaStatement.DropTable drop) {
        List<Table> tables = drop.names().stream()
                .filter(this::isTemporary)
                .map(this::getTable)
                .distinct()
                .toList();
        List<TableName> otherNames =
                drop.names().stream().filter(name -> !isTemporary(name)).toList();
        if (drop.temporary() && !drop.ifExists() && !otherNames.isEmpty()) {
            throw new SqlException(ErrorCode.BAD_TABLE_ERROR, names.resolveTable(otherNames.getFirst()));
        }
        ExecutableStatement otherDrop = drop.temporary() || otherNames.isEmpty()
                ? null
                : planPermanentDefinition(new SchemaStatement.DropTable(otherNames, false, drop.ifExists()));
        return new SessionCommand(
                otherDrop == null ? ExecutableStatement.Kind.LOCAL : ExecutableStatement.Kind.DEFINITION,
                !drop.temporary(),
                context -> {
                    if (otherDrop != null) {
                        otherDrop.execute(context, (RowSink) _ -> {});
                    }
                    tables.forEach(context.getState().getTemporaryTables()::dropTable);
                });
    }

    /** As in MySQL, a new name needs the privileges of a base table with that name. */
    private ExecutableStatement planAlter(SchemaStatement.AlterTable alter) {
        for (AlterAction action : alter.actions()) {
            if (action instanceof AlterAction.RenameTo(TableName newName)) {
                QualifiedName name = names.resolveTable(newName);
                planning.requirePrivilege(RequiredPrivilege.ofTable(Privilege.INSERT, name.database(), name.name()));
                planning.requirePrivilege(RequiredPrivilege.ofTable(Privilege.CREATE, name.database(), name.name()));
            }
        }
        var alteration = new TemporaryTableAlteration(getTable(alter.name()), alter.actions(), names);
        return new SessionCommand(ExecutableStatement.Kind.LOCAL, true, (context, sink) -> {
            for (AlterAction action : alter.actions()) {
                if (action instanceof AlterAction.RenameTo(TableName newName)) {
                    checkDatabase(names.resolveTable(newName));
                }
            }
            long rowCount = alteration.execute(context);
            sink.setUpdateResult(rowCount, rowCount, 0, "Records: " + rowCount + "  Duplicates: 0  Warnings: 0");
        });
    }

    private static ExecutableStatement planTruncate(Table table) {
        return SessionCommand.afterCommit(context -> {
            TemporaryTables tables = context.getState().getTemporaryTables();
            tables.dropTable(table);
            tables.addTable(TableDraft.of(table).build(null, tables::allocateId), TemporaryTables.createSequence(null));
        });
    }

    private QualifiedName authorizeCreation(TableName tableName) {
        QualifiedName name = names.resolveTable(tableName);
        planning.requirePrivilege(RequiredPrivilege.ofDatabase(Privilege.CREATE_TEMPORARY_TABLES, name.database()));
        checkDatabase(name);
        return name;
    }

    private void checkDatabase(QualifiedName name) {
        if (Database.isSystemName(catalog.getDatabase(name.database()).name())) {
            throw SqlException.unsupported("temporary tables in a system database");
        }
    }

    private boolean isTemporary(TableName name) {
        return catalog.findTemporaryTable(names.resolveTable(name)) != null;
    }

    private Table getTable(TableName name) {
        return catalog.getTable(names.resolveTable(name));
    }
}
