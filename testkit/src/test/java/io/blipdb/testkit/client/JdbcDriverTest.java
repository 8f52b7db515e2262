package io.blipdb.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Savepoint;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs both Connector/J drivers behind HikariCP, with statements prepared in the client and in the server. */
@ExtendWith(SharedCluster.class)
@ParameterizedClass
@CsvSource({
    "mysql, ''",
    "mysql, ?useServerPrepStmts=true&useInformationSchema=false&rewriteBatchedStatements=true",
    "mariadb, ''",
    "mariadb, ?useServerPrepStmts=true&sslMode=trust"
})
class JdbcDriverTest {
    private final ClientDatabase database;

    @AutoClose
    private final HikariDataSource pool = new HikariDataSource();

    JdbcDriverTest(String driver, String properties, ClientDatabase database) throws Exception {
        this.database = database;
        database.execute(Files.readString(ClientPrograms.getResource("shop.sql")));
        pool.setJdbcUrl(database.getUrl(driver, 0) + properties);
        pool.setUsername("root");
        pool.setPassword(database.getPassword());
        pool.setMaximumPoolSize(2);
        pool.setAutoCommit(false);
    }

    @Test
    void batchReturnsItsKeysAndCommitsUpToASavepoint() throws SQLException {
        try (Connection connection = pool.getConnection();
                PreparedStatement insert = connection.prepareStatement(
                        "INSERT INTO ticket (event_id, seat, price) VALUES (2, ?, ?)",
                        PreparedStatement.RETURN_GENERATED_KEYS)) {
            for (int i = 1; i <= 3; i++) {
                insert.setString(1, "B" + i);
                insert.setBigDecimal(2, BigDecimal.valueOf(i, 2));
                insert.addBatch();
            }
            insert.executeBatch();
            List<String> keys = readColumn(insert.getGeneratedKeys(), 1);
            Savepoint savepoint = connection.setSavepoint();
            ClientDatabase.execute(connection, "DELETE FROM event");
            connection.rollback(savepoint);
            connection.commit();
            assertThat(database.execute("SELECT id FROM ticket WHERE seat LIKE 'B%' ORDER BY price"))
                    .hasSize(3)
                    .isEqualTo(keys);
        }
    }

    @Test
    void callableStatementPassesParametersAndResultSets() throws SQLException {
        database.execute("""
        CREATE PROCEDURE sell(IN new_seat VARCHAR(10), INOUT amount DECIMAL(6, 2), OUT receipt VARCHAR(20)) BEGIN
          START TRANSACTION;
          INSERT INTO ticket (event_id, seat, price) VALUES (2, new_seat, amount);
          SELECT seat FROM ticket WHERE id = LAST_INSERT_ID();
          COMMIT;
          SET amount = amount * 2, receipt = CONCAT('sold ', new_seat);
        END""");
        database.execute("CREATE FUNCTION add_fee(price INT) RETURNS INT DETERMINISTIC RETURN price + 2");
        try (Connection connection = pool.getConnection();
                CallableStatement sale = connection.prepareCall("{call sell(?, ?, ?)}");
                CallableStatement fee = connection.prepareCall("{? = call add_fee(?)}")) {
            sale.setString(1, "C7");
            sale.setBigDecimal(2, new BigDecimal("1.25"));
            sale.registerOutParameter(2, Types.DECIMAL);
            sale.registerOutParameter(3, Types.VARCHAR);
            fee.registerOutParameter(1, Types.INTEGER);
            fee.setInt(2, 5);

            assertThat(readColumn(sale.executeQuery(), 1)).containsExactly("C7");
            assertThat(sale.getBigDecimal(2)).isEqualByComparingTo("2.5");
            assertThat(sale.getString("receipt")).isEqualTo("sold C7");
            fee.execute();
            assertThat(fee.getInt(1)).isEqualTo(7);
            connection.rollback();
            assertThat(database.execute("SELECT price FROM ticket WHERE seat = 'C7'"))
                    .containsExactly("1.25");
        }
    }

