package io.blipdb.testkit.client;

import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Logs in with a stock driver, and throws its error. */
final class DriverLogins {
    private static final String PYTHON_SCRIPT = """
            import pymysql, sys
            pymysql.connect(host="127.0.0.1", port=int(sys.argv[1]), user=sys.argv[2], password=sys.argv[3])
            """;
    private static final String NODE_SCRIPT = """
            const [port, user, password, allowPublicKeyRetrieval] = process.argv.slice(1);
            require('mysql2/promise').createConnection({ host: '127.0.0.1', port, user, password, allowPublicKeyRetrieval })
              .then(connection => connection.changeUser({ user, password }).then(() => connection.end()));
            """;

    private static final String PHP_SCRIPT = """
            $connection = mysqli_init();
            $connection->options(MYSQLI_OPT_READ_TIMEOUT, 60);
            $connection->real_connect('127.0.0.1', $argv[2], $argv[3], null, (int) $argv[1], null, (int) $argv[4]);
            $connection->query('DO 1');
            """;

    private DriverLogins() {}

    /** A JDBC {@code driver} is the scheme of its URL, which options may follow. */
    static void logIn(String driver, int port, String user, String password) throws IOException, SQLException {
        switch (driver) {
            case "mysql", "mariadb" ->
                SystemCommands.runCommand(
                        driver.equals("mysql") ? ClientPrograms.TOOLS_DIRECTORY.resolve("mysql/bin/mysql") : driver,
                        "--no-defaults",
                        "--host=127.0.0.1",
                        "--port=" + port,
                        "--user=" + user,
                        "--password=" + password,
                        "--execute=DO 1");
            case "pymysql" -> SystemCommands.runCommand("/usr/bin/python3", "-c", PYTHON_SCRIPT, port, user, password);
            case "mysql2", "mysql2?allowPublicKeyRetrieval" ->
                SystemCommands.runCommand(
                        "env",
                        "NODE_PATH=" + ClientPrograms.TOOLS_DIRECTORY.resolve("node/node_modules"),
                        "node",
                        "-e",
                        NODE_SCRIPT,
                        port,
                        user,
                        password,
                        driver.contains("?"));
            case "php" -> logInWithPhp(port, user, password, 0);
            default ->
                DriverManager.getConnection(
                                driver.replaceFirst("(?=\\?)|$", "://127.0.0.1:" + port + "/"), user, password)
                        .close();
        }
    }

    static void logInWithPhp(int port, String user, String password, int flags) throws IOException {
        SystemCommands.runCommand("php", "-r", PHP_SCRIPT, "--", port, user, password, flags);
    }
}
