package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.executeStatement;
import static io.blipdb.server.migration.Queries.queryRows;
import static io.blipdb.sql.catalog.SqlQuoting.quoteIdentifier;

import com.google.common.collect.ImmutableSet;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.server.migration.Finding.Severity;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes the source's definitions and accounts on the scratch database {@code target}. */
record SchemaCheck(Connection source, Connection target, Consumer<Finding> findings) {
    private static final String EXPRESSION_DEFAULT_QUERY = """
            SELECT column_name FROM information_schema.columns
            WHERE table_schema = ? AND table_name = ? AND extra LIKE '%DEFAULT_GENERATED%' ORDER BY ordinal_position""";

    private static final ImmutableSet<String> SYSTEM_USERS = ImmutableSet.of(
            "root", "mysql", "mariadb.sys", "mysql.infoschema", "mysql.session", "mysql.sys", "debian-sys-maint");

    /** Returns the tables that the scratch database has accepted. */
    List<SourceObject> loadSchema(List<String> databases) throws SQLException {
        // Definitions name accounts as their definers, and grants name definitions.
        List<String> accountNames = loadAccounts();
        List<SourceObject> tables = loadDatabases(databases);
        for (String name : accountNames) {
            for (String sql : readStatements("grant to " + name, "SHOW GRANTS FOR " + name, "")) {
                loadStatement("grant to " + name, sql);
            }
        }
        return tables;
    }

    private List<SourceObject> loadDatabases(List<String> databases) throws SQLException {
        if (!SourceObject.canSeeAll(source)) {
            findings.accept(new Finding(Severity.UNCHECKED, "hidden objects", SourceObject.PRIVILEGE_ADVICE));
        }
        List<SourceObject> tables = new ArrayList<>();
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
            source.setCatalog(database);
            List<SourceObject> objects = SourceObject.listObjects(source, database);
            for (SourceObject object : objects) {
                Definition definition = readDefinition(object);
                if (definition == null) {
                    continue;
                }
                reportMariaDbDifferences(object.formatSubject(), definition.sql());
                if (object.kind().equals("VIEW")) {
                    views.add(definition);
                } else if (loadDefinition(definition, findings)) {
                    MissingFunctions.listFindings(definition, objects).forEach(findings);
                    if (object.isTable()) {
                        tables.add(object);
                        reportExpressionDefaults(object);
                    } else if (object.kind().equals("TRIGGER")) {
                        // A copy loads the rows before the triggers.
                        executeStatement(target, "DROP TRIGGER " + object.formatName());
                    }
                }
            }
        }
        loadViews(views);
        return tables;
    }

    private @Nullable Definition readDefinition(SourceObject object) {
        try {
            // The check only reads, so it takes MySQL's ENUM members as a dump does. The rows show a member that
            // differs.
            Connector noProbe = () -> {
                throw new SQLException("the check creates no temporary table");
            };
            return new ColumnLiterals(source, noProbe, _ -> {})
                    .restoreLiterals(Definition.readDefinition(source, object));
        } catch (SQLException error) {
            findings.accept(Finding.ofError(Severity.UNCHECKED, object.formatSubject(), error));
            return null;
        }
    }

    /** Returns whether the object was created. {@code failures} gets the error otherwise. */
    @CanIgnoreReturnValue
    private boolean loadDefinition(Definition definition, Consumer<Finding> failures) {
        String subject = definition.object().formatSubject();
        try {
            definition
                    .createObject(target)
                    .forEach(warning -> findings.accept(new Finding(Severity.DIFFERS, subject, warning)));
            return true;
        } catch (SQLException error) {
            failures.accept(Finding.ofError(Severity.FAILS, subject, error));
            return false;
        }
    }

    private void reportMariaDbDifferences(String subject, String definition) throws SQLException {
        if (Queries.isMariaDb(source)) {
            MariaDbDifferences.listDifferences(definition)
                    .forEach(message -> findings.accept(new Finding(Severity.DIFFERS, subject, message)));
        }
    }

    /** A backup job that works on MariaDB would lose these columns without an error. */
    private void reportExpressionDefaults(SourceObject table) throws SQLException {
        if (!Queries.isMariaDb(source)) {
            return;
        }
        for (List<String> column : queryRows(target, EXPRESSION_DEFAULT_QUERY, table.database(), table.name())) {
            findings.accept(new Finding(
                    Severity.DIFFERS,
                    table.formatSubject(),
                    "mydumper 0.10 omits column %s from a dump of BlipDB, as of MySQL 8, because its default is an expression; use mysqldump or mariadb-dump"
                            .formatted(quoteIdentifier(column.getFirst()))));
        }
    }

    /** Returns the quoted names of the accounts that the scratch database has accepted. */
    private List<String> loadAccounts() throws SQLException {
        List<List<String>> accounts;
        try {
            accounts = queryRows(source, "SELECT user, host FROM mysql.user ORDER BY 1, 2");
        } catch (SQLException error) {
            findings.accept(Finding.ofError(Severity.UNCHECKED, "accounts", error));
            return List.of();
        }
        List<String> loadedNames = new ArrayList<>();
        for (List<String> account : accounts) {
            if (!SYSTEM_USERS.contains(account.getFirst())) {
                loadAccount(account.getFirst(), account.getLast(), loadedNames);
            }
        }
        return loadedNames;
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
    private void loadViews(List<Definition> views) {
        List<Definition> remainingViews = new ArrayList<>(views);
        while (remainingViews.removeIf(view -> loadDefinition(view, _ -> {}))) {
            // The next pass may find the views that this one has loaded.
        }
        remainingViews.forEach(view -> loadDefinition(view, findings));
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
        queryRows(target, "SHOW WARNINGS")
                .forEach(warning -> findings.accept(new Finding(Severity.DIFFERS, subject, warning.getLast())));
        return true;
    }
}
