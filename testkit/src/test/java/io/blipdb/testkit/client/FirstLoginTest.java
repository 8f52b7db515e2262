package io.blipdb.testkit.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first login of an account on a node takes a second challenge, whose answer decrypts the stored digest. */
@ExtendWith(SharedCluster.class)
class FirstLoginTest {
    private final ClientDatabase database;

    FirstLoginTest(ClientDatabase database) {
        this.database = database;
    }

    @ParameterizedTest
    @ValueSource(strings = {"jdbc:mysql", "jdbc:mariadb", "mysql", "mariadb", "pymysql", "mysql2", "php", "sysbench"})
    void driverWithDefaultOptionsNeedsOnlyTheRightPassword(String driver) throws Exception {
        String user = database.getName();
        database.execute("CREATE USER %s IDENTIFIED BY 'secret'; GRANT ALL ON %<s.* TO %<s".formatted(user));

        for (int loginIndex = 0; loginIndex < 2; loginIndex++) {
            assertThatThrownBy(() -> logIn(driver, user, "wrong")).hasMessageContaining("Access denied");
            logIn(driver, user, "secret");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "mysql, caching_sha2_password, secret",
        "mysql, mysql_native_password, secret",
        "mysql, caching_sha2_password, ''",
        "mariadb, caching_sha2_password, secret",
        "mariadb, mysql_native_password, secret",
        "mariadb, caching_sha2_password, ''"
    })
    void clientWhoseDefaultPluginIsNativeNeedsOnlyTheRightPassword(String program, String plugin, String password)
            throws Exception {
        database.execute("CREATE USER %1$s IDENTIFIED WITH %2$s BY '%3$s'; GRANT ALL ON %1$s.* TO %1$s"
                .formatted(database.getName(), plugin, password));

        for (int loginIndex = 0; loginIndex < 2; loginIndex++) {
            for (String wrongPassword : Sets.difference(ImmutableSet.of("wrong", ""), Set.of(password))) {
                assertThatThrownBy(() -> logInWithNativePlugin(program, wrongPassword))
                        .hasMessageContaining("Access denied");
            }
            logInWithNativePlugin(program, password);
        }
    }

    /** PHP would compress its requests although the server has not offered that, and both sides would wait. */
    @Test
    void phpClientThatInsistsOnCompressionIsRefused() {
        assertThatThrownBy(() -> DriverLogins.logInWithPhp(
                        database.getPort(0), "root", database.getPassword(), Capabilities.COMPRESS))
                .hasMessageContaining("connect without MYSQLI_CLIENT_COMPRESS");
    }

    private void logInWithNativePlugin(String program, String password) throws Exception {
        ClientPrograms.runClient(
                program,
                database,
                "--default-auth=mysql_native_password",
                "--user=" + database.getName(),
                "--password=" + password,
                "--execute=DO 1");
    }

    private void logIn(String driver, String user, String password) throws Exception {
        int port = database.getPort(0);
        switch (driver) {
            case "mysql", "mariadb" ->
                ClientPrograms.runClient(
                        driver, database, "--user=" + user, "--password=" + password, "--execute=DO 1");
            case "sysbench" ->
                SystemCommands.runCommand(
                        "sysbench",
                        "oltp_read_only",
                        "--mysql-host=127.0.0.1",
                        "--mysql-port=" + port,
                        "--mysql-user=" + user,
                        "--mysql-password=" + password,
                        "--mysql-db=" + database.getName(),
                        "cleanup");
            default -> DriverLogins.logIn(driver, port, user, password);
        }
    }
}