    @Test
    void generatedKeysAreRightAndIncreaseWhileNodesTakeTurns() throws SQLException {
        database.execute("CREATE TABLE outbox (id INT AUTO_INCREMENT PRIMARY KEY, position INT)");
        List<String> keys = new ArrayList<>();
        try (Connection connection = pool.getConnection();
                Connection otherNode = database.connect(1);
                PreparedStatement insert = connection.prepareStatement(
                        "INSERT INTO outbox (position) VALUES (?)", PreparedStatement.RETURN_GENERATED_KEYS)) {
            for (int round = 0; round < 30; round++) {
                for (int row = 0; row <= round % 3; row++) {
                    insert.setInt(1, keys.size() + row);
                    insert.addBatch();
                }
                insert.executeBatch();
                keys.addAll(readColumn(insert.getGeneratedKeys(), 1));
                connection.commit();
                ClientDatabase.execute(otherNode, "INSERT INTO outbox (position) VALUES (" + keys.size() + ")");
                keys.addAll(ClientDatabase.execute(otherNode, "SELECT LAST_INSERT_ID()"));
            }
        }
        assertThat(database.execute("SELECT id FROM outbox ORDER BY position")).isEqualTo(keys);
        assertThat(database.execute("SELECT id FROM outbox ORDER BY id")).isEqualTo(keys);
    }

    @Test
    void conflictWithAnotherNodeIsARollbackExceptionOnAUsableConnection() throws SQLException {
        try (Connection connection = pool.getConnection()) {
            assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
            ClientDatabase.execute(connection, "SELECT COUNT(*) FROM ticket");
            ClientDatabase.execute(connection, "INSERT INTO ticket (event_id, seat) VALUES (1, 'C1')");
            database.execute("INSERT INTO ticket (event_id, seat) VALUES (1, 'C2')");
            assertThatThrownBy(connection::commit).isInstanceOf(SQLTransactionRollbackException.class);
            assertThat(ClientDatabase.execute(connection, "SELECT seat FROM ticket WHERE seat LIKE 'C%'"))
                    .containsExactly("C2");
        }
    }

    @Test
    void poolRestoresTheIsolationLevelAndAccessMode() throws SQLException {
        try (Connection connection = pool.getConnection()) {
            connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
            connection.setReadOnly(true);
            assertThat(ClientDatabase.execute(connection, "SELECT @@transaction_isolation"))
                    .containsExactly("READ-COMMITTED");
        }
        try (Connection connection = pool.getConnection()) {
            assertThat(connection.isValid(60)).isTrue();
            assertThat(ClientDatabase.execute(connection, "SELECT @@transaction_isolation, @@transaction_read_only"))
                    .containsExactly("SERIALIZABLE|0");
        }
    }

    @Test
    void metadataDescribesTablesColumnsAndKeys() throws SQLException {
        try (Connection connection = pool.getConnection()) {
            DatabaseMetaData metadata = connection.getMetaData();
            String name = database.getName();
            assertThat(readColumn(metadata.getCatalogs(), "TABLE_CAT")).contains(name);
            assertThat(readColumn(metadata.getTables(name, null, "%", new String[] {"TABLE"}), "TABLE_NAME"))
                    .containsExactly("event", "ticket");
            assertThat(readColumn(metadata.getColumns(name, null, "ticket", "%"), "TYPE_NAME"))
                    .startsWith("BIGINT UNSIGNED", "INT", "CHAR", "DECIMAL", "ENUM");
            assertThat(readColumn(metadata.getPrimaryKeys(name, null, "ticket"), "COLUMN_NAME"))
                    .containsExactly("id");
            assertThat(readColumn(metadata.getIndexInfo(name, null, "ticket", true, true), "INDEX_NAME"))
                    .containsOnly("PRIMARY", "one_per_seat");
            assertThat(readColumn(metadata.getImportedKeys(name, null, "ticket"), "PKTABLE_NAME"))
                    .containsExactly("event");
            assertThat(readColumn(metadata.getExportedKeys(name, null, "event"), "FKCOLUMN_NAME"))
                    .containsExactly("event_id");
            assertThat(readColumn(metadata.getProcedures(name, null, "%"), "PROCEDURE_NAME"))
                    .isEmpty();
            assertThat(metadata.getSQLKeywords()).contains("STRAIGHT_JOIN");
        }
    }

    private static List<String> readColumn(ResultSet rows, String columnName) throws SQLException {
        return readColumn(rows, rows.findColumn(columnName));
    }

    private static List<String> readColumn(ResultSet rows, int columnIndex) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(columnIndex));
        }
        return values;
    }
}
