package io.blipdb.sql.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CaseFormat;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.ProgramOrigin;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.Trigger;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.ProgramVariable;
import io.blipdb.sql.parser.tree.ShowStatement;
import io.blipdb.sql.parser.tree.TriggerEvent;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.routine.DefinitionText;
import io.blipdb.sql.type.SqlType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows about stored programs, for information_schema and SHOW CREATE. */
final class ProgramRows {
    private static final int TYPE_FIELD_COUNT = 9;

    private ProgramRows() {}

    static void addRoutines(MetadataSource source, RowList rows) {
        for (Routine routine : listVisibleRoutines(source)) {
            QualifiedName name = routine.name();
            ProgramOrigin origin = routine.origin();
            SqlType returnType = routine.returnType();

            rows.addJoinedRow(
                    Arrays.asList(
                            name.name(),
                            MetadataSource.CATALOG_NAME,
                            name.database(),
                            name.name(),
                            routine.kind().name()),
                    returnType == null
                            ? Arrays.asList(Arrays.copyOf(new Object[] {""}, TYPE_FIELD_COUNT))
                            : ColumnRows.describeType(returnType),
                    Arrays.asList(
                            "SQL",
                            canReadDefinition(source.getAccount(), routine) ? routine.bodyText() : null,
                            null,
                            "SQL",
                            "SQL",
                            routine.deterministic(),
                            routine.dataAccess(),
                            null,
                            routine.invokerSecurity() ? "INVOKER" : "DEFINER",
                            Instant.ofEpochSecond(origin.creationEpochSecond()),
                            Instant.ofEpochSecond(routine.alterationEpochSecond()),
                            origin.sqlMode(),
                            routine.comment(),
                            formatDefiner(origin)),
                    describeEncodings(origin));
        }
    }

    static void addParameters(MetadataSource source, RowList rows) {
        for (Routine routine : listVisibleRoutines(source)) {
            SqlType returnType = routine.returnType();
            if (returnType != null) {
                addParameter(routine, 0, null, returnType, rows);
            }
            CompiledProgram program = CompiledProgram.ofRoutine(routine);
            for (int slot = 0; slot < program.getParameterCount(); slot++) {
                addParameter(
                        routine,
                        slot + 1,
                        program.getBody().variables().get(slot),
                        program.getVariableTypes().get(slot),
                        rows);
            }
        }
    }

    static void addTriggers(MetadataSource source, RowList rows) {
        for (Table table : source.getTables()) {
            if (source.hasPrivilege(Privilege.TRIGGER, table.getQualifiedName())) {
                Stream.of(TriggerEvent.values()).forEach(event -> addTriggers(table, event, rows));
            }
        }
    }

    static ShowPlan planCreate(ShowStatement.ShowCreateProgram show, PlanningContext planning) {
        QualifiedName name = new NameResolver(planning.getDefaultDatabase()).resolveTable(show.name());
        Catalog catalog = planning.getCatalog();
        boolean isTrigger = show.kind() == ProgramKind.TRIGGER;
        String label = CaseFormat.UPPER_UNDERSCORE.to(
                CaseFormat.UPPER_CAMEL, show.kind().name());
        List<ResultColumn> columns = new ArrayList<>(ShowPlanner.createTextColumns(
                label,
                "sql_mode",
                isTrigger ? "SQL Original Statement" : "Create " + label,
                "character_set_client",
                "collation_connection",
                "Database Collation"));
        if (isTrigger) {
            columns.add(new ResultColumn("Created", SqlType.TIMESTAMP));
        }
        return new ShowPlan(ExecutableStatement.Kind.READ, columns, (context, rows) -> {
            Account reader = context.getSessionMetadata().getAccount();
            if (isTrigger) {
                addTriggerDefinition(name, catalog, reader, rows);
            } else {
                addRoutineDefinition(show.kind(), name, catalog, reader, rows);
            }
        });
    }

