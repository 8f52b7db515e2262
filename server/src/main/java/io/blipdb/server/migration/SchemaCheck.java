package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.executeStatement;
import static io.blipdb.server.migration.Queries.queryRows;
import static io.blipdb.server.migration.Queries.quoteName;
import static io.blipdb.sql.catalog.SqlQuoting.quoteIdentifier;

import com.google.common.collect.ImmutableSet;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.sql.error.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Executes the source's definitions and accounts on the scratch database {@code target}. */
record SchemaCheck(Connection source, Connection target, Consumer<Finding> findings) {
    private static final String EXPRESSION_DEFAULT_QUERY = """
            SELECT column_name FROM information_schema.columns
            WHERE table_schema = ? AND table_name = ? AND extra LIKE '%DEFAULT_GENERATED%' ORDER BY ordinal_position""";
    private static final ImmutableSet<String> PROGRAM_KINDS = ImmutableSet.of("PROCEDURE", "FUNCTION", "TRIGGER");

    private static final ImmutableSet<String> SYSTEM_USERS = ImmutableSet.of(
            "root", "mysql", "mariadb.sys", "mysql.infoschema", "mysql.session", "mysql.sys", "debian-sys-maint");

    record LoadedTable(String database, String name) {
        String formatName() {
            return quoteName(database, name);
        }
    }

    private record Definition(String subject, String database, String sql) {}

    /** Returns the tables that the scratch database has accepted. */
    List<LoadedTable> loadDatabases(List<String> databases) throws SQLException {
        if (!SourceObject.canSeeAll(source)) {
            findings.accept(new Finding(Severity.UNCHECKED, "hidden objects", SourceObject.PRIVILEGE_ADVICE));
        }
        List<LoadedTable> tables = new ArrayList<>();
        List<Definition> views = new ArrayList<>();
        for (String database : databases) {
            String quotedName = quoteIdentifier(database);
            if (!loadStatement(
                    "database " + quotedName,
                    queryRows(source, "SHOW CREATE DATABASE " + quotedName)
                            .getFirst()
                            .getLast())) {
                executeStatement(target, "CREATE DATABASE IF NOT EXISTS " + quotedName);
            }
            target.setCatalog(database);
            source.setCatalog(database);
            for (SourceObject object : SourceObject.listObjects(source, database)) {
                String kind = object.kind();
                String subject = object.formatSubject();
                for (String sql : readStatements(subject, object.formatShowCreate(), "CREATE ")) {
                    reportMariaDbDifferences(subject, sql);
                    if (kind.equals("VIEW")) {
                        views.add(new Definition(subject, database, sql));
                    } else if (PROGRAM_KINDS.contains(kind)) {
                        loadProgram(kind, quoteName(database, object.name()), subject, sql);
                    } else if (loadStatement(subject, sql) && kind.equals("TABLE")) {
                        tables.add(new LoadedTable(database, object.name()));
                        reportExpressionDefaults(subject, tables.getLast());
                    }
                }
            }
        }
        loadViews(views);
        return tables;
    }

    /** A program is parsed in the SQL mode of its creation. A trigger is dropped again, because a dump loads the rows before it. */
    private void loadProgram(String kind, String name, String subject, String sql) throws SQLException {
        String sqlMode =
                queryRows(source, "SHOW CREATE " + kind + " " + name).getFirst().get(1);
        executeStatement(target, "SET @previous_mode = @@sql_mode");
        if (loadStatement(subject, "SET sql_mode = '" + sqlMode + "'")
                && loadStatement(subject, sql)
                && kind.equals("TRIGGER")) {
            executeStatement(target, "DROP TRIGGER " + name);
        }
        executeStatement(target, "SET sql_mode = @previous_mode");
    }

    private void reportMariaDbDifferences(String subject, String definition) throws SQLException {
        if (Queries.isMariaDb(source)) {
            MariaDbDifferences.listDifferences(definition)
                    .forEach(message -> findings.accept(new Finding(Severity.DIFFERS, subject, message)));
        }
    }

