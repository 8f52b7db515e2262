package io.blipdb.server.migration;

import static com.google.common.base.Preconditions.checkArgument;
import static io.blipdb.server.migration.Queries.executeStatement;
import static io.blipdb.server.migration.Queries.queryRows;
import static io.blipdb.sql.catalog.SqlQuoting.quoteIdentifier;
import static io.blipdb.sql.catalog.SqlQuoting.quoteString;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The definitions of the databases that are copied. Equal instances describe the same schema. */
record SourceSchema(List<String> databaseStatements, List<Definition> definitions) {
    private static final String OTHER_ENGINE_QUERY = """
            SELECT table_name, engine FROM information_schema.tables
            WHERE table_schema = ? AND table_type = 'BASE TABLE' AND engine <> 'InnoDB'""";
    private static final String TRIGGER_ORDER_QUERY =
            "SELECT trigger_name FROM information_schema.triggers WHERE trigger_schema = ? ORDER BY action_order";

    /** The statement {@code sql} creates {@code object}, in a session with {@code sqlMode} if that is known. */
    record Definition(
            SourceObject object, String sql, @Nullable String sqlMode) {
        boolean holdsRows() {
            return object.isTable() || object.kind().equals("SEQUENCE");
        }

        void createObject(Connection target) throws SQLException {
            target.setCatalog(object.database());
            executeStatement(
                    target, "SET sql_mode = " + quoteString(Objects.toString(sqlMode, "NO_AUTO_VALUE_ON_ZERO")));
            executeStatement(target, sql);
        }
    }

    /** Throws if an object may be hidden, or a table is outside the source's snapshots. */
    static SourceSchema readSchema(Connection source, List<String> databases) throws SQLException {
        checkArgument(SourceObject.canSeeAll(source), "the source may hide objects; %s", SourceObject.PRIVILEGE_ADVICE);
        List<String> databaseStatements = new ArrayList<>();
        List<Definition> definitions = new ArrayList<>();
        for (String database : databases) {
            databaseStatements.add(queryRows(source, "SHOW CREATE DATABASE " + quoteIdentifier(database))
                    .getFirst()
                    .getLast());
            List<List<String>> otherTables = queryRows(source, OTHER_ENGINE_QUERY, database);
            checkArgument(
                    otherTables.isEmpty(),
                    "only InnoDB has snapshots; convert these tables of %s: %s",
                    database,
                    otherTables);
            source.setCatalog(database);
            List<List<String>> triggers = queryRows(source, TRIGGER_ORDER_QUERY, database);
            List<SourceObject> objects = new ArrayList<>(SourceObject.listObjects(source, database));
            objects.sort(Comparator.comparingInt(
                    object -> object.kind().equals("TRIGGER") ? triggers.indexOf(List.of(object.name())) : -1));
            for (SourceObject object : objects) {
                Map<String, String> row = Queries.queryRecord(source, object.formatShowCreate());
                String sql = row.entrySet().stream()
                        .filter(column -> column.getKey().matches("create .*|sql original statement")
                                && !column.getValue().isEmpty())
                        .findFirst()
                        .orElseThrow(() -> new SQLException(
                                "this account cannot read the definition of " + object.formatSubject()))
                        .getValue();
                definitions.add(new Definition(object, sql, row.get("sql_mode")));
            }
        }
        return new SourceSchema(databaseStatements, definitions);
    }

    /** Returns this schema without what inserts change. */
    SourceSchema withoutCounters() {
        return new SourceSchema(
                databaseStatements,
                definitions.stream()
                        .map(definition -> new Definition(
                                definition.object(),
                                definition.sql().replaceFirst("(?m)^(\\) ENGINE=\\w+) AUTO_INCREMENT=\\d+", "$1"),
                                definition.sqlMode()))
                        .toList());
    }
}
