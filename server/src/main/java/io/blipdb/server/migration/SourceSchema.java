package io.blipdb.server.migration;

import static com.google.common.base.Preconditions.checkArgument;
import static io.blipdb.server.migration.Queries.queryRows;
import static io.blipdb.sql.catalog.SqlQuoting.quoteIdentifier;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The definitions of the databases that are copied. Equal instances describe the same schema. */
record SourceSchema(List<String> databaseStatements, List<Definition> definitions) {
    private static final String OTHER_ENGINE_QUERY = """
            SELECT table_name, engine FROM information_schema.tables
            WHERE table_schema = ? AND table_type = 'BASE TABLE' AND engine <> 'InnoDB'""";
    private static final String TRIGGER_ORDER_QUERY =
            "SELECT trigger_name FROM information_schema.triggers WHERE trigger_schema = ? ORDER BY action_order";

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
                definitions.add(Definition.readDefinition(source, object));
            }
        }
        return new SourceSchema(databaseStatements, definitions);
    }

    /** Returns this schema without what inserts change. */
    SourceSchema withoutCounters() {
        return new SourceSchema(
                databaseStatements,
                definitions.stream()
                        .map(definition -> definition.withSql(
                                definition.sql().replaceFirst("(?m)^(\\) ENGINE=\\w+) AUTO_INCREMENT=\\d+", "$1")))
                        .toList());
    }
}
