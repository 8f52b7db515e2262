package io.blipdb.sql.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.VirtualTable;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The tables of information_schema, performance_schema and mysql. Their columns are in system-tables.properties. */
public final class SystemTables {
    private static final int VARCHAR_LENGTH = 256;
    private static final ImmutableMap<QualifiedName, List<ResultColumn>> COLUMNS = readColumns();

    private SystemTables() {}

    /** Returns the system table with the case-insensitive {@code name}, or null. */
    public static @Nullable VirtualTable findTable(QualifiedName name, PlanningContext planning) {
        QualifiedName canonicalName = findName(name);
        return canonicalName == null ? null : createTable(canonicalName, planning, NameFilter.ALL);
    }

    static @Nullable QualifiedName findName(QualifiedName name) {
        if (!Database.isSystemName(name.database())) {
            return null;
        }
        return getNames().stream()
                .filter(candidate -> candidate.toString().equalsIgnoreCase(name.toString()))
                .findFirst()
                .orElse(null);
    }

    static Set<QualifiedName> getNames() {
        return COLUMNS.keySet();
    }

    static List<ResultColumn> getColumns(QualifiedName name) {
        return requireNonNull(COLUMNS.get(name), name.name());
    }

    /** Returns the table, restricted to the rows about the tables and views that pass {@code nameFilter}. */
    static VirtualTable createTable(QualifiedName name, PlanningContext planning, NameFilter nameFilter) {
        BiConsumer<MetadataSource, RowList> localProducer = findLocalProducer(Ascii.toUpperCase(name.name()));
        BiConsumer<MetadataSource, RowList> producer =
                localProducer != null ? localProducer : getCatalogProducer(name.name());
        Catalog catalog = planning.getCatalog();
        TransactionManager manager = planning.getTransactionManager();
        return new VirtualTable() {
            @Override
            public List<ResultColumn> getColumns() {
                return SystemTables.getColumns(name);
            }

            @Override
            public boolean isLocal() {
                return localProducer != null;
            }

            @Override
            public @Nullable RequiredPrivilege findRequiredPrivilege() {
                return name.database().equals(Database.MYSQL)
                        ? RequiredPrivilege.ofTable(Privilege.SELECT, name.database(), name.name())
                        : null;
            }

            @Override
            public List<@Nullable Object[]> getRows(StatementContext context) {
                if (!isLocal()) {
                    context.admitHeavyWork();
                }
                RowList rows = new RowList();
                producer.accept(new MetadataSource(catalog, manager, context, nameFilter), rows);
                return rows.getRows();
            }
        };
    }

    private static @Nullable BiConsumer<MetadataSource, RowList> findLocalProducer(String upperCaseName) {
        return switch (upperCaseName) {
            case "GLOBAL_STATUS" ->
                (source, rows) -> NodeRows.addVariables(source.getSession().getStatusVariables(true), rows);
            case "SESSION_STATUS" ->
                (source, rows) -> NodeRows.addVariables(source.getSession().getStatusVariables(false), rows);
            case "GLOBAL_VARIABLES" ->
                (source, rows) -> NodeRows.addVariables(source.getSession().getSystemVariables(true), rows);
            case "SESSION_VARIABLES" ->
                (source, rows) -> NodeRows.addVariables(source.getSession().getSystemVariables(false), rows);
            case "USER_VARIABLES_BY_THREAD" -> NodeRows::addUserVariables;
            case "PROCESSLIST" -> NodeRows::addConnections;
            case "BLIPDB_SCHEMA_CHANGES" -> NodeRows::addSchemaChanges;
            case "EVENTS_STATEMENTS_SUMMARY_BY_DIGEST" -> ActivityRows::addDigests;
            case "INNODB_TRX" -> ActivityRows::addTransactions;
            case "DATA_LOCK_WAITS" -> ActivityRows::addLockWaits;
            case "BLIPDB_HOT_KEYS" -> HotKeyRows::addHotKeys;
            // No table has compressed pages. Exporters read these, and must not wait for the group.
            case "INNODB_CMP", "INNODB_CMPMEM" -> (_, _) -> {};
            case "CHARACTER_SETS" -> (_, rows) -> FeatureRows.addCharacterSets(rows);
            case "COLLATIONS" -> (_, rows) -> FeatureRows.addCollations(rows);
            case "COLLATION_CHARACTER_SET_APPLICABILITY" -> (_, rows) -> FeatureRows.addCollationApplicability(rows);
            case "ENGINES" -> (_, rows) -> FeatureRows.addEngines(rows);
            case "KEYWORDS" -> (_, rows) -> FeatureRows.addKeywords(rows);
            case "PLUGINS" -> (_, rows) -> FeatureRows.addPlugins(rows);
            default -> null;
        };
    }