    private static void addRoutineDefinition(
            ProgramKind kind, QualifiedName name, Catalog catalog, Account reader, RowList rows) {
        Routine routine = catalog.findRoutine(kind, name);
        if (routine == null || !isVisible(reader, routine)) {
            throw new SqlException(ErrorCode.SP_DOES_NOT_EXIST, kind, name.name());
        }
        String definition = canReadDefinition(reader, routine)
                ? DefinitionText.formatRoutine(
                        routine, SqlQuoting.quoteIdentifier(routine.name().name()))
                : null;
        rows.addJoinedRow(
                Arrays.asList(routine.name().name(), routine.origin().sqlMode(), definition),
                describeEncodings(routine.origin()));
    }

    private static void addTriggerDefinition(QualifiedName name, Catalog catalog, Account reader, RowList rows) {
        Table table = catalog.findTriggerTable(name);
        if (table == null) {
            throw new SqlException(ErrorCode.TRG_DOES_NOT_EXIST);
        }
        if (!reader.hasPrivilege(Privilege.TRIGGER, new PrivilegeScope(table.getDatabaseName(), table.getName()))) {
            throw new SqlException(ErrorCode.SPECIFIC_ACCESS_DENIED_ERROR, Privilege.TRIGGER);
        }
        Trigger trigger = requireNonNull(table.findTrigger(name.name()));
        rows.addJoinedRow(
                List.of(
                        trigger.name(),
                        trigger.origin().sqlMode(),
                        DefinitionText.formatTrigger(
                                trigger,
                                SqlQuoting.quoteIdentifier(trigger.name()),
                                SqlQuoting.quoteIdentifier(table.getName()),
                                "")),
                describeEncodings(trigger.origin()),
                List.of(Instant.ofEpochSecond(trigger.origin().creationEpochSecond())));
    }

    private static void addTriggers(Table table, TriggerEvent event, RowList rows) {
        int position = 0;
        for (Trigger trigger : table.getDefinition().triggers()) {
            if (trigger.event() == event) {
                ProgramOrigin origin = trigger.origin();
                rows.addJoinedRow(
                        Arrays.asList(
                                MetadataSource.CATALOG_NAME,
                                table.getDatabaseName(),
                                trigger.name(),
                                event.getOperation(),
                                MetadataSource.CATALOG_NAME,
                                table.getDatabaseName(),
                                table.getName(),
                                ++position,
                                null,
                                trigger.bodyText(),
                                "ROW",
                                event.getTiming(),
                                null,
                                null,
                                "OLD",
                                "NEW",
                                Instant.ofEpochSecond(origin.creationEpochSecond()),
                                origin.sqlMode(),
                                formatDefiner(origin)),
                        describeEncodings(origin));
            }
        }
    }

    private static void addParameter(
            Routine routine, int position, @Nullable ProgramVariable parameter, SqlType type, RowList rows) {
        rows.addJoinedRow(
                Arrays.asList(
                        MetadataSource.CATALOG_NAME,
                        routine.name().database(),
                        routine.name().name(),
                        position,
                        parameter == null ? null : parameter.role().name(),
                        parameter == null ? null : parameter.name()),
                ColumnRows.describeType(type),
                List.of(routine.kind().name()));
    }

    private static List<Routine> listVisibleRoutines(MetadataSource source) {
        return source.catalog().getRoutines().stream()
                .filter(routine -> isVisible(source.getAccount(), routine))
                .toList();
    }

    private static boolean isVisible(Account reader, Routine routine) {
        return canReadDefinition(reader, routine)
                || Stream.of(Privilege.EXECUTE, Privilege.ALTER_ROUTINE, Privilege.CREATE_ROUTINE)
                        .anyMatch(privilege -> reader.hasPrivilege(privilege, routine.getPrivilegeScope()));
    }

    private static boolean canReadDefinition(Account reader, Routine routine) {
        return reader.name().equals(routine.origin().definer())
                || reader.hasPrivilege(Privilege.SELECT, PrivilegeScope.GLOBAL);
    }

    private static String formatDefiner(ProgramOrigin origin) {
        return origin.definer().user() + "@" + origin.definer().host();
    }

    private static List<String> describeEncodings(ProgramOrigin origin) {
        return List.of(
                origin.clientCharacterSet().getName(),
                origin.connectionCollation().getName(),
                origin.databaseCollation().getName());
    }
}
