package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.executeStatement;
import static io.blipdb.server.migration.Queries.queryRows;

import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.sql.error.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Creates the definitions of a copy on the cluster. */
record SchemaLoader(SourceSchema schema, RetryingSession cluster, Consumer<Finding> findings) {
    private static final String COLLATION_QUERY =
            "SELECT default_collation_name FROM information_schema.schemata WHERE schema_name = ?";

    /** Creates the databases, sequences and tables, and returns the tables. */
    List<SourceObject> createTables(Connection reader, ColumnLiterals literals) throws SQLException {
        for (String sql : schema.databaseStatements()) {
            createDatabase(sql);
        }
        List<SourceObject> tables = new ArrayList<>();
        // A table's default can use a sequence of any database.
        for (Definition definition : schema.definitions().stream()
                .filter(Definition::holdsRows)
                .sorted(Comparator.comparing(candidate -> candidate.object().isTable()))
                .toList()) {
            SourceObject object = definition.object();
            try {
                // A table's only warning is about its partitions, whose removal changes no row.
                var _ = createObject(literals.restoreLiterals(definition));
                if (object.isTable()) {
                    tables.add(object);
                } else {
                    copySequenceState(reader, object);
                }
            } catch (SQLException error) {
                throw object.describeFailure(error);
            }
        }
        return tables;
    }

    /** Creates the views and stored programs. A view can read a later one, so errors count once a pass has created nothing. */
    void createRemainingObjects() throws SQLException {
        List<SourceObject> objects =
                schema.definitions().stream().map(Definition::object).toList();
        List<Definition> remaining = new ArrayList<>(schema.definitions());
        remaining.removeIf(Definition::holdsRows);
        Map<String, String> collationsByDatabase = readCollations(remaining);
        List<Finding> failures = new ArrayList<>();
        do {
            failures.clear();
        } while (remaining.removeIf(definition -> {
            String subject = definition.object().formatSubject();
            try {
                createObject(definition)
                        .forEach(warning -> findings.accept(new Finding(Severity.DIFFERS, subject, warning)));
                MissingFunctions.listFindings(definition, objects).forEach(findings);
                return true;
            } catch (SQLException error) {
                failures.add(Finding.ofError(Severity.FAILS, subject, error));
                return false;
            }
        }));
        failures.forEach(findings);
        // A lost connection can have left a database with the collation of one of its programs.
        for (Map.Entry<String, String> entry : collationsByDatabase.entrySet()) {
            executeRepeatably(Definition.formatDatabaseAlteration(entry.getKey(), entry.getValue()));
        }
    }

    private Map<String, String> readCollations(List<Definition> definitions) throws SQLException {
        Map<String, String> collationsByDatabase = new HashMap<>();
        for (Definition definition : definitions) {
            String database = definition.object().database();
            if (!collationsByDatabase.containsKey(database)) {
                collationsByDatabase.put(
                        database,
                        cluster.executeRequest(connection -> queryRows(connection, COLLATION_QUERY, database))
                                .getFirst()
                                .getFirst());
            }
        }
        return collationsByDatabase;
    }

    private void createDatabase(String sql) throws SQLException {
        try {
            executeRepeatably(sql);
        } catch (SQLException error) {
            if (!cluster.isRepeating() || error.getErrorCode() != ErrorCode.DB_CREATE_EXISTS.getNumber()) {
                throw error;
            }
        }
    }

    /** Returns the warnings. An attempt whose connection was lost may have created the object. */
    private List<String> createObject(Definition definition) throws SQLException {
        SourceObject object = definition.object();
        return cluster.executeRequest(connection -> {
            if (cluster.isRepeating() && !object.kind().equals("EVENT")) {
                executeStatement(connection, "DROP %s IF EXISTS %s".formatted(object.kind(), object.formatName()));
            }
            return definition.createObject(connection);
        });
    }

    /** SETVAL would ignore a position before the start, which a sequence reaches by a cycle or a restart. */
    private void copySequenceState(Connection reader, SourceObject sequence) throws SQLException {
        SequencePosition position = SequencePosition.readPosition(reader, sequence);
        executeRepeatably("UPDATE %s SET next_not_cached_value = %d, cycle_count = %d"
                .formatted(sequence.formatName(), position.nextValue(), position.cycleCount()));
    }

    private void executeRepeatably(String sql) throws SQLException {
        cluster.executeRequest(connection -> {
            executeStatement(connection, sql);
            return true;
        });
    }
}