    /** A backup job that works on MariaDB would lose these columns without an error. */
    private void reportExpressionDefaults(String subject, LoadedTable table) throws SQLException {
        if (!Queries.isMariaDb(source)) {
            return;
        }
        for (List<String> column : queryRows(target, EXPRESSION_DEFAULT_QUERY, table.database(), table.name())) {
            findings.accept(new Finding(
                    Severity.DIFFERS,
                    subject,
                    "mydumper 0.10 omits column %s from a dump of BlipDB, as of MySQL 8, because its default is an expression; use mysqldump or mariadb-dump"
                            .formatted(quoteIdentifier(column.getFirst()))));
        }
    }

    void loadAccounts() throws SQLException {
        List<List<String>> accounts;
        try {
            accounts = queryRows(source, "SELECT user, host FROM mysql.user ORDER BY 1, 2");
        } catch (SQLException error) {
            findings.accept(Finding.ofError(Severity.UNCHECKED, "accounts", error));
            return;
        }
        List<String> loadedNames = new ArrayList<>();
        for (List<String> account : accounts) {
            if (!SYSTEM_USERS.contains(account.getFirst())) {
                loadAccount(account.getFirst(), account.getLast(), loadedNames);
            }
        }
        for (String name : loadedNames) {
            for (String sql : readStatements("grant to " + name, "SHOW GRANTS FOR " + name, "")) {
                loadStatement("grant to " + name, sql);
            }
        }
    }

    /** MariaDB's roles have no host. */
    private void loadAccount(String user, String host, List<String> loadedNames) throws SQLException {
        String name = quoteIdentifier(user) + (host.isEmpty() ? "" : "@" + quoteIdentifier(host));
        String subject = "account " + name;
        if (host.isEmpty() && user.equals("PUBLIC")) {
            if (!readStatements(subject, "SHOW GRANTS FOR PUBLIC", "").isEmpty()) {
                findings.accept(new Finding(
                        Severity.FAILS, "grant to PUBLIC", "grant its privileges to each account that needs them"));
            }
            return;
        }
        for (String sql : host.isEmpty()
                ? List.of("CREATE ROLE " + name)
                : readStatements(subject, "SHOW CREATE USER " + name, "CREATE ")) {
            if (loadStatement(subject, sql)) {
                loadedNames.add(name);
            }
        }
        if (host.matches("[^:]*[A-Za-z][^:]*") && !host.equals("localhost")) {
            findings.accept(new Finding(Severity.DIFFERS, subject, "a host name matches no client; use an address"));
        }
    }

    /** A view can read one that comes later, so errors count only once a pass has loaded none. */
    private void loadViews(List<Definition> views) throws SQLException {
        List<Definition> remainingViews = new ArrayList<>(views);
        while (remainingViews.removeIf(this::tryLoadView)) {
            // The next pass may find the views that this one has loaded.
        }
        for (Definition view : remainingViews) {
            target.setCatalog(view.database());
            loadStatement(view.subject(), view.sql());
        }
    }

    private boolean tryLoadView(Definition view) {
        try {
            target.setCatalog(view.database());
            executeStatement(target, view.sql());
            return true;
        } catch (SQLException _) {
            return false;
        }
    }

    /** Returns the last value of each row of {@code query} that starts with {@code prefix}, or reports that one has none. */
    private List<String> readStatements(String subject, String query, String prefix) {
        try {
            List<String> statements = new ArrayList<>();
            for (List<String> row : queryRows(source, query)) {
                statements.add(row.reversed().stream()
                        .filter(value -> value.startsWith(prefix))
                        .findFirst()
                        .orElseThrow(() -> new SQLException("this account cannot read the definition")));
            }
            return statements;
        } catch (SQLException error) {
            findings.accept(Finding.ofError(Severity.UNCHECKED, subject, error));
            return List.of();
        }
    }

    @CanIgnoreReturnValue
    private boolean loadStatement(String subject, String sql) throws SQLException {
        try {
            executeStatement(target, sql);
        } catch (SQLException error) {
            findings.accept(Finding.ofError(Severity.FAILS, subject, error));
            return false;
        }
        // Accounts are loaded after the programs that name them as definers.
        queryRows(target, "SHOW WARNINGS").stream()
                .filter(warning -> Integer.parseInt(warning.get(1)) != ErrorCode.NO_SUCH_USER.getNumber())
                .forEach(warning -> findings.accept(new Finding(Severity.DIFFERS, subject, warning.getLast())));
        return true;
    }
}
