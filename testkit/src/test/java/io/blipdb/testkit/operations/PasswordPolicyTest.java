package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.createClientCommand;
import static io.blipdb.testkit.operations.Operator.createCluster;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.runProcess;
import static io.blipdb.testkit.operations.Operator.sendSignal;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.mysql.cj.exceptions.CJException;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lockout, password expiry and the export of accounts, with stock clients on a running cluster. */
@Timeout(300)
class PasswordPolicyTest {
    @AutoClose
    private static RoutedTestCluster routed;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        routed = RoutedTestCluster.start(directory);
    }

    @Test
    void allNodesShareOneCountThatSurvivesARestart() throws Exception {
        routed.executeAsRoot(
                "CREATE USER guessed IDENTIFIED BY 'right' FAILED_LOGIN_ATTEMPTS 4 PASSWORD_LOCK_TIME UNBOUNDED");
        List<LocalNode> nodes = routed.cluster().getNodes();
        List<Callable<Integer>> guesses = IntStream.range(0, 24)
                .<Callable<Integer>>mapToObj(index -> () -> getLoginErrorNumber(
                        nodes.get(index % nodes.size()).getMember().getSqlAddress(), "guessed", "guess" + index))
                .toList();

        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            assertThat(executor.invokeAll(guesses).stream()
                            .map(Future::resultNow)
                            .filter(number -> number != 3955))
                    .containsExactly(1045, 1045, 1045);
        }
        routed.cluster().kill();
        routed.cluster().start();

        assertThat(getLoginErrorNumber(routed.getRouterAddress(), "guessed", "right"))
                .isEqualTo(3955);
        routed.executeAsRoot("ALTER USER guessed ACCOUNT UNLOCK");
        assertThat(getLoginErrorNumber(routed.getRouterAddress(), "guessed", "right"))
                .isZero();
    }

    @Test
    void nodeWithoutAQuorumTellsNoGuessFromThePassword() throws Exception {
        routed.executeAsRoot("CREATE USER isolated IDENTIFIED BY 'right' FAILED_LOGIN_ATTEMPTS 1 PASSWORD_LOCK_TIME 1");
        List<LocalNode> nodes = routed.cluster().getNodes();
        HostAndPort address = nodes.getFirst().getMember().getSqlAddress();

        sendSignal("STOP", nodes.subList(1, 3));
        try {
            waitUntil(
                    "the node is not primary",
                    () -> executeSql(nodes.getFirst(), "SHOW STATUS LIKE 'wsrep_ready'")
                            .contains("OFF"));
            assertThat(getLoginErrorNumber(address, "isolated", "wrong")).isEqualTo(1047);
            assertThat(getLoginErrorNumber(address, "isolated", "right")).isEqualTo(1047);
        } finally {
            sendSignal("CONT", nodes.subList(1, 3));
            routed.cluster().start();
        }

        assertThat(getLoginErrorNumber(address, "isolated", "right")).isZero();
    }

    @Test
    void sandboxFollowsASessionToAnotherNode() throws Exception {
        routed.executeAsRoot("CREATE USER moved IDENTIFIED BY 'old' PASSWORD EXPIRE");
        assertThat(getLoginErrorNumber(routed.getRouterAddress(), "moved", "old"))
                .isEqualTo(1862);

        try (Connection connection = routed.connect("moved", "old", "disconnectOnExpiredPasswords=false")) {
            routed.findNode("USER = 'moved'").kill();

            assertThatThrownBy(() -> executeSql(connection, "SELECT 1"))
                    .hasMessageContaining("must reset your password");
            try (Statement statement = connection.createStatement()) {
                // The driver precedes execute() with a query, which MySQL refuses too.
                statement.executeUpdate("ALTER USER USER() IDENTIFIED BY 'new'");
            }
            assertThat(executeSql(connection, "SELECT CURRENT_USER()")).containsExactly("moved@%");
        } finally {
            routed.cluster().start();
        }
        assertThat(getLoginErrorNumber(routed.getRouterAddress(), "moved", "new"))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"mariadb", "build/tools/mysql/bin/mysql"})
    void commandLineClientChangesAnExpiredPassword(String program) throws Exception {
        routed.executeAsRoot("DROP USER IF EXISTS clerk; CREATE USER clerk IDENTIFIED BY 'old' PASSWORD EXPIRE");
        ProcessBuilder command = createClientCommand(
                program.contains("/") ? Operator.HOME.resolve(program).toString() : program,
                routed.getRouterAddress().getPort(),
                "old",
                "--user=clerk",
                "--execute=SET PASSWORD = 'new'");

        assertThat(runProcess(1, command)).contains("password");
        command.command().add("--connect-expired-password");
        runProcess(0, command);

        assertThat(getLoginErrorNumber(routed.getRouterAddress(), "clerk", "new"))
                .isZero();
    }

    @Test
    void outputOfPtShowGrantsLoadsIntoAFreshCluster(@TempDir Path directory) throws Exception {
        String schema =
                "CREATE DATABASE shop; CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT); CREATE PROCEDURE shop.sell() DO 1";
        routed.executeAsRoot(schema + """
                ; CREATE ROLE sales; GRANT SELECT, INSERT ON shop.* TO sales;
                CREATE USER seller IDENTIFIED BY 'salted' DEFAULT ROLE sales PASSWORD EXPIRE INTERVAL 90 DAY FAILED_LOGIN_ATTEMPTS 3 PASSWORD_LOCK_TIME 1;
                CREATE USER report@'127.%' IDENTIFIED WITH mysql_native_password BY 'native' REQUIRE SSL WITH MAX_USER_CONNECTIONS 5;
                GRANT SELECT (id, price) ON shop.seat TO report@'127.%'; GRANT PROCESS ON *.* TO report@'127.%' WITH GRANT OPTION;
                GRANT EXECUTE ON PROCEDURE shop.sell TO seller; CREATE USER retired ACCOUNT LOCK; GRANT sales TO retired WITH ADMIN OPTION""");
        String dump = dumpGrants(routed.getRouterAddress());
        assertThat(dump)
                .contains("CREATE ROLE IF NOT EXISTS `sales`", "Grants for 'seller'@'%'", "Grants for 'root'@'%'")
                .doesNotContain("salted");

        try (LocalCluster fresh = createCluster(directory.resolve("fresh"), 1)) {
            fresh.start();
            LocalNode node = fresh.getNodes().getFirst();
            Path script = Files.writeString(directory.resolve("grants.sql"), schema + ";\n" + dump);
            runProcess(0, createClientCommand("mariadb", node).redirectInput(script.toFile()));

            HostAndPort address = node.getMember().getSqlAddress();
            assertThat(dumpGrants(address)).isEqualTo(dump);
            assertThat(getLoginErrorNumber(address, "seller", "wrong")).isEqualTo(1045);
            assertThat(getLoginErrorNumber(address, "report", "native")).isZero();
            try (Connection seller =
                    DriverManager.getConnection("jdbc:mysql://" + address + "/shop", "seller", "salted")) {
                assertThat(executeSql(seller, "SELECT COUNT(*) FROM seat")).containsExactly("0");
            }
        }
    }

    private static String dumpGrants(HostAndPort address) throws Exception {
        return runProcess(
                0,
                new ProcessBuilder(
                        "pt-show-grants",
                        "--no-header",
                        "--host=127.0.0.1",
                        "--port=" + address.getPort(),
                        "--user=root",
                        "--password=" + Operator.ROOT_PASSWORD));
    }

    private static int getLoginErrorNumber(HostAndPort address, String user, String password) {
        try (Connection _ = DriverManager.getConnection("jdbc:mysql://" + address, user, password)) {
            return 0;
        } catch (SQLException error) {
            return Throwables.getRootCause(error) instanceof CJException cause
                    ? cause.getVendorCode()
                    : error.getErrorCode();
        }
    }
}
