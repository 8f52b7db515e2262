package io.blipdb.testkit.client;

import static io.blipdb.testkit.client.ClientDatabase.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Accounts, privileges and KILL for the sessions of a router. */
@ExtendWith(SharedCluster.class)
@Tag(SharedCluster.ROUTED_TAG)
@Timeout(120)
class RoutedAccountTest {
    @Test
    void accountsAndPrivilegesApplyToTheAddressOfTheClient(ClientDatabase database) throws SQLException {
        String user = database.getName();
        database.execute("""
                CREATE TABLE readable (id INT); CREATE TABLE hidden (id INT);
                CREATE USER %1$s@'10.%%' IDENTIFIED BY 'remote', %1$s@'127.0.0.1' IDENTIFIED BY 'local';
                GRANT ALL ON *.* TO %1$s@'10.%%'; GRANT SELECT ON readable TO %1$s@'127.0.0.1'""".formatted(user));
        String url = database.getUrl("mysql", 0);

        assertThatThrownBy(() -> DriverManager.getConnection(url, user, "remote"))
                .hasMessageContaining("Access denied");
        try (Connection connection = DriverManager.getConnection(url, user, "local")) {
            assertThat(execute(connection, "SELECT CURRENT_USER(), COUNT(*) FROM readable"))
                    .containsExactly(user + "@127.0.0.1|0");
            assertThatThrownBy(() -> execute(connection, "SELECT * FROM hidden"))
                    .hasMessageContaining("command denied");
        }
    }

    @Test
    void killEndsASessionAndRollsItBack(ClientDatabase database) throws SQLException {
        database.execute("CREATE TABLE booking (id INT PRIMARY KEY)");
        try (Connection target = database.connect(0)) {
            execute(target, "BEGIN; INSERT INTO booking VALUES (1)");

            database.execute("KILL " + execute(target, "SELECT CONNECTION_ID()").getFirst());

            assertThatThrownBy(() -> execute(target, "COMMIT"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).startsWith("08"));
        }
        assertThat(database.execute("SELECT id FROM booking")).isEmpty();
    }
}
