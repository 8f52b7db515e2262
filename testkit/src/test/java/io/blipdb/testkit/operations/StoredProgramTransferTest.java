package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stored programs reach another server by a log or a dump, and each of their effects arrives exactly once. */
class StoredProgramTransferTest {
    private static final List<String> DEFINITIONS = List.of(
            "CREATE DATABASE shop COLLATE utf8mb4_general_ci",
            "USE shop",
            "CREATE TABLE sale (id INT AUTO_INCREMENT PRIMARY KEY, buyer VARCHAR(20), price INT)",
            "CREATE TABLE audit (id INT AUTO_INCREMENT PRIMARY KEY, line VARCHAR(60))",
            "CREATE FUNCTION add_fee(price INT) RETURNS INT DETERMINISTIC COMMENT 'it''s 10%' RETURN price * 1.1",
            "CREATE VIEW total AS SELECT SUM(add_fee(price)) AS amount FROM sale",
            "CREATE TRIGGER double_price BEFORE INSERT ON sale FOR EACH ROW SET NEW.price = NEW.price * 2",
            "CREATE TRIGGER raise_price BEFORE INSERT ON sale FOR EACH ROW PRECEDES double_price SET NEW.price = NEW.price + 5",
            "CREATE TRIGGER obsolete AFTER UPDATE ON sale FOR EACH ROW DELETE FROM audit",
            "DROP TRIGGER obsolete",
            "SET @previous_mode = @@sql_mode, sql_mode = 'PIPES_AS_CONCAT'",
            """
            CREATE TRIGGER record_sale AFTER INSERT ON sale FOR EACH ROW BEGIN
                -- One line for each sale; the comment is part of the body.
                INSERT INTO audit (line) VALUES (NEW.buyer || ' zahlt € ' || add_fee(NEW.price));
            END""",
            "SET sql_mode = @previous_mode",
            """
            CREATE PROCEDURE sell(IN buyer VARCHAR(20), IN seat_count INT) BEGIN
                START TRANSACTION;
                WHILE seat_count > 0 DO
                    INSERT INTO sale (buyer, price) VALUES (buyer, seat_count * 10);
                    SET seat_count = seat_count - 1;
                END WHILE;
                COMMIT;
            END""",
            "ALTER PROCEDURE sell SQL SECURITY INVOKER");
    private static final String SALE = "CALL shop.sell('Zoë', 2)";
    private static final List<String> LINES_OF_A_SALE = List.of("Zoë zahlt € 55", "Zoë zahlt € 33");

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void followerFiresTriggersOnlyForItsOwnClients(Product product) throws Exception {
        try (var followed = new FollowedSource(product, directory, "UTC");
                Connection source = followed.getSource().openConnection();
                Connection follower = Operator.openConnection(followed.getNode())) {
            createProgramsAndSell(source);

            assertThat(followed.waitForPosition(followed.getSource().readLogEnd()))
                    .isEmpty();

            executeSql(follower, "STOP REPLICA");
            assertProgramsAndRowsArrived(follower);
        }
    }

    @ParameterizedTest
    @EnumSource
    void replicaReceivesProgramsAndTheirRows(Product product) throws Exception {
        try (var servers = new FollowedSource(product, directory, "UTC");
                Connection source = Operator.openConnection(servers.getNode());
                Connection replica = servers.getSource().openConnection()) {
            executeScript(replica, "SET sql_log_bin = 0; CREATE USER root@'%'; GRANT ALL ON *.* TO root@'%'");
            executeScript(source, """
                    STOP REPLICA;
                    CREATE USER follower IDENTIFIED WITH mysql_native_password BY '%s';
                    GRANT REPLICATION SLAVE ON *.* TO follower;
                    SET GLOBAL binlog_dialect = '%s', log_bin = ON""".formatted(SourceServer.PASSWORD, product));
            List<String> start = executeSql(source, "SHOW BINARY LOG STATUS");
            servers.getSource()
                    .changeSource(
                            servers.getNode(),
                            "SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s".formatted(start.get(0), start.get(1)));
            executeSql(replica, "START REPLICA");

            createProgramsAndSell(source);

            servers.getSource().waitForPosition(executeSql(source, "SHOW BINARY LOG STATUS"));
            assertProgramsAndRowsArrived(replica);
        }
    }

    @ParameterizedTest
    @EnumSource
    void dumpRestoresProgramsInBothDirections(Product product) throws Exception {
        try (var servers = new FollowedSource(product, directory, "UTC");
                Connection other = servers.getSource().openConnection();
                Connection blipDb = Operator.openConnection(servers.getNode())) {
            LocalNode node = servers.getNode();
            int otherPort = servers.getSource().getPort();
            int nodePort = node.getMember().getSqlAddress().getPort();
            executeScript(blipDb, "STOP REPLICA; CREATE USER root@localhost; GRANT ALL ON *.* TO root@localhost");
            executeSql(blipDb, "ALTER USER root@localhost IDENTIFIED BY '" + Operator.ROOT_PASSWORD + "'");
            createProgramsAndSell(other);

            copyByDump(product, otherPort, "", nodePort, Operator.ROOT_PASSWORD);
            executeSql(other, "DROP DATABASE shop");
            copyByDump(product, nodePort, Operator.ROOT_PASSWORD, otherPort, "");

            assertProgramsAndRowsArrived(blipDb);
            assertProgramsAndRowsArrived(other);
        }
    }

    private void copyByDump(
            Product product, int sourcePort, String sourcePassword, int targetPort, String targetPassword)
            throws Exception {
        Path dump = directory.resolve("dump-" + sourcePort + ".sql");
        Path mysqlDirectory = Operator.HOME.resolve("build/tools/mysql/bin");
        boolean isMySql = product == Product.MYSQL;
        Operator.runProcess(
                0,
                Operator.createClientCommand(
                        isMySql ? mysqlDirectory.resolve("mysqldump").toString() : "mariadb-dump",
                        sourcePort,
                        sourcePassword,
                        isMySql ? "--set-gtid-purged=OFF" : "--single-transaction",
                        "--routines",
                        "--result-file=" + dump,
                        "--databases",
                        "shop"));
        String client = isMySql ? mysqlDirectory.resolve("mysql").toString() : "mariadb";
        Operator.runProcess(
                0,
                Operator.createClientCommand(client, targetPort, targetPassword).redirectInput(dump.toFile()));
    }

    private static void createProgramsAndSell(Connection connection) throws SQLException {
        executeSql(connection, "SET NAMES utf8mb4 COLLATE utf8mb4_general_ci");
        for (String definition : DEFINITIONS) {
            executeSql(connection, definition);
        }
        executeSql(connection, SALE);
    }

    private static void assertProgramsAndRowsArrived(Connection connection) throws SQLException {
        assertThat(executeSql(connection, "SELECT line FROM shop.audit ORDER BY id"))
                .isEqualTo(LINES_OF_A_SALE);
        assertThat(executeSql(connection, """
                SELECT routine_name, security_type, routine_comment FROM information_schema.routines
                WHERE routine_schema = 'shop' ORDER BY 1"""))
                .containsExactly("add_fee", "DEFINER", "it's 10%", "sell", "INVOKER", "");
        executeScript(connection, "DELETE FROM shop.audit; " + SALE);
        assertThat(executeSql(connection, "SELECT line FROM shop.audit ORDER BY id"))
                .isEqualTo(LINES_OF_A_SALE);
        assertThat(executeSql(connection, "SELECT amount FROM shop.total")).containsExactly("176");
    }
}
