package io.blipdb.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.LocalRouters;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A backup that is restored under another {@code encryption.key} keeps its passwords. The clients use a router. */
@Timeout(300)
class RestoredLoginTest {
    private static final Path LAUNCHER = Path.of(System.getProperty("blipdb.home"), "blipdb");
    private static final String PASSWORD = "secret";

    /** As on MySQL, the Java and Node.js drivers send a password without TLS only if an option permits that. */
    static final List<String> DRIVERS = List.of(
            "jdbc:mysql",
            "jdbc:mysql?sslMode=DISABLED&allowPublicKeyRetrieval=true",
            "jdbc:mariadb?allowPublicKeyRetrieval=true",
            "mysql",
            "mariadb",
            "mysql2?allowPublicKeyRetrieval",
            "php");

    private static LocalCluster cluster;
    private static LocalRouters routers;
    private static String restoreOutput;

    @BeforeAll
    static void restoreBackup(@TempDir Path directory) throws Exception {
        Path backup = directory.resolve("backup");
        try (LocalCluster original = LocalCluster.create(directory.resolve("original"), 1)) {
            original.start();
            LocalNode node = original.getNode("node1");
            try (Connection connection = DriverManager.getConnection(
                            "jdbc:mysql://" + node.getMember().getSqlAddress(), "root", original.readRootPassword());
                    Statement statement = connection.createStatement()) {
                for (int index = 0; index < DRIVERS.size(); index++) {
                    statement.execute(("CREATE USER sha%1$d IDENTIFIED BY '%2$s',"
                                    + " native%1$d IDENTIFIED WITH mysql_native_password BY '%2$s'")
                            .formatted(index, PASSWORD));
                }
                statement.execute("CREATE USER clerk IDENTIFIED BY 'old'");
                statement.execute("ALTER USER clerk IDENTIFIED BY 'new' RETAIN CURRENT PASSWORD");
                statement.execute("CREATE USER courier IDENTIFIED WITH mysql_native_password BY 'old'");
                statement.execute("ALTER USER courier IDENTIFIED BY 'new' RETAIN CURRENT PASSWORD");
            }
            SystemCommands.runCommand(
                    LAUNCHER, "backup", "create", "--config", node.getConfig().file(), backup);
        }
        cluster = LocalCluster.create(directory.resolve("restored"), 1);
        restoreOutput = SystemCommands.runCommand(
                LAUNCHER,
                "backup",
                "restore",
                "--config",
                cluster.getNode("node1").getConfig().file(),
                backup);
        routers = new LocalRouters(cluster, 1);
        cluster.start();
        routers.start();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        routers.close();
        cluster.close();
    }

    @Test
    void restoreReportsTheAccountsThatNeedTheEarlierKey() {
        assertThat(restoreOutput).contains("The passwords of %d accounts".formatted(2 * DRIVERS.size() + 2));
    }

    @ParameterizedTest
    @FieldSource("DRIVERS")
    void driverNeedsOnlyTheRightPassword(String driver) throws Exception {
        for (String user : List.of("sha" + DRIVERS.indexOf(driver), "native" + DRIVERS.indexOf(driver))) {
            assertThatThrownBy(() -> logIn(driver, user, "wrong")).hasMessageContaining("Access denied");
            logIn(driver, user, PASSWORD);
            assertThatThrownBy(() -> logIn(driver, user, "wrong")).hasMessageContaining("Access denied");
            logIn("jdbc:mariadb", user, PASSWORD);
        }
    }

    /** The client answers only one plugin switch, which the recovered password must not use up. */
    @Test
    void retainedNativePasswordIsRecoveredAfterTheCurrentOne() throws Exception {
        logIn("mysql", "courier", "new");
        for (String password : List.of("wrong", "")) {
            assertThatThrownBy(() -> logIn("mysql", "courier", password)).hasMessageContaining("Access denied");
        }
        logIn("mysql", "courier", "old");
        logIn("jdbc:mariadb", "courier", "old");
    }

    @Test
    void oneFullLoginStoresEachPasswordUnderTheNewKey() throws Exception {
        assertThatThrownBy(() -> logIn("jdbc:mariadb", "clerk", "new")).isInstanceOf(SQLException.class);
        logIn("jdbc:mysql", "clerk", "old");
        logIn("jdbc:mysql", "clerk", "new");

        // The sealing is asynchronous, and a restart forgets what it has not stored.
        for (boolean isStored = false; !isStored; ) {
            Thread.sleep(1000);
            cluster.stop();
            cluster.start();
            routers.start();
            try {
                logIn("jdbc:mariadb", "clerk", "old");
                logIn("jdbc:mariadb", "clerk", "new");
                isStored = true;
            } catch (SQLException _) {
                logIn("jdbc:mysql", "clerk", "old");
                logIn("jdbc:mysql", "clerk", "new");
            }
        }
    }

    private static void logIn(String driver, String user, String password) throws Exception {
        DriverLogins.logIn(driver, routers.listClientEndpoints().getFirst().getPort(), user, password);
    }
}
