package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.UpdateRowsEventData;
import com.github.shyiko.mysql.binlog.event.WriteRowsEventData;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real replicas and programs read the binary log of a cluster of three nodes. */
@Execution(ExecutionMode.SAME_THREAD)
class BinaryLogTest {
    private static final Map<Product, SourceServer> REPLICAS = new EnumMap<>(Product.class);
    private static LocalCluster cluster;

    private final LocalNode node = cluster.getNode("node1");

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.create(
                directory.resolve("cluster"),
                LocalCluster.createLoopbackMembers(3),
                Operator.ROOT_PASSWORD,
                Map.of("log_retention", "\"1MiB\"", "warm_up_timeout", "\"0s\""));
        cluster.start();
        for (Product product : Product.values()) {
            REPLICAS.put(product, new SourceServer(product, directory.resolve(product.name())));
        }
        executeScript(
                "CREATE USER follower IDENTIFIED WITH mysql_native_password BY '%s'; GRANT REPLICATION SLAVE ON *.* TO follower"
                        .formatted(SourceServer.PASSWORD));
    }

    @AfterAll
    static void stopServers() throws Exception {
        REPLICAS.values().forEach(SourceServer::close);
        cluster.close();
    }

    @AfterEach
    void resetServers() throws Exception {
        for (SourceServer replica : REPLICAS.values()) {
            replica.executeSql("STOP REPLICA; RESET REPLICA ALL; DROP DATABASE IF EXISTS shop");
        }
        executeScript(
                "SET GLOBAL log_bin = OFF, max_binlog_size = DEFAULT, binlog_space_limit = DEFAULT; DROP DATABASE IF EXISTS shop");
    }

    @ParameterizedTest
    @EnumSource
    void everyColumnTypeArrivesUnchanged(Product product) throws Exception {
        SourceServer replica = startReplica(product, false);
        executeScript(ColumnTypes.SCRIPT);
        executeScript("""
                USE shop;
                UPDATE typed SET j = JSON_ARRAY(1.50, -0.001, DATE '2020-01-02', TIMESTAMP '2020-01-02 03:04:05.6',
                  TIME '-01:02:03.5', 0xFF00, -3, 1e300, CAST(7 AS UNSIGNED), JSON_OBJECT('k', JSON_ARRAY(), 'n', -40000))
                  WHERE id = 1;
                UPDATE typed SET j = JSON_OBJECT('long', REPEAT('x', 70000), 'i', -2, 'j', 100000, 'k', FALSE) WHERE id = 4;
                UPDATE typed SET u1 = u1 - 1, d0 = d0 + 1 WHERE id = 2""");
        assertSameRows(replica, ColumnTypes.QUERY);
        executeScript("""
                USE shop; SET sql_mode = ''; CREATE TABLE days (d DATE PRIMARY KEY, t DATETIME(2), p POINT);
                INSERT INTO days VALUES ('1980-00-00', '1980-05-00 01:02:03.45', POINT(1, 2))""");
        assertSameRows(replica, "SELECT CONCAT(d), CONCAT(t), HEX(p) FROM shop.days");
        if (product == Product.MARIADB) {
            executeScript("""
                    USE shop; CREATE SEQUENCE numbers CACHE 10; CREATE TABLE hosts (n BIGINT, id UUID PRIMARY KEY, v4 INET4, v6 INET6);
                    INSERT INTO hosts VALUES (NEXTVAL(numbers), '123e4567-e89b-12d3-a456-426614174000', '10.1.0.0', '2001:db8::');
                    UPDATE hosts SET n = SETVAL(numbers, 500)""");
            assertSameRows(replica, "SELECT n, CONCAT(id), CONCAT(v4), CONCAT(v6) FROM shop.hosts");
            assertSameRows(replica, "SELECT next_not_cached_value FROM shop.numbers");
        }
        assertSameRows(replica, "SELECT id, u8, d30, c FROM shop.keyless ORDER BY id");
    }

    @Test
    void uuidThatMariaDbWouldReorderIsRefusedOnlyWhileTheLogIsForMariaDb() throws Exception {
        SourceServer replica = startReplica(Product.MARIADB, false);
        executeScript("""
                USE shop; CREATE TABLE ticket (id INT PRIMARY KEY, scans INT NOT NULL, token UUID);
                INSERT INTO ticket VALUES (1, 0, '018f3a2b-7c00-7fbc-80ef-0123456789ab'),
                    (2, 0, '018f3a2b-7c00-80bc-81ef-0123456789ab'), (3, 0, '018f3a2b-7c00-ffbc-00ef-0123456789ab')""");
        List<String> tokens = List.of("018f3a2b-7c00-80bc-80ef-0123456789ab", "018F3A2B7C00FFBC01EF0123456789AB");
        for (String token : tokens) {
            for (String statement : List.of(
                    "INSERT INTO ticket VALUES (4, 0, '%s')",
                    "INSERT IGNORE INTO ticket VALUES (4, 0, UNHEX(REPLACE('%s', '-', '')))",
                    "UPDATE ticket SET token = '%s'",
                    "UPDATE ticket SET scans = scans + 1, token = '%s' WHERE id = 1",
                    "CREATE TABLE pass AS SELECT CAST('%s' AS UUID) AS token")) {
                assertThatThrownBy(() -> executeScript("USE shop; " + statement.replace("%s", token)))
                        .as(statement)
                        .hasMessageContainingAll("Incorrect uuid value", ".token");
            }
        }
        executeScript("""
                USE shop; CREATE TABLE buyer (token CHAR(36)); INSERT INTO buyer VALUES ('%s');
                CREATE TEMPORARY TABLE draft (token UUID); INSERT INTO draft SELECT * FROM buyer""".formatted(tokens.getFirst()));
        assertThatThrownBy(() -> executeScript("ALTER TABLE shop.buyer MODIFY token UUID"))
                .hasMessageContaining("shop.buyer.token could get different values");
        assertSameRows(replica, "SELECT id, scans, CONCAT(token) FROM shop.ticket ORDER BY id");

        for (String settings : List.of("log_bin = OFF", "log_bin = ON, binlog_dialect = 'MYSQL'")) {
            executeScript(
                    "SET GLOBAL %s; REPLACE INTO shop.ticket SELECT 4, 0, token FROM shop.buyer".formatted(settings));
            assertThat(executeSql(node, "SELECT token FROM shop.ticket WHERE id = 4"))
                    .containsExactly(tokens.getFirst());
        }
    }

    @Test
    void uuidThatPredatesTheLogNeverReachesMariaDb() throws Exception {
        executeScript("""
                CREATE DATABASE shop; CREATE TABLE shop.ticket (id INT PRIMARY KEY, scans INT NOT NULL, token UUID);
                INSERT INTO shop.ticket VALUES (1, 0, 'd9fb0b89-3050-e8be-5a19-1b3dfafe89df');
                INSERT INTO shop.ticket SELECT 2, scans, token FROM shop.ticket""");
        SourceServer replica = startReplica(Product.MARIADB, false);
        // MariaDB cannot load such a value.
        replica.executeSql("""
                CREATE TABLE shop.ticket (id INT PRIMARY KEY, scans INT NOT NULL, token UUID);
                INSERT INTO shop.ticket VALUES (1, 0, NULL), (2, 0, NULL)""");

        assertThatThrownBy(() -> executeScript("UPDATE shop.ticket SET scans = 5"))
                .hasMessageContaining("Incorrect uuid value");
        executeScript("UPDATE shop.ticket SET token = UUID() WHERE id = 2");
        assertSameRows(replica, "SELECT CONCAT(token) FROM shop.ticket WHERE id = 2");

        executeScript("UPDATE shop.ticket SET scans = scans + 1 WHERE id = 1");
        assertThat(waitForReadError(replica)).contains("shop.ticket cannot be encoded");
    }

    @Test
    void sequenceChangeThatMariaDbWouldIgnoreIsRefused() throws Exception {
        SourceServer replica = startReplica(Product.MARIADB, false);
        executeScript("CREATE SEQUENCE shop.numbers; UPDATE shop.numbers SET next_not_cached_value = 50");

        for (String assignment : List.of("next_not_cached_value = 3", "increment = 5")) {
            assertThatThrownBy(() -> executeScript("UPDATE shop.numbers SET " + assignment))
                    .hasMessageContaining("moving the sequence shop.numbers back or changing its options");
        }
        assertSameRows(replica, "SELECT * FROM shop.numbers");

        executeScript("DROP SEQUENCE shop.numbers; CREATE SEQUENCE shop.numbers START WITH 3 INCREMENT BY 5");
        assertSameRows(replica, "SELECT * FROM shop.numbers");
    }

    @ParameterizedTest
    @EnumSource
    void replicaAppliesDefinitionsWithAnyAlgorithmLockOrEngine(Product product) throws Exception {
        SourceServer replica = startReplica(product, false);
        executeScript("""
                USE shop;
                CREATE TABLE seat (id INT PRIMARY KEY, algorithm INT, instant INT, engine INT AS (algorithm = instant));
                ALTER TABLE seat MODIFY id BIGINT, LOCK = NONE;
                ALTER TABLE seat ADD code VARCHAR(20);
                ALTER TABLE seat /*!50600 ALGORITHM INSTANT, */ MODIFY code VARCHAR(30);
                ALTER TABLE seat ADD CHECK (algorithm = instant), ALGORITHM=INPLACE;
                CREATE TABLE sale (id INT PRIMARY KEY) ENGINE'ARCHIVE';
                INSERT INTO sale VALUES (1); DELETE FROM sale;
                CREATE INDEX by_id ON sale (id) ALGORITHM = INPLACE LOCK = NONE;
                ALTER TABLE sale ENGINE = MyISAM;
                CREATE TABLE venue (id INT) ENGINE = MyISAM ROW_FORMAT = FIXED;
                CREATE TABLE hall (id INT) ENGINE = MyISAM KEY_BLOCK_SIZE = 1024;
                CREATE TABLE artist (name VARCHAR(240) CHARSET utf8mb4 UNIQUE) ENGINE = MyISAM ROW_FORMAT COMPACT;
                CREATE TABLE receipt (id INT) ROW_FORMAT = COMPRESSED KEY_BLOCK_SIZE = 8;
                CREATE TABLE refund (id INT) ENGINE = MyISAM
                  PARTITION BY RANGE (id) (PARTITION engine VALUES LESS THAN (9) ENGINE = MyISAM);
                BEGIN; INSERT INTO seat VALUES (1, 2, 2, DEFAULT, 'a'); INSERT INTO sale VALUES (1); INSERT INTO refund VALUES (1); COMMIT""");

        assertSameRows(replica, "SELECT * FROM shop.seat, shop.sale, shop.refund");
    }

    @ParameterizedTest
    @EnumSource
    void replicaWithAnotherDefaultAppliesAnyRowFormatAndTablespace(Product product) throws Exception {
        SourceServer replica = startReplica(product, false);
        replica.executeSql("SET GLOBAL innodb_default_row_format = COMPACT");
        executeScript("""
                USE shop;
                CREATE TABLE artist (name VARCHAR(255) CHARSET utf8mb4 UNIQUE) ROW_FORMAT = DYNAMIC;
                CREATE TABLE sale (id INT) ROW_FORMAT = COMPRESSED KEY_BLOCK_SIZE = 8 TABLESPACE archive;
                ALTER TABLE sale TABLESPACE`other`;
                INSERT INTO artist VALUES ('a'); INSERT INTO sale VALUES (1)""");

        assertSameRows(replica, "SELECT * FROM shop.artist, shop.sale");
    }

    @ParameterizedTest
    @EnumSource
    void replicaAppliesDefinitionsThatWerePreparedInAnotherMode(Product product) throws Exception {
        SourceServer replica = startReplica(product, false);
        executeScript("""
                USE shop;
                SET sql_mode = 'ANSI_QUOTES';
                PREPARE creation FROM 'CREATE TABLE "seat" (id INT PRIMARY KEY)';
                SET sql_mode = DEFAULT;
                EXECUTE creation;
                INSERT INTO seat VALUES (1);
                PREPARE addition FROM 'ALTER TABLE seat ADD code VARCHAR(9) DEFAULT "a\\\\tb"';
                SET sql_mode = 'ANSI,NO_BACKSLASH_ESCAPES';
                EXECUTE addition;
                SET sql_mode = DEFAULT""");

        assertSameRows(replica, "SELECT id, HEX(code) FROM shop.seat");
    }

    @ParameterizedTest
    @EnumSource
    void rowsThatOneTransactionInsertsAndDeletesAreLogged(Product product) throws Exception {
        SourceServer replica = startReplica(product, false);
        executeScript("""
                USE shop; CREATE TABLE outbox (id INT PRIMARY KEY, event VARCHAR(20) UNIQUE);
                INSERT INTO outbox VALUES (1, 'kept'), (2, 'shared'), (3, 'replaced');
                BEGIN; INSERT INTO outbox VALUES (10, 'sold'); DELETE FROM outbox WHERE id = 10;
                INSERT INTO outbox VALUES (10, 'draft'); UPDATE outbox SET event = 'paid' WHERE id = 10;
                DELETE FROM outbox WHERE id = 10;
                SAVEPOINT s; INSERT INTO outbox VALUES (11, 'undone'); DELETE FROM outbox WHERE id = 11; ROLLBACK TO s;
                UPDATE outbox SET event = 'aside' WHERE id = 2; INSERT INTO outbox VALUES (12, 'shared');
                DELETE FROM outbox WHERE id = 12; UPDATE outbox SET event = 'shared' WHERE id = 2;
                DELETE FROM outbox WHERE id = 3; INSERT INTO outbox VALUES (3, 'between'); DELETE FROM outbox WHERE id = 3;
                INSERT INTO outbox VALUES (3, 'last'); COMMIT""");

        assertSameRows(replica, "SELECT * FROM shop.outbox ORDER BY id");
        assertThat(runBinlogProgram(0, node, readLogEnd(node).getFirst()))
                .containsSubsequence("@2='sold'", "DELETE FROM", "@2='sold'", "@2='paid'", "@1=12", "@2='between'")
                .doesNotContain("undone");
    }

    @Test
    void rowsThatOneTransactionInsertsAndDeletesAreLoggedInTheOrderOfInsertion() throws Exception {
        SourceServer replica = startReplica(Product.MYSQL, false);
        executeScript("""
                USE shop; CREATE TABLE outbox (id INT PRIMARY KEY, event VARCHAR(20));
                BEGIN; INSERT INTO outbox VALUES (1, 'opened'), (9, 'draft'); DELETE FROM outbox WHERE id = 1;
                INSERT INTO outbox VALUES (5, 'paid'), (1, 'shipped'); UPDATE outbox SET event = 'created' WHERE id = 9;
                DELETE FROM outbox; COMMIT""");

        assertSameRows(replica, "SELECT COUNT(*) FROM shop.outbox");
        assertThat(runBinlogProgram(0, node, readLogEnd(node).getFirst()))
                .containsSubsequence("@2='opened'", "@2='created'", "@2='paid'", "@2='shipped'");
    }

    @Test
    void mySqlReplicaKnowsTheColumnOrderAndDefaultCollationOfItsSource() throws Exception {
        SourceServer replica = startReplica(Product.MYSQL, true);
        executeScript("""
                USE shop; CREATE TABLE guests (id INT PRIMARY KEY, name VARCHAR(10), KEY ((LOWER(name))));
                ALTER TABLE guests ADD state VARCHAR(10); INSERT INTO guests VALUES (1, 'A', 'paid')""");
        assertSameRows(replica, "SELECT * FROM shop.guests");

        executeScript("USE shop; CREATE TABLE codes (code VARCHAR(10) PRIMARY KEY) DEFAULT CHARSET = utf8mb4");
        assertSameRows(replica, "SELECT table_collation FROM information_schema.tables WHERE table_name = 'codes'");
    }

    @ParameterizedTest
    @EnumSource
    void definitionsCascadesAndExchangedUniqueValuesReachAReplica(Product product) throws Exception {
        SourceServer replica = startReplica(product, product == Product.MYSQL);
        executeScript("""
                USE shop;
                CREATE TABLE parent (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20), UNIQUE (name));
                CREATE TABLE child (id INT PRIMARY KEY, parent_id INT,
                  FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE CASCADE ON UPDATE CASCADE);
                INSERT INTO parent VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd');
                INSERT INTO child VALUES (1, 1), (2, 2), (3, 3), (4, 4);
                BEGIN; DELETE FROM parent WHERE id = 1; SAVEPOINT s; DELETE FROM child; ROLLBACK TO s;
                UPDATE parent SET name = 'x' WHERE id = 2; UPDATE parent SET name = 'b' WHERE id = 3;
                UPDATE parent SET name = 'c' WHERE id = 2; UPDATE parent SET id = 9 WHERE id = 4;
                INSERT INTO parent VALUES (5, 'a'); COMMIT;
                SET timestamp = 1700000000.25, time_zone = '+02:00', sql_mode = 'ANSI_QUOTES';
                ALTER TABLE "parent" ADD "créé" DATETIME(2) NOT NULL DEFAULT CURRENT_TIMESTAMP(2) AFTER id;
                ALTER TABLE parent MODIFY name CHAR(10), ADD INDEX (créé);
                INSERT INTO parent (name) VALUES ('e');
                CREATE TABLE old_rows LIKE child; INSERT INTO old_rows VALUES (1, 1); TRUNCATE old_rows;
                RENAME TABLE old_rows TO new_rows; INSERT INTO new_rows VALUES (2, 2);
                PREPARE s FROM 'CREATE INDEX by_both ON new_rows (id, parent_id)'; EXECUTE s;
                CREATE VIEW names AS SELECT name FROM parent;
                CREATE TEMPORARY TABLE scratch (id INT); INSERT INTO scratch VALUES (1);
                CREATE TABLE dropped LIKE scratch; DROP TABLE scratch, dropped;
                CREATE USER clerk IDENTIFIED BY 'clerk-secret'; DROP USER clerk;
                CREATE TABLE repeated (n INT); INSERT INTO repeated VALUES (1), (1)""");
        assertThatThrownBy(() -> executeSql(node, "ALTER TABLE shop.repeated ADD UNIQUE (n)"))
                .hasMessageContaining("Duplicate");
        assertThatThrownBy(() -> executeSql(node, "ALTER TABLE shop.repeated ADD u CHAR(36) DEFAULT (UUID())"))
                .hasMessageContaining("binary log");
        assertThatThrownBy(() -> executeSql(node, "ALTER TABLE shop.repeated ADD id SERIAL"))
                .hasMessageContaining("binary log");
        executeScript("ALTER TABLE shop.repeated ADD m INT DEFAULT (n + 1); DELETE FROM shop.repeated LIMIT 1");
        for (String table : List.of("parent", "child", "new_rows", "repeated")) {
            assertSameRows(replica, "SELECT * FROM shop." + table + " ORDER BY 1");
        }
        assertSameRows(replica, "SHOW TABLES FROM shop");
        assertThat(runBinlogProgram(0, node, readLogEnd(node).getFirst())).doesNotContain("clerk");
    }

    /** One table has no key, so a repeated transaction would add a row. The other's updates are guarded deltas. */
    @Test
    void replicasSwitchNodesThroughAKillARestartAndAFullCopy() throws Exception {
        executeSql(node, "SET GLOBAL max_binlog_size = 30000");
        List<SourceServer> replicas = List.of(startReplica(Product.MARIADB, false), followLog(Product.MYSQL, true));
        executeScript("""
                CREATE TABLE shop.numbers (n INT);
                CREATE TABLE shop.stock (id INT PRIMARY KEY, remaining INT); INSERT INTO shop.stock VALUES (1, 100000000)""");
        LocalNode restarted = cluster.getNode("node2");
        LocalNode copied = cluster.getNode("node3");
        var isStopping = new AtomicBoolean();
        try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
            List<Future<?>> writers = List.of(
                    executor.submit(() -> writeUntil(isStopping)), executor.submit(() -> writeUntil(isStopping)));
            try {
                switchSource(replicas, restarted);
                restarted.kill();
                switchSource(replicas, copied);
                cluster.start();
                switchSource(replicas, restarted);
                copied.kill();
                Directories.deleteRecursively(copied.getConfig().dataDirectory());
                discardGroupLog(restarted);
                cluster.start();
                assertThat(executeSql(copied, "SHOW STATUS LIKE 'blipdb_snapshot_transfers'"))
                        .contains("1");
                switchSource(replicas, node);
                switchSource(replicas, copied);
            } finally {
                isStopping.set(true);
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
        }
        for (SourceServer replica : replicas) {
            assertSameRows(replica, "SELECT COUNT(*), SUM(n), (SELECT remaining FROM shop.stock) FROM shop.numbers");
        }
        String firstFile = executeSql(node, "SHOW BINARY LOGS").getFirst();
        assertThat(runBinlogProgram(1, copied, firstFile)).contains("This node lacks");
        assertThat(executeSql(restarted, "SHOW BINARY LOGS")).isEqualTo(executeSql(node, "SHOW BINARY LOGS"));
        for (Path file : listFiles(node)) {
            byte[] expected = Files.readAllBytes(file);
            assertThat(getDirectory(restarted).resolve(file.getFileName())).hasBinaryContent(expected);
            Path copy = getDirectory(copied).resolve(file.getFileName());
            if (Files.exists(copy)) {
                assertThat(copy).hasBinaryContent(expected);
            }
        }
    }

    @Test
    void aDumpNamesThePositionOfItsSnapshot(@TempDir Path directory) throws Exception {
        executeScript("""
                CREATE DATABASE shop COLLATE utf8mb4_general_ci; CREATE TABLE shop.numbers (n INT);
                CREATE TABLE shop.stock (id INT PRIMARY KEY, remaining INT); INSERT INTO shop.stock VALUES (1, 100000000);
                SET GLOBAL log_bin = ON""");
        var isStopping = new AtomicBoolean();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> writer = executor.submit(() -> writeUntil(isStopping));
            try {
                for (Product product : Product.values()) {
                    boolean isMySql = product == Product.MYSQL;
                    SourceServer replica = REPLICAS.get(product);
                    replica.executeSql(isMySql ? "RESET BINARY LOGS AND GTIDS" : "RESET MASTER");
                    replica.changeSource(node, isMySql ? "SOURCE_AUTO_POSITION = 1" : "MASTER_USE_GTID = no");
                    Path dump = directory.resolve(product + ".sql");
                    Operator.runProcess(
                            0,
                            Operator.createClientCommand(
                                    isMySql ? Operator.HOME + "/build/tools/mysql/bin/mysqldump" : "mariadb-dump",
                                    cluster.getNode("node2"),
                                    "--single-transaction",
                                    isMySql ? "--set-gtid-purged=ON" : "--master-data",
                                    "--result-file=" + dump,
                                    "--databases",
                                    "shop"));
                    replica.loadDump(dump);
                    replica.executeSql("START REPLICA");
                }
            } finally {
                isStopping.set(true);
            }
            writer.get();
        }
        for (SourceServer replica : REPLICAS.values()) {
            assertSameRows(replica, "SELECT COUNT(*), SUM(n), (SELECT remaining FROM shop.stock) FROM shop.numbers");
        }
    }

    @Test
    void aConsumerThatWouldMissTransactionsGetsAnError() throws Exception {
        executeSql(node, "SET GLOBAL max_binlog_size = 4096, binlog_space_limit = 20000");
        SourceServer replica = startReplica(Product.MYSQL, true);
        executeSql(node, "CREATE TABLE shop.notes (body TEXT)");
        assertSameRows(replica, "SHOW TABLES FROM shop");
        replica.executeSql("STOP REPLICA");
        for (int index = 0; index < 20; index++) {
            executeSql(node, "INSERT INTO shop.notes VALUES (REPEAT('x', 5000))");
        }
        waitUntil(
                "old files are purged",
                () -> listFiles(node).stream()
                                .mapToLong(file -> file.toFile().length())
                                .sum()
                        <= 20_000);
        assertThat(waitForReadError(replica)).contains("This node lacks");

        executeScript("SET GLOBAL log_bin = OFF");
        waitUntil("the files are deleted", () -> listFiles(node).isEmpty());
        executeScript("SET GLOBAL log_bin = ON");
        assertThat(waitForReadError(replica)).contains("the data that precedes the binary log");
    }

    @Test
    void gtidFunctionsAnswerAsMySqlDoes() throws Exception {
        String first = "3E11FA47-71CA-11E1-9E33-C80AA9429562";
        String second = "1e11fa47-71ca-11e1-9e33-c80aa9429562";
        List<String> sets = List.of(
                "", first + ":1-20:21:30", first + ":2-19:30, " + second + ":7", second + ":1-9," + first + ":1-40");
        try (Connection mySql = REPLICAS.get(Product.MYSQL).openConnection();
                Connection blipDb = Operator.openConnection(node)) {
            for (List<String> pair : Lists.cartesianProduct(sets, sets)) {
                String query =
                        "SELECT GTID_SUBTRACT('%1$s', '%2$s'), GTID_SUBSET('%1$s', '%2$s'), GTID_SUBSET(NULL, '')"
                                .formatted(pair.toArray());
                assertThat(executeSql(blipDb, query)).as(query).isEqualTo(executeSql(mySql, query));
            }
            assertThatThrownBy(() -> executeSql(blipDb, "SELECT GTID_SUBSET('" + first + ":0', '')"))
                    .hasMessageContaining("Malformed GTID set");
        }
    }

    @Test
    void binlogProgramsPrintBeforeImages() throws Exception {
        executeScript("""
                SET GLOBAL log_bin = ON; CREATE DATABASE shop; CREATE TABLE shop.stock (id INT PRIMARY KEY, remaining INT);
                INSERT INTO shop.stock VALUES (1, 10); UPDATE shop.stock SET remaining = remaining - 3 WHERE id = 1""");
        String file = readLogEnd(node).getFirst();
        for (String output : List.of(
                runBinlogProgram(0, node, file),
                Operator.runProcess(
                        0,
                        Operator.createClientCommand(
                                "mariadb-binlog", node, "--read-from-remote-server", "--verbose", file)),
                Operator.runProcess(
                        0,
                        new ProcessBuilder(
                                "mariadb-binlog",
                                "--no-defaults",
                                "--verbose",
                                getDirectory(node).resolve(file).toString())))) {
            assertThat(output.replaceAll("[#\\s]+", " "))
                    .contains("CREATE DATABASE shop", "UPDATE `shop`.`stock` WHERE @1=1 @2=10 SET @1=1 @2=7");
        }
    }

    @Test
    void readingTheLogNeedsPrivilegesAndEndsWhenTheyAreRevoked() throws Exception {
        executeScript("SET GLOBAL log_bin = ON; CREATE USER reader IDENTIFIED WITH mysql_native_password BY 'secret'");
        try (Connection reader =
                DriverManager.getConnection("jdbc:mysql://" + node.getMember().getSqlAddress(), "reader", "secret")) {
            assertThatThrownBy(() -> executeSql(reader, "SHOW BINARY LOG STATUS"))
                    .hasMessageContaining("REPLICATION CLIENT");
            assertThatThrownBy(() -> executeSql(reader, "SHOW BINARY LOGS")).hasMessageContaining("REPLICATION CLIENT");
            assertThatThrownBy(() -> executeSql(reader, "SET GLOBAL log_bin = OFF"))
                    .hasMessageContaining("SUPER");
            assertThatThrownBy(() -> executeSql(reader, "SET sql_log_bin = 0"))
                    .hasMessageContaining("binary log is on");
        }
        assertThat(startConsumer("reader", "secret", _ -> {}).get(1, TimeUnit.MINUTES))
                .hasMessageContaining("REPLICATION SLAVE");

        executeSql(node, "GRANT REPLICATION SLAVE ON *.* TO reader");
        var firstEvent = new CompletableFuture<Event>();
        Future<Exception> end = startConsumer("reader", "secret", firstEvent::complete);
        firstEvent.get(1, TimeUnit.MINUTES);
        executeScript("RESET PERSIST; DROP USER reader");
        assertThat(end.get(1, TimeUnit.MINUTES)).hasMessageContaining("REPLICATION SLAVE");
        assertThat(executeSql(node, "SELECT @@log_bin")).containsExactly("1");
    }

    /** The consumer's backlog exceeds every socket buffer, and the bulk update every bound of the log's writer. */
    @Test
    void aStalledConsumerStopsNoCommitAndLaterGetsEveryRow() throws Exception {
        executeScript(
                "SET GLOBAL log_bin = ON; CREATE DATABASE shop; CREATE TABLE shop.notes (id INT PRIMARY KEY, n INT, body TEXT)");
        var resumption = new CompletableFuture<Boolean>();
        Map<Object, Object> valuesById = new ConcurrentHashMap<>();
        var updateCount = new AtomicInteger();
        Future<Exception> end = startConsumer("follower", SourceServer.PASSWORD, event -> {
            resumption.join();
            if (event.getData() instanceof WriteRowsEventData insertion) {
                insertion.getRows().forEach(row -> valuesById.put(row[0], row[1]));
            } else if (event.getData() instanceof UpdateRowsEventData update) {
                update.getRows().stream()
                        .filter(row -> valuesById.replace(row.getKey()[0], row.getKey()[1], row.getValue()[1]))
                        .forEach(_ -> updateCount.incrementAndGet());
            }
        });
        try {
            waitUntil(
                    "the consumer connects",
                    () -> executeSql(node, "SHOW STATUS LIKE 'blipdb_binlog_consumers'")
                            .contains("1"));
            executeScript("""
                    SET cte_max_recursion_depth = 70000;
                    INSERT INTO shop.notes WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 70000)
                      SELECT id, id, REPEAT('x', 100) FROM ids;
                    UPDATE shop.notes SET n = n + 1; UPDATE shop.notes SET n = n * 2 WHERE id = 70000""");
        } finally {
            resumption.complete(true);
        }
        waitUntil("each before-image matches", () -> updateCount.get() == 70_001);
        assertThat(valuesById).hasSize(70_000).containsEntry(70_000, 140_002);
        executeSql(node, "SET GLOBAL log_bin = OFF");
        assertThat(end.get(1, TimeUnit.MINUTES)).hasMessageContaining("turned off");
    }

    /** Streams from the current end of the log, and returns the failure that ends the stream. */
    private Future<Exception> startConsumer(String user, String password, BinaryLogClient.EventListener listener)
            throws Exception {
        var client = new BinaryLogClient(
                "127.0.0.1", node.getMember().getSqlAddress().getPort(), user, password);
        client.setGtidSet(readLogEnd(node).getLast());
        client.setKeepAlive(false);
        client.registerEventListener(listener);
        var end = new CompletableFuture<Exception>();
        client.registerLifecycleListener(new BinaryLogClient.AbstractLifecycleListener() {
            @Override
            public void onCommunicationFailure(BinaryLogClient source, Exception failure) {
                end.complete(failure);
            }
        });
        Thread.ofPlatform().daemon().start(() -> {
            try {
                client.connect();
            } catch (IOException failure) {
                end.complete(failure);
            }
        });
        return end;
    }

    private SourceServer startReplica(Product product, boolean usesGtids) throws Exception {
        executeSql(node, "SET GLOBAL log_bin = ON, binlog_dialect = '" + product + "'");
        return followLog(product, usesGtids);
    }

    /** The first replica's position precedes the creation of the database, which the later ones do themselves. */
    private SourceServer followLog(Product product, boolean usesGtids) throws Exception {
        SourceServer replica = REPLICAS.get(product);
        List<String> end = readLogEnd(node);
        String createDatabase = "CREATE DATABASE IF NOT EXISTS shop COLLATE utf8mb4_general_ci";
        if (!executeSql(node, "SHOW DATABASES LIKE 'shop'").isEmpty()) {
            replica.executeSql(createDatabase);
        }
        if (usesGtids) {
            replica.executeSql("RESET BINARY LOGS AND GTIDS; SET GLOBAL gtid_purged = '" + end.getLast() + "'");
        }
        replica.changeSource(
                node,
                usesGtids
                        ? "SOURCE_AUTO_POSITION = 1"
                        : "SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s".formatted(end.get(0), end.get(1)));
        replica.executeSql("START REPLICA");
        executeSql(node, createDatabase);
        return replica;
    }

    /** Returns once the replicas have applied a transaction that they got from {@code source}. */
    private void switchSource(List<SourceServer> replicas, LocalNode source) throws Exception {
        for (SourceServer replica : replicas) {
            replica.executeSql("STOP REPLICA");
            Map<String, String> status = replica.readReplicaStatus();
            replica.changeSource(
                    source,
                    "1".equals(status.get("Auto_Position"))
                            ? "SOURCE_AUTO_POSITION = 1"
                            : "SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s"
                                    .formatted(status.get("Relay_Source_Log_File"), status.get("Exec_Source_Log_Pos")));
            replica.executeSql("START REPLICA");
            executeSql(node, "INSERT INTO shop.numbers VALUES (-1)");
            replica.waitForPosition(readLogEnd(source));
        }
    }

    /** A backup flushes the store, which lets a node discard its log. */
    private void discardGroupLog(LocalNode peer) throws Exception {
        executeScript("CREATE TABLE shop.padding (body LONGTEXT)");
        for (int index = 0; index < 8; index++) {
            executeSql(node, "INSERT INTO shop.padding VALUES (REPEAT('x', 500000))");
        }
        for (LocalNode member : List.of(node, peer)) {
            Operator.runBlipDb(
                    0,
                    "backup",
                    "create",
                    Operator.formatConfigOption(member),
                    getDirectory(member).resolveSibling("backup"));
        }
    }

    private Void writeUntil(AtomicBoolean isStopping) throws Exception {
        try (Connection connection = Operator.openConnection(node)) {
            for (int number = 0; !isStopping.get(); number++) {
                executeSql(connection, "INSERT INTO shop.numbers VALUES (" + number + ")");
                executeSql(
                        connection, "UPDATE shop.stock SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1");
                Thread.sleep(Duration.ofMillis(5));
            }
        }
        return null;
    }

    private void assertSameRows(SourceServer replica, String query) throws Exception {
        replica.waitForPosition(readLogEnd(node));
        try (Connection connection = replica.openConnection()) {
            assertThat(executeSql(connection, query)).isEqualTo(executeSql(cluster.getNode("node3"), query));
        }
    }

    private static String waitForReadError(SourceServer replica) throws Exception {
        replica.executeSql("STOP REPLICA; START REPLICA");
        waitUntil(
                "the replica stops",
                () -> "No".equals(replica.readReplicaStatus().get("Replica_IO_Running")));
        return replica.readReplicaStatus().get("Last_IO_Error");
    }

    private static String runBinlogProgram(int expectedExitCode, LocalNode source, String file) throws Exception {
        return Operator.runProcess(
                expectedExitCode,
                Operator.createClientCommand(
                        Operator.HOME + "/build/tools/mysql/bin/mysqlbinlog",
                        source,
                        "--read-from-remote-server",
                        "--verify-binlog-checksum",
                        "--verbose",
                        file));
    }

    private static List<String> readLogEnd(LocalNode source) throws SQLException {
        return executeSql(source, "SHOW BINARY LOG STATUS");
    }

    private static Path getDirectory(LocalNode member) {
        return member.getConfig().dataDirectory().resolve("binlog");
    }

    private static List<Path> listFiles(LocalNode member) throws Exception {
        return MoreFiles.listFiles(getDirectory(member));
    }

    private static void executeScript(String script) throws SQLException {
        try (Connection connection = Operator.openConnection(cluster.getNode("node1"))) {
            Operator.executeScript(connection, script);
        }
    }
}
