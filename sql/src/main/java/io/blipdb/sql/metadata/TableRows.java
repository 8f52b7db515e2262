package io.blipdb.sql.metadata;

import static io.blipdb.sql.metadata.MetadataSource.CATALOG_NAME;

import io.blipdb.replication.RangeEstimate;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SequenceState;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.planner.optimizer.UpdatableView;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows of SCHEMATA, TABLES, PARTITIONS and VIEWS. */
final class TableRows {
    /** MySQL reports this constant for every table. */
    private static final int DEFINITION_VERSION = 10;

    private TableRows() {}

    /** mysqldump --all-databases silently omits the databases that precede mysql unless that is listed too. */
    static void addDatabases(MetadataSource source, RowList rows) {
        for (Database database : source.catalog().getDatabases()) {
            if (Database.isAccessible(database.name(), source.getAccount())) {
                Collation collation = database.collation();
                rows.addRow(
                        CATALOG_NAME,
                        database.name(),
                        collation.getCharacterSet().getName(),
                        collation.getName(),
                        null,
                        false);
            }
        }
    }

    static void addTables(MetadataSource source, RowList rows) {
        Map<String, Runnable> additionsByName = new TreeMap<>();
        source.getTables()
                .forEach(table -> additionsByName.put(
                        getSortKey(table.getQualifiedName()), () -> addBaseTable(source, table, rows)));
        source.getViews()
                .forEach(view ->
                        additionsByName.put(getSortKey(view.name()), () -> addView(view.name(), "VIEW", "VIEW", rows)));
        // A dump would try to copy the tables of mysql.
        source.getSystemTableNames().stream()
                .filter(name -> !name.database().equals(Database.MYSQL))
                .forEach(name -> additionsByName.put(getSortKey(name), () -> addView(name, "SYSTEM VIEW", "", rows)));
        additionsByName.values().forEach(Runnable::run);
    }

    static void addViews(MetadataSource source, RowList rows) {
        for (View view : source.getViews()) {
            QualifiedName name = view.name();
            boolean showsDefinition = view.definer().equals(source.getAccount().name())
                    || (source.hasPrivilege(Privilege.SHOW_VIEW, name) && source.hasPrivilege(Privilege.SELECT, name));
            rows.addRow(
                    CATALOG_NAME,
                    name.database(),
                    name.name(),
                    showsDefinition ? view.queryText() : "",
                    Objects.requireNonNullElse(view.checkOption(), "NONE"),
                    UpdatableView.find(name, source.catalog()) != null,
                    view.definer().user() + "@" + view.definer().host(),
                    view.invokerSecurity() ? "INVOKER" : "DEFINER",
                    CharacterSet.UTF8MB4.getName(),
                    view.getReportedCollation().getName());
        }
    }

    /** A table without partitions has one row, in which the nine columns that describe a partition are NULL. */
    static void addPartitions(MetadataSource source, RowList rows) {
        for (Table table : source.getTables()) {
            RangeEstimate data = source.estimateIndex(table.getPrimaryIndex());
            List<@Nullable Object> row =
                    new ArrayList<>(List.of(CATALOG_NAME, table.getDatabaseName(), table.getName()));
            row.addAll(Arrays.asList(new Object[9]));
            row.addAll(List.of(
                    data.keyCount(),
                    data.sizeBytes() / Math.max(data.keyCount(), 1),
                    data.sizeBytes(),
                    0,
                    estimateIndexBytes(source, table),
                    0));
            rows.addRow(Arrays.copyOf(row.toArray(), countColumns("PARTITIONS")));
        }
    }

    private static long estimateIndexBytes(MetadataSource source, Table table) {
        return table.getIndexes().stream()
                .skip(1)
                .mapToLong(index -> source.estimateIndex(index).sizeBytes())
                .sum();
    }

    private static int countColumns(String systemTableName) {
        return SystemTables.getColumns(new QualifiedName(Database.INFORMATION_SCHEMA, systemTableName))
                .size();
    }

    private static String getSortKey(QualifiedName name) {
        return name.database() + "\0" + name.name();
    }

    private static void addBaseTable(MetadataSource source, Table table, RowList rows) {
        TableDefinition definition = table.getDefinition();
        RangeEstimate data = source.estimateIndex(table.getPrimaryIndex());

        rows.addRow(
                CATALOG_NAME,
                table.getDatabaseName(),
                table.getName(),
                getTableType(source, table),
                FeatureRows.ENGINE_NAME,
                DEFINITION_VERSION,
                "Dynamic",
                data.keyCount(),
                data.sizeBytes() / Math.max(data.keyCount(), 1),
                data.sizeBytes(),
                0,
                estimateIndexBytes(source, table),
                0,
                source.readAutoIncrement(table),
                Instant.ofEpochSecond(definition.creationEpochSecond()),
                null,
                null,
                definition.collation().getName(),
                null,
                "",
                definition.comment());
    }

    /**
     * A tool that expects MySQL silently skips a table of an unknown type, as mariadb-dump does. So only a client that may be
     * Hibernate gets SEQUENCE, and not from SHOW FULL TABLES, which has a name filter and from which Debezium takes its tables.
     */
    private static String getTableType(MetadataSource source, Table table) {
        return source.getSession().listsSequences()
                        && source.nameFilter().equals(NameFilter.ALL)
                        && SequenceState.isSequence(table)
                ? "SEQUENCE"
                : "BASE TABLE";
    }

    /** All columns between the type and the comment describe storage, which a view does not have. */
    private static void addView(QualifiedName name, String type, String comment, RowList rows) {
        int columnCount = countColumns("TABLES");
        Object[] row = Arrays.copyOf(new Object[] {CATALOG_NAME, name.database(), name.name(), type}, columnCount);
        row[columnCount - 1] = comment;
        rows.addRow(row);
    }
}
