package io.blipdb.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class CommandLineClientTest {
    private static final ImmutableList<String> DATA_QUERIES =
            ImmutableList.of("SELECT *, HEX(poster) FROM event", "SELECT * FROM ticket", "SELECT * FROM sold_ticket");

    private final ClientDatabase database;

    @TempDir
    private Path directory;

    CommandLineClientTest(ClientDatabase database) {
        this.database = database;
    }

    @ParameterizedTest
    @ValueSource(strings = {"mysql", "mariadb"})
    void clientRunsAScriptAndItsOwnCommands(String client) throws Exception {
        ClientPrograms.runClientWithInput(client, database, ClientPrograms.getResource("shop.sql"));
        assertThat(ClientPrograms.runClient(client, database, "--execute=status; SHOW TABLES; DESCRIBE ticket"))
                .contains("8.4.0-BlipDB", database.getName(), "Uptime", "sold_ticket", "decimal(8,2)");
        assertThatThrownBy(() -> ClientPrograms.runClient(client, database, "--execute=SELECT * FROM missing"))
                .hasMessageContaining("ERROR 1146 (42S02)");
    }

    @ParameterizedTest
    @CsvSource({
        "mysqldump, mysql, --lock-tables",
        "mysqldump, mysql, --single-transaction",
        "mariadb-dump, mariadb, --lock-tables",
        "mariadb-dump, mariadb, --single-transaction"
    })
    void dumpRestoresToAnEqualDatabase(String dumper, String client, String mode, ClientDatabase copy)
            throws Exception {
        ClientPrograms.runClientWithInput(client, database, ClientPrograms.getResource("shop.sql"));
        database.execute("CREATE SEQUENCE numbers START WITH 42");
        Path dump = directory.resolve("dump.sql");
        String messages =
                ClientPrograms.runClient(dumper, database, mode, "--routines", "--events", "--result-file=" + dump);
        assertThat(messages).isEmpty();
        ClientPrograms.runClientWithInput(client, copy, dump);
        assertEqualResults(copy, database, List.of("SHOW CREATE TABLE event", "SHOW CREATE TABLE ticket"));
        assertThat(copy.execute("SELECT NEXTVAL(numbers)")).containsExactly("42");
        assertEqualResults(copy, database, DATA_QUERIES);
    }

    @ParameterizedTest
    @CsvSource({"mysqldump, --routines", "mariadb-dump, --ignore-database=mysql"})
    void dumpOfAllDatabasesContainsThoseThatSortBeforeMySql(String dumper, String option) throws Exception {
        database.execute("CREATE DATABASE IF NOT EXISTS a_first");
        assertThat(ClientPrograms.runWithoutDatabase(
                        dumper, database, "--all-databases", "--no-data", "--single-transaction", option))
                .contains("USE `a_first`", "USE `" + database.getName() + "`");
    }

    /** MySQL 8.4 and MariaDB 10.11 produced these dumps after they had loaded shop.sql. */
    @ParameterizedTest
    @ValueSource(strings = {"mysql", "mariadb"})
    void dumpOfAnotherServerRestores(String client, ClientDatabase copy) throws Exception {
        ClientPrograms.runClientWithInput(client, database, ClientPrograms.getResource("shop.sql"));
        ClientPrograms.runClientWithInput(client, copy, ClientPrograms.getResource("shop-from-" + client + ".dump"));
        assertEqualResults(copy, database, DATA_QUERIES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"mysql", "mariadb"})
    void clientUploadsACsvFile(String client) throws Exception {
        Path file = Files.writeString(directory.resolve("buyers.csv"), "id;name\r\n1;\"Zoë; Jr\"\r\n2;\\N\r\n");
        database.execute("CREATE TABLE buyer (id INT PRIMARY KEY, name VARCHAR(20))");
        ClientPrograms.runClient(
                client,
                database,
                "--local-infile",
                "--execute=LOAD DATA LOCAL INFILE '" + file + "' INTO TABLE buyer"
                        + " FIELDS TERMINATED BY ';' ENCLOSED BY '\"' LINES TERMINATED BY '\\r\\n' IGNORE 1 LINES");
        assertThat(database.execute("SELECT * FROM buyer ORDER BY id")).containsExactly("1|Zoë; Jr", "2|null");
    }

    @Test
    void pyMySqlScriptPasses() throws Exception {
        SystemCommands.runCommand(
                "/usr/bin/python3",
                ClientPrograms.getResource("pymysql_client.py"),
                database.getPort(0),
                database.getPassword(),
                database.getName());
        assertThat(database.execute("SELECT name FROM sample")).containsExactly("committed");
    }

    @Test
    void nodeMysql2ScriptPasses() throws Exception {
        SystemCommands.runCommand(
                "env",
                "NODE_PATH=" + ClientPrograms.TOOLS_DIRECTORY.resolve("node/node_modules"),
                "node",
                ClientPrograms.getResource("mysql2_client.cjs"),
                database.getPort(0),
                database.getPassword(),
                database.getName());
        assertThat(database.execute("SELECT COUNT(*) FROM sample")).containsExactly("2");
    }

    @Test
    void sysbenchRunsEachOltpScriptOnTwoNodes() throws Exception {
        runSysbench("oltp_read_write", "prepare");
        for (String script : List.of(
                "point_select",
                "read_only",
                "read_write",
                "write_only",
                "update_index",
                "update_non_index",
                "insert",
                "delete")) {
            assertThat(runSysbench("oltp_" + script, "run")).as(script).containsPattern("transactions: +100 ");
        }
        runSysbench("oltp_read_write", "cleanup");
        assertThat(database.execute("SHOW TABLES")).isEmpty();
    }

    private String runSysbench(String script, String step) throws IOException {
        return SystemCommands.runCommand(
                "sysbench",
                script,
                "--mysql-host=127.0.0.1",
                "--mysql-port=" + database.getPort(0) + "," + database.getPort(1),
                "--mysql-user=root",
                "--mysql-password=" + database.getPassword(),
                "--mysql-db=" + database.getName(),
                "--table-size=1000",
                "--threads=4",
                "--time=0",
                "--events=100",
                step);
    }

    private static void assertEqualResults(ClientDatabase actual, ClientDatabase expected, List<String> queries)
            throws SQLException {
        for (String query : queries) {
            assertThat(queryText(actual, query)).isNotEmpty().isEqualTo(queryText(expected, query));
        }
    }

    /** Omits the AUTO_INCREMENT counter, which advances by whole blocks. */
    private static String queryText(ClientDatabase source, String query) throws SQLException {
        return String.join("\n", source.execute(query)).replaceAll(" AUTO_INCREMENT=\\d+", "");
    }
}
