package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.server.config.CredentialFiles;
import io.blipdb.server.config.SecretFiles;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with a small heap follows a MariaDB server whose certificate names 127.0.0.1, but not 127.0.0.2. */
@Execution(ExecutionMode.SAME_THREAD)
class SourceGuardTest {
    @TempDir
    private static Path directory;

    private static LocalCluster cluster;
    private static LocalNode node;
    private static SourceServer source;
    private static CredentialFiles sourceFiles;

    @BeforeAll
    static void startServers() throws Exception {
        cluster = Operator.createCluster(directory.resolve("cluster"), 1);
        node = cluster.getNode("node1");
        node.setEnvironment(Map.of("BLIPDB_JAVA_OPTIONS", "-Xmx320m"));
        Path configFile = node.getConfig().file();
        Path archive = Files.createDirectory(directory.resolve("archive"));
        Files.writeString(configFile, "archive_dir = '" + archive + "'\n" + Files.readString(configFile));
        cluster.start();
        try (LocalCluster issuer = Operator.createCluster(directory.resolve("issuer"), 1)) {
            sourceFiles = issuer.getNode("node1").getConfig().getCredentials();
        }
        source = new SourceServer(
                Product.MARIADB,
                directory.resolve("source"),
                "--bind-address=127.0.0.1,127.0.0.2",
                "--max-allowed-packet=512M",
                "--ssl-cert=" + sourceFiles.getCertificateFile(),
                "--ssl-key=" + sourceFiles.getKeyFile());
    }

    @AfterAll
    static void stopServers() throws Exception {
        cluster.close();
        source.close();
    }

    @AfterEach
    void resetReplication() throws Exception {
        executeSql(node, "STOP REPLICA");
        executeSql(node, "RESET REPLICA ALL");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            127.0.0.1 | SOURCE_SSL_CA = 'RIGHT'                                    |
            127.0.0.1 | SOURCE_AUTO_POSITION = 1                                   | certification path
            127.0.0.1 | SOURCE_SSL_CA = 'WRONG'                                    | certification path
            127.0.0.1 | MASTER_SSL_CA = 'WRONG', MASTER_SSL_VERIFY_SERVER_CERT = 0 | certification path
            127.0.0.1 | SOURCE_SSL_CA = '/missing/ca.pem'                          | not a readable file
            127.0.0.2 | SOURCE_SSL_CA = 'RIGHT'                                    | matching IP address 127.0.0.2
            127.0.0.2 | SOURCE_SSL_CA = 'RIGHT', SOURCE_SSL_VERIFY_SERVER_CERT = 0 |
            127.0.0.2 | SOURCE_SSL_VERIFY_SERVER_CERT = 0                          |
            """)
    void certificateIsVerifiedAsConfigured(String host, String options, String expectedError) throws Exception {
        startReplication(
                host,
                options.replace("RIGHT", sourceFiles.getAuthorityFile().toString())
                        .replace(
                                "WRONG",
                                node.getConfig()
                                        .getCredentials()
                                        .getAuthorityFile()
                                        .toString()));
        Operator.waitUntil(
                "the attempt has a result",
                () -> readStatus("Replica_IO_Running").equals("Yes")
                        || !readStatus("Last_IO_Error").isEmpty());
        if (expectedError == null) {
            assertThat(readStatus("Last_IO_Error")).isEmpty();
        } else {
            assertThat(readStatus("Last_IO_Error")).contains(expectedError);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SOURCE_SSL = 0, SOURCE_SSL_VERIFY_SERVER_CERT = 1 | need SOURCE_SSL = 1
            SOURCE_SSL = 0, SOURCE_SSL_CA = '/ca.pem'         | need SOURCE_SSL = 1
            SOURCE_SSL_CRL = '/revoked.pem'                   | SOURCE_SSL_CRL
            SOURCE_HOST = '127.0.0.2'                         | needs SOURCE_PASSWORD
            SOURCE_PORT = 1                                   | needs SOURCE_PASSWORD
            SOURCE_SSL_VERIFY_SERVER_CERT = 0                 | needs SOURCE_PASSWORD
            """)
    void changeThatWouldBypassAGuardIsRefused(String options, String expectedError) throws Exception {
        executeSql(node, "CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PASSWORD = 'p'");
        assertThatThrownBy(() -> executeSql(node, "CHANGE MASTER TO " + options))
                .hasMessageContaining(expectedError);
    }