    /** The tables that have no case describe features that do not exist here, such as events, and are empty. */
    private static BiConsumer<MetadataSource, RowList> getCatalogProducer(String name) {
        return switch (name) {
            case "persisted_variables" ->
                (source, rows) -> NodeRows.addVariables(source.catalog().getGlobalVariables(), rows);
            case "SCHEMATA" -> TableRows::addDatabases;
            case "TABLES" -> TableRows::addTables;
            case "PARTITIONS" -> TableRows::addPartitions;
            case "VIEWS" -> TableRows::addViews;
            case "COLUMNS" -> ColumnRows::addColumns;
            case "STATISTICS" -> ConstraintRows::addIndexParts;
            case "TABLE_CONSTRAINTS" -> ConstraintRows::addConstraints;
            case "KEY_COLUMN_USAGE" -> ConstraintRows::addKeyColumns;
            case "REFERENTIAL_CONSTRAINTS" -> ConstraintRows::addForeignKeys;
            case "CHECK_CONSTRAINTS" -> ConstraintRows::addChecks;
            case "USER_PRIVILEGES" -> (source, rows) -> AccountRows.addPrivileges(source, Privilege.Level.GLOBAL, rows);
            case "SCHEMA_PRIVILEGES" ->
                (source, rows) -> AccountRows.addPrivileges(source, Privilege.Level.DATABASE, rows);
            case "TABLE_PRIVILEGES" -> (source, rows) -> AccountRows.addPrivileges(source, Privilege.Level.TABLE, rows);
            case "COLUMN_PRIVILEGES" -> AccountRows::addColumnPrivileges;
            case "ROUTINES" -> ProgramRows::addRoutines;
            case "PARAMETERS" -> ProgramRows::addParameters;
            case "TRIGGERS" -> ProgramRows::addTriggers;
            case "procs_priv" -> AccountRows::addRoutinePrivileges;
            case "role_edges" -> AccountRows::addRoleGrants;
            case "user" -> AccountRows::addUsers;
            default -> (_, _) -> {};
        };
    }

    private static ImmutableMap<QualifiedName, List<ResultColumn>> readColumns() {
        ImmutableMap.Builder<QualifiedName, List<ResultColumn>> columns = ImmutableMap.builder();
        ColumnListResource.readLists("system-tables.properties").forEach((key, elements) -> {
            List<String> nameParts = Splitter.on('.').splitToList(key);
            columns.put(
                    new QualifiedName(nameParts.getFirst(), nameParts.getLast()),
                    elements.stream()
                            .map(element -> new ResultColumn(element.name(), getType(element)))
                            .toList());
        });
        return columns.buildOrThrow();
    }

    private static SqlType getType(ColumnListResource.Element column) {
        return switch (column.attribute()) {
            case "integer" -> SqlType.BIGINT;
            case "unsigned" -> SqlType.BIGINT_UNSIGNED;
            case "timestamp" -> SqlType.TIMESTAMP;
            case "datetime" -> SqlType.DATETIME;
            case "json" -> SqlType.JSON;
            case "text" -> SqlType.ofText(SqlType.LONG_LOB_BYTES, Collation.UTF8MB3_GENERAL_CI);
            case "text_bin" -> SqlType.ofText(SqlType.LONG_LOB_BYTES, Collation.UTF8MB3_BIN);
            case "varchar_bin" -> SqlType.ofVarchar(VARCHAR_LENGTH, Collation.UTF8MB3_BIN);
            default -> SqlType.ofVarchar(VARCHAR_LENGTH, Collation.UTF8MB3_GENERAL_CI);
        };
    }
}
