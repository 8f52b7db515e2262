package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.queryRows;
import static io.blipdb.server.migration.Queries.quoteName;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** A table, view, sequence, routine, trigger or event of a server. {@code kind} is its word in SHOW CREATE. */
record SourceObject(String kind, String database, String name) {
    static final String PRIVILEGE_ADVICE = "grant SELECT, SHOW VIEW, TRIGGER and EVENT on *.* to this account itself";

    private static final ImmutableSet<String> SYSTEM_DATABASES =
            ImmutableSet.of("information_schema", "mysql", "performance_schema", "sys");
    private static final String OBJECT_QUERY = """
            SELECT IF(table_type IN ('VIEW', 'SEQUENCE'), table_type, 'TABLE'), table_name FROM information_schema.tables WHERE table_schema = ?
            UNION ALL SELECT routine_type, routine_name FROM information_schema.routines WHERE routine_schema = ?
            UNION ALL SELECT 'TRIGGER', trigger_name FROM information_schema.triggers WHERE trigger_schema = ?
            UNION ALL SELECT 'EVENT', event_name FROM information_schema.events WHERE event_schema = ?
            ORDER BY 1, 2""";
    private static final String PRIVILEGE_QUERY = """
            SELECT privilege_type FROM information_schema.user_privileges
            WHERE REPLACE(grantee, '''', '') = CURRENT_USER() AND privilege_type IN ('SELECT', 'TRIGGER', 'EVENT')""";

    /** Returns {@code requestedNames}, or if there are none, all but the system databases. */
    static List<String> selectDatabases(Connection server, List<String> requestedNames) throws SQLException {
        return requestedNames.isEmpty()
                ? queryRows(server, "SHOW DATABASES").stream()
                        .map(List::getFirst)
                        .filter(name -> !SYSTEM_DATABASES.contains(name))
                        .toList()
                : requestedNames.stream().distinct().toList();
    }

    static boolean canSeeAll(Connection server) throws SQLException {
        return queryRows(server, PRIVILEGE_QUERY).size() >= 3;
    }

    static List<SourceObject> listObjects(Connection server, String database) throws SQLException {
        return queryRows(server, OBJECT_QUERY, database, database, database, database).stream()
                .map(row -> new SourceObject(row.getFirst(), database, row.getLast()))
                .toList();
    }

    boolean isTable() {
        return kind.equals("TABLE");
    }

    boolean isSequence() {
        return kind.equals("SEQUENCE");
    }

    String formatName() {
        return quoteName(database, name);
    }

    String formatSubject() {
        return Ascii.toLowerCase(kind) + " " + formatName();
    }

    SQLException describeFailure(SQLException error) {
        return new SQLException(formatSubject() + ": " + Finding.formatError(error), error);
    }

    String formatShowCreate() {
        return "SHOW CREATE " + kind + " " + formatName();
    }
}
