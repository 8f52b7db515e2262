package io.blipdb.sql.ddl;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.Trigger;
import io.blipdb.sql.ddl.table.Identifiers;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ProgramDefinition;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.routine.DefinitionText;
import java.util.ArrayList;
import java.util.List;

/** CREATE and DROP TRIGGER. Both rewrite the table's descriptor, which every transaction that writes the table certifies. */
final class TriggerStatements {
    private TriggerStatements() {}

    static void createTrigger(ProgramDefinition.CreateTrigger statement, DefinitionContext context) {
        Identifiers.checkName(statement.name().name(), ErrorCode.SP_WRONG_NAME);
        ProgramStatements.checkNames(statement.body(), context);
        QualifiedName name = context.names().resolveTable(statement.name());
        TableName written = statement.table();
        QualifiedName tableName = context.authorizeTable(
                written.database() == null ? new TableName(name.database(), written.name()) : written,
                Privilege.TRIGGER);

        Runnable noteWriter = context.computeEdit(editor -> {
            Catalog catalog = editor.getOriginalCatalog();
            Table table = catalog.getTable(tableName);
            if (!tableName.database().equals(name.database())) {
                throw new SqlException(ErrorCode.TRG_IN_WRONG_SCHEMA);
            }
            Table owner = catalog.findTriggerTable(name);
            if (owner != null && statement.ifExists() != SchemaStatement.ExistingTableAction.REPLACE) {
                if (statement.ifExists() == SchemaStatement.ExistingTableAction.FAIL) {
                    throw new SqlException(ErrorCode.TRG_ALREADY_EXISTS);
                }
                if (!owner.equals(table)) {
                    throw new SqlException(
                            ErrorCode.IF_NOT_EXISTS_UNSUPPORTED_TRG_EXISTS_ON_DIFFERENT_TABLE,
                            name.database(),
                            name.name());
                }
                return () -> context.addNote(
                        ErrorCode.WARN_TRG_ALREADY_EXISTS, name.name(), name.database(), table.getName());
            }
            if (owner != null && !owner.equals(table)) {
                throw new SqlException(ErrorCode.TRG_ALREADY_EXISTS);
            }
            var trigger = new Trigger(
                    name.name(),
                    statement.event(),
                    statement.body().text(),
                    context.createProgramOrigin(statement.definer(), name.database(), editor));
            // Compiling the stored text checks its types and its columns of OLD and NEW.
            CompiledProgram program = CompiledProgram.ofTrigger(trigger, table);
            List<Trigger> triggers = listOtherTriggers(table, name.name());
            triggers.add(choosePosition(statement, triggers, table), trigger);
            editor.putTable(new Table(table.getDefinition().withTriggers(triggers)));
            context.logProgram(
                    editor,
                    program,
                    () -> ProgramStatements.formatCreation(
                            formatDefinition(statement, trigger), owner != null, editor));
            return () -> ProgramStatements.noteMissingDefiner(trigger.origin().definer(), catalog, context);
        });
        noteWriter.run();
    }

    static void dropTrigger(ProgramDefinition.DropProgram statement, DefinitionContext context) {
        QualifiedName name = context.names().resolveTable(statement.name());
        boolean existed = context.computeEdit(editor -> {
            Table table = editor.getOriginalCatalog().findTriggerTable(name);
            if (table != null) {
                var _ = context.authorizeTable(new TableName(name.database(), table.getName()), Privilege.TRIGGER);
                editor.putTable(new Table(table.getDefinition().withTriggers(listOtherTriggers(table, name.name()))));
            }
            return table != null;
        });
        if (!existed) {
            context.reportCondition(statement.ifExists(), ErrorCode.TRG_DOES_NOT_EXIST, name.name());
        }
    }

    private static List<Trigger> listOtherTriggers(Table table, String name) {
        List<Trigger> triggers = new ArrayList<>(table.getDefinition().triggers());
        triggers.remove(table.findTrigger(name));
        return triggers;
    }

    private static int choosePosition(ProgramDefinition.CreateTrigger statement, List<Trigger> triggers, Table table) {
        ProgramDefinition.TriggerOrder order = statement.order();
        if (order == null) {
            return triggers.size();
        }
        int position = triggers.indexOf(table.findTrigger(order.otherName()));
        if (position < 0 || triggers.get(position).event() != statement.event()) {
            throw new SqlException(ErrorCode.REFERENCED_TRG_DOES_NOT_EXIST, order.otherName());
        }
        return order.follows() ? position + 1 : position;
    }

    private static String formatDefinition(ProgramDefinition.CreateTrigger statement, Trigger trigger) {
        ProgramDefinition.TriggerOrder order = statement.order();
        return DefinitionText.formatTrigger(
                trigger,
                ProgramStatements.quoteName(statement.name()),
                ProgramStatements.quoteName(statement.table()),
                order == null
                        ? ""
                        : (order.follows() ? "FOLLOWS " : "PRECEDES ") + SqlQuoting.quoteIdentifier(order.otherName())
                                + " ");
    }
}