    @Test
    void passwordIsInNoFileOrTableAndNeedsTheKey() throws Exception {
        executeSql(node, "SET GLOBAL log_bin = ON, long_query_time = 0");
        startReplication("127.0.0.1", "SOURCE_SSL = 0");
        source.executeSql("CREATE DATABASE marker");
        waitUntilApplied();
        runBlipDb(0, "backup", "create", formatConfigOption(node), directory.resolve("backup"));
        executeSql(node, "SET GLOBAL long_query_time = 10");

        for (String name : List.of("cluster", "archive", "backup")) {
            try (Stream<Path> files = Files.walk(directory.resolve(name))) {
                StringBuilder content = new StringBuilder();
                for (Path file : files.filter(path -> Files.isRegularFile(path) && !path.endsWith("ballast"))
                        .toList()) {
                    content.append(Files.readString(file, ISO_8859_1).replace("\0", ""));
                }
                assertThat(content.indexOf("encryptedPassword")).as(name).isNotNegative();
                assertThat(content.indexOf(SourceServer.PASSWORD)).as(name).isNegative();
            }
        }
        for (String table :
                executeSql(node, "SELECT CONCAT(table_schema, '.', table_name) FROM information_schema.tables")) {
            assertThat(executeSql(node, "SELECT * FROM " + table).toString()).doesNotContain(SourceServer.PASSWORD);
        }

        executeSql(node, "STOP REPLICA");
        CredentialFiles files = node.getConfig().getCredentials();
        String key = files.readEncryptionKey();
        Files.delete(files.getEncryptionKeyFile());
        assertThatThrownBy(() -> executeSql(node, "START REPLICA")).hasMessageContaining("encryption.key must hold");
        SecretFiles.writeSecret(files.getEncryptionKeyFile(), sourceFiles.readEncryptionKey());
        assertThatThrownBy(() -> executeSql(node, "START REPLICA")).hasMessageContaining("another encryption.key");
        SecretFiles.writeSecret(files.getEncryptionKeyFile(), key);
        executeSql(node, "START REPLICA");
        source.executeSql("DROP DATABASE marker");
        waitUntilApplied();
    }

    /** The first is small in the log and large when decoded. The second is one event, which the library would buffer. */
    @ParameterizedTest
    @ValueSource(strings = {"SELECT NULL FROM seq_1_to_1000000", "VALUES (REPEAT('x', 170000000))"})
    void hugeTransactionStopsReplicationAndNotTheNode(String rows) throws Exception {
        startReplication("127.0.0.1", "SOURCE_SSL = 0");
        source.executeSql("CREATE DATABASE IF NOT EXISTS shop; USE shop; CREATE OR REPLACE TABLE t (body LONGBLOB); "
                + "INSERT INTO t VALUES (REPEAT('x', 2000000)); ".repeat(12) + "INSERT INTO t " + rows);
        String gtid = source.readGtidSet();

        Operator.waitUntil(
                "replication stops", () -> readStatus("Replica_SQL_Running").equals("No"));

        assertThat(readStatus("Last_Error")).contains("GTID " + gtid, "exceeds the limit");
        assertThat(readStatus("Last_Errno")).isEqualTo("1197");
        assertThat(executeSql(node, "SELECT COUNT(*) FROM shop.t")).containsExactly("12");
        Operator.waitUntil(
                "the memory is released",
                () -> Long.parseLong(executeSql(node, "SHOW STATUS LIKE '%client_memory_bytes'")
                                .getLast())
                        < 1 << 20);
    }

    private static void startReplication(String host, String options) throws SQLException {
        executeSql(
                node,
                "CHANGE MASTER TO MASTER_HOST = '%s', MASTER_PORT = %d, MASTER_PASSWORD = '%s', MASTER_USER = 'follower', SOURCE_GTID_SET = '%s', %s"
                        .formatted(host, source.getPort(), SourceServer.PASSWORD, source.readGtidSet(), options));
        executeSql(node, "START REPLICA");
    }

    private static void waitUntilApplied() throws Exception {
        Operator.waitUntil(
                "the node catches up", () -> readStatus("Executed_Gtid_Set").equals(source.readGtidSet()));
    }

    private static String readStatus(String column) throws SQLException {
        try (Connection connection = Operator.openConnection(node)) {
            return SourceServer.readReplicaStatus(connection).get(column);
        }
    }
}
