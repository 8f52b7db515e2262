package io.blipdb.sql.session;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.MoreCollectors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.sql.audit.AuditCategory;
import io.blipdb.sql.audit.LineSink;
import io.blipdb.sql.binlog.DumpRequest;
import io.blipdb.sql.binlog.DumpTarget;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.storage.Directories;
import io.blipdb.storage.memory.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
class SessionAuditTest {
    /** Fails while the directory of {@code file} does not exist. */
    private record FileSink(Path file) implements LineSink {
        @Override
        public void appendLine(byte[] line) throws IOException {
            Files.write(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }

        @Override
        public void syncLines() {}

        @Override
        public void close() {}
    }

    private record UnusedTarget() implements DumpTarget {
        @Override
        public void addEvent(byte[] event) {}

        @Override
        public void flushEvents() {}

        @Override
        public void checkOpen() {}
    }

    private final Path directory;

    @AutoClose
    private final TestDatabase database;

    private final TestConnection root;
    private final TestConnection clerk;

    SessionAuditTest(@TempDir Path parent) throws IOException {
        directory = Files.createDirectory(parent.resolve("audit"));
        database = new TestDatabase(
                new MemoryStore(), category -> new FileSink(directory.resolve(category.getFilePrefix() + "-1.jsonl")));
        root = database.connect();
        root.execute("""
                CREATE TABLE seat (id INT PRIMARY KEY, sold INT); INSERT INTO seat VALUES (1, 0), (2, 0);
                CREATE USER clerk; GRANT ALL ON test.* TO clerk; SET GLOBAL blipdb_audit_users = 'other, clerk'""");
        clerk = database.connect("clerk", "", "test");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            CREATE USER 'a'@'%' IDENTIFIED BY 'hidden', 'b'@'10.%' IDENTIFIED BY "hidden" PASSWORD EXPIRE INTERVAL 5 DAY | CREATE USER 'a'@'%' IDENTIFIED BY ?, 'b'@'10.%' IDENTIFIED BY ? PASSWORD EXPIRE INTERVAL 5 DAY
            SET PASSWORD FOR 'clerk' = 'hidden' /* hidden */ | SET PASSWORD FOR 'clerk' = ?
            ALTER USER clerk /*!80000 IDENTIFIED BY 'hidden' */ | ALTER USER clerk IDENTIFIED BY ?
            ALTER USER clerk IDENTIFIED WITH mysql_native_password AS '*7B9EBEED26AA52ED10C0F549FA863F13C39E0209' | ALTER USER clerk IDENTIFIED WITH mysql_native_password AS ?
            PREPARE later FROM 'ALTER USER clerk IDENTIFIED BY ''hidden'''; EXECUTE later | ALTER USER clerk IDENTIFIED BY ?
            CREATE PROCEDURE rotate() SET @text = CONCAT('SET PASSWORD = ', 'hidden') | CREATE PROCEDURE rotate() SET @text = CONCAT(?, ?)
            ALTER TABLE seat ADD note CHAR(5) DEFAULT 'shown' | ALTER TABLE seat ADD note CHAR(5) DEFAULT 'shown'
            SET GLOBAL blipdb_audit_users = '' | SET GLOBAL blipdb_audit_users = ''
            """)
    void changeIsRecordedWithoutItsSecrets(String sql, String expectedText) throws IOException {
        root.execute(sql + "; CREATE TEMPORARY TABLE draft (id INT); SET @a = 1; UPDATE seat SET sold = 1");

        assertThat(readStatements("changes")).endsWith(expectedText + " -> ok 0");
        assertThat(readStatements("statements")).isEmpty();
    }

    @Test
    void auditedUserHasEveryStatementWithItsOutcome() throws IOException {
        clerk.execute("SELECT * FROM seat; UPDATE seat SET sold = 1 WHERE id = 1");
        clerk.executePrepared("DELETE FROM seat WHERE id = ?", 2L);
        for (String sql : List.of(
                "INSERT INTO seat VALUES (1, 0)",
                "SELECT * FROM other.secret",
                "CREATE USER a IDENTIFIED BY hidden",
                "DROP USER root")) {
            assertThat(clerk.getErrorNumber(sql)).isPositive();
        }
        root.execute("SET GLOBAL blipdb_audit_users = DEFAULT");
        clerk.execute("SELECT 1");

        assertThat(readStatements("statements"))
                .containsExactly(
                        "SELECT * FROM seat -> ok 2",
                        "UPDATE seat SET sold = 1 WHERE id = 1 -> ok 1",
                        "DELETE FROM seat WHERE id = ? -> ok 1",
                        "INSERT INTO seat VALUES (1, 0) -> error 1062",
                        "SELECT * FROM other.secret -> error 1142",
                        "null -> error 1064");
        assertThat(readStatements("changes")).contains("DROP USER root -> error 1227");
    }

    @Test
    void replayAddsNoRecord() throws IOException {
        clerk.execute("BEGIN; SELECT id FROM seat WHERE id = 1 AND sold < 5");
        root.execute("UPDATE seat SET sold = 1 WHERE id = 1");
        clerk.execute("UPDATE seat SET sold = 2 WHERE id = 2; COMMIT");

        assertThat(root.queryRow("SHOW GLOBAL STATUS LIKE 'blipdb_transaction_replays'"))
                .endsWith("|1");
        assertThat(readStatements("statements"))
                .containsExactly(
                        "BEGIN -> ok 0",
                        "SELECT id FROM seat WHERE id = 1 AND sold < 5 -> ok 1",
                        "UPDATE seat SET sold = 2 WHERE id = 2 -> ok 1",
                        "COMMIT -> ok 0");
    }

    @Test
    void callHasOneResultAndItsDefinitionsTheirOwn() throws IOException {
        root.execute("CREATE PROCEDURE build() BEGIN DELETE FROM seat; CREATE TABLE sale (id INT); DO 1; END");

        assertThat(clerk.getErrorNumber("CALL build()")).isZero();
        assertThat(clerk.getErrorNumber("CALL build()")).isEqualTo(1050);

        assertThat(readStatements("statements")).containsExactly("CALL build() -> ok 0", "CALL build() -> error 1050");
        assertThat(readStatements("changes"))
                .endsWith("CREATE TABLE sale (id INT) -> ok 0", "CREATE TABLE sale (id INT) -> error 1050");
    }

    @Test
    void statementOfAClosedSessionHasAnUnknownOutcome() throws IOException {
        root.execute("BEGIN; SELECT * FROM seat FOR UPDATE");
        var _ = clerk.submit("DELETE FROM seat");
        database.awaitSessionState("waiting for row lock");
        clerk.close();

        assertThat(readStatements("statements")).containsExactly("DELETE FROM seat -> unknown");
    }

    @Test
    void textOfUsersStaysWithinItsField() throws IOException {
        String text = "\"}\n{\"event\":\"login\u2028\u001b";
        assertThat(database.getLoginErrorNumber(text, "hidden")).isEqualTo(1045);
        clerk.execute("DO '" + text + "'; DO '" + "x".repeat(100_000) + "'");

        assertThat(readRecords("failed-logins")).singleElement().satisfies(record -> {
            assertThat(record.get("user").asString()).isEqualTo(text);
            assertThat(record.get("error").asInt()).isEqualTo(1045);
        });
        assertThat(readStatements("statements").getFirst()).isEqualTo("DO '" + text + "' -> ok 0");
        assertThat(readRecords("statements").get(2).get("truncated").asBoolean())
                .isTrue();
    }

    /** jq stops at the first unpaired surrogate of a file. */
    @Test
    void truncatedOrBinaryTextHasNoUnpairedSurrogate() throws IOException {
        String pair = Character.toString(0x1F600);
        assertThat(database.getLoginErrorNumber(pair.repeat(300), "hidden")).isEqualTo(1045);
        clerk.execute("DO _binary'" + (char) 0xDCFF + "'; DO 'x" + pair.repeat(9_000) + "'");

        assertThat(readRecords("failed-logins").getFirst().get("user").asString())
                .isEqualTo(pair.repeat(126) + "\uFFFD...");
        assertThat(readStatements("statements"))
                .containsExactly("DO _binary'\uFFFD' -> ok 0", "DO 'x" + pair.repeat(8_189) + "\uFFFD -> ok 0");
    }

    @Test
    void requestForTheBinaryLogIsRecorded() throws IOException {
        var end = new CompletableFuture<SqlException>();
        clerk.runSession(session -> new BinaryLogAccess(session)
                .startDump(new DumpRequest.AtPosition("", 4), false, new UnusedTarget(), end::complete));

        assertThat(end.join().getCode()).isEqualTo(ErrorCode.SPECIFIC_ACCESS_DENIED_ERROR);
        JsonNode record = readRecords("logins").getLast();
        assertThat(record.get("event").asString()).isEqualTo("binlog_request");
        assertThat(record.get("user").asString()).isEqualTo("clerk");
    }

    @Test
    void unwritableLogRefusesOnlyAuditedStatementsAndLosesNoRecord() throws IOException {
        clerk.execute("CREATE TEMPORARY TABLE draft (id INT); BEGIN; DELETE FROM seat WHERE id = 2");
        Files.move(directory, directory.resolveSibling("saved"));

        assertThat(clerk.getErrorNumber("DELETE FROM seat")).isEqualTo(1026);
        assertThat(clerk.getErrorNumber("COMMIT")).isZero();
        assertThat(clerk.getErrorNumber("RENAME TABLE seat TO sale")).isEqualTo(1026);
        assertThat(clerk.getErrorNumber("DROP TABLE seat")).isEqualTo(1026);
        assertThat(database.connect().query("SELECT id FROM seat")).containsExactly("1");
        assertThat(clerk.getErrorNumber("DROP TABLE draft")).isZero();

        Files.createDirectory(directory);
        while (clerk.getErrorNumber("DO 1") != 0 || clerk.getErrorNumber("TRUNCATE seat") != 0) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
        assertThat(readStatements("statements"))
                .contains("DELETE FROM seat -> error 1026", "COMMIT -> ok 0", "DROP TABLE draft -> ok 0");
        assertThat(readStatements("changes")).contains("DROP TABLE seat -> error 1026");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE seat DROP COLUMN sold",
                "TRUNCATE seat",
                "DROP TABLE seat",
                "DROP DATABASE test",
                "DROP USER clerk",
                "REVOKE ALL ON test.* FROM clerk",
                "SET GLOBAL read_only = ON"
            })
    void unwritableLogRefusesAChangeByAnUnauditedUser(String sql) throws IOException {
        Files.move(directory, directory.resolveSibling("saved"));

        assertThat(root.getErrorNumber(sql)).isEqualTo(1026);

        Files.createDirectory(directory);
        clerk.execute("UPDATE seat SET sold = 1");
        assertThat(clerk.query("SELECT sold FROM seat")).containsExactly("1", "1");
        root.execute(sql);
        assertThat(readStatements("changes"))
                .contains(sql + " -> error 1026")
                .last()
                .asString()
                .startsWith(sql + " -> ok");
    }

    @Test
    void unwritableLogRefusesAResetOfRoot() throws IOException {
        String expectedDefinition = root.queryRow("SHOW CREATE USER root");
        Files.move(directory, directory.resolveSibling("saved"));

        assertThatThrownBy(() -> database.getEngine().resetRootAccount("hidden"))
                .hasMessageContaining("Error writing the audit log");

        assertThat(root.queryRow("SHOW CREATE USER root")).isEqualTo(expectedDefinition);
    }

    /** {@code owner} has {@code privileges}, with which {@code sql} succeeds. {@code clerk} has all privileges elsewhere. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            CREATE ON archive.* | CREATE DATABASE archive | changes-scoped
            ALTER ON shop.* | ALTER DATABASE shop COLLATE utf8mb4_bin | changes-scoped
            DROP ON `sh%`.* | DROP DATABASE shop | changes-scoped
            DROP ON *.* | DROP DATABASE shop | changes
            CREATE ON shop.* | CREATE TABLE shop.refund (id INT) | changes-scoped
            CREATE, SELECT ON shop.* | CREATE TABLE shop.refund LIKE shop.sale | changes-scoped
            CREATE ON shop.* | CREATE SEQUENCE shop.number | changes-scoped
            CREATE VIEW ON shop.* | CREATE VIEW shop.two AS SELECT 2 | changes-scoped
            ALTER ON shop.sale | ALTER TABLE shop.sale ADD note INT | changes-scoped
            INDEX ON shop.sale | CREATE INDEX by_id ON shop.sale (id) | changes-scoped
            ALL ON shop.* | RENAME TABLE shop.sale TO shop.refund | changes-scoped
            DROP ON shop.sale | TRUNCATE shop.sale | changes-scoped
            DROP ON shop.sale | DROP TABLE shop.sale | changes-scoped
            DROP ON shop.* | DROP VIEW IF EXISTS shop.two | changes-scoped
            CREATE ROUTINE ON shop.* | CREATE PROCEDURE shop.sell() DO 1 | changes-scoped
            ALTER ROUTINE ON PROCEDURE shop.report | DROP PROCEDURE shop.report | changes-scoped
            TRIGGER ON shop.sale | CREATE TRIGGER shop.count AFTER INSERT ON sale FOR EACH ROW DO 1 | changes-scoped
            SELECT, GRANT OPTION ON shop.* | GRANT SELECT ON shop.* TO clerk | changes-scoped
            SELECT, GRANT OPTION ON *.* | GRANT SELECT ON shop.* TO clerk | changes
            USAGE ON *.* | GRANT reader TO clerk | changes-scoped
            CREATE USER ON *.* | DROP USER reader | changes
            CREATE USER ON *.* | SET PASSWORD FOR reader = 'hidden' | changes
            SUPER ON *.* | SET GLOBAL read_only = ON | changes
            SUPER ON *.* | SET GLOBAL TRANSACTION ISOLATION LEVEL READ COMMITTED | changes
            SUPER ON *.* | RESET PERSIST | changes
            RELOAD ON *.* | FLUSH PRIVILEGES | changes
            """)
    void deniedChangeSharesNoFileWithThePermittedOne(String privileges, String sql, String expectedPrefix)
            throws IOException {
        root.execute("""
                CREATE DATABASE shop; CREATE TABLE shop.sale (id INT); CREATE DEFINER = owner PROCEDURE shop.report() DO 1;
                CREATE ROLE reader; CREATE USER owner; GRANT reader TO owner WITH ADMIN OPTION; GRANT %s TO owner""".formatted(privileges));
        TestConnection owner = database.connect("owner", "", null);

        assertThat(clerk.getErrorNumber(sql)).isIn(1044, 1142, 1227, 1370);
        owner.execute(sql);

        owner.runSession(_ -> {});
        assertThat(readStatements(expectedPrefix + "-1")).last().asString().contains(" -> ok ");
        assertThat(readRecords(expectedPrefix + "-1"))
                .map(record -> record.path("user").asString(""))
                .contains("owner")
                .doesNotContain("clerk");
        assertThat(readStatements("changes-unprivileged"))
                .singleElement()
                .asString()
                .contains(" -> error ");
    }

    @Test
    void changeOfOwnPasswordUsesNoRetentionOfPrivilegedChanges() throws IOException {
        clerk.execute("SET PASSWORD = 'hidden'");

        assertThat(readStatements("changes-unprivileged")).containsExactly("SET PASSWORD = ? -> ok 0");
    }

    @Test
    void changeInAProcedureCountsWithThePrivilegesOfItsDefiner() throws IOException {
        root.execute("CREATE PROCEDURE build() CREATE DATABASE shop");

        clerk.execute("CALL build()");

        assertThat(readStatements("changes-1")).endsWith("CREATE DATABASE shop -> ok 1");
    }

    @Test
    void budgetsOfAllCategoriesAddUpToTheRetention() {
        assertThat(Stream.of(AuditCategory.values())
                        .mapToLong(category -> category.computeBudgetBytes(1 << 30))
                        .sum())
                .isEqualTo(1 << 30);
    }

    /** Returns each statement's text and outcome. */
    private List<String> readStatements(String prefix) throws IOException {
        List<JsonNode> records = readRecords(prefix);
        List<String> statements = new ArrayList<>();
        for (JsonNode statement : records) {
            if (statement.has("sql")) {
                JsonNode result = records.stream()
                        .filter(record -> record.has("outcome")
                                && record.get("connection").equals(statement.get("connection"))
                                && record.get("statement").equals(statement.get("statement")))
                        .collect(MoreCollectors.onlyElement());
                String detail =
                        result.path(result.has("rows") ? "rows" : "error").asString("");
                statements.add("%s -> %s %s"
                        .formatted(
                                statement.get("sql").stringValue(),
                                result.get("outcome").asString(),
                                detail)
                        .strip());
            }
        }
        return statements;
    }

    /** Writes the queued records, after which the log takes no more. */
    private List<JsonNode> readRecords(String prefix) throws IOException {
        while (database.getEngine().getSessions().getAll().stream().anyMatch(Session::isExecuting)) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
        List.of(root, clerk).forEach(connection -> connection.runSession(_ -> {}));
        database.getEngine().findAuditLog().close();
        List<JsonNode> records = new ArrayList<>();
        for (Path file : Directories.listEntries(directory).stream().sorted().toList()) {
            if (file.getFileName().toString().startsWith(prefix)) {
                Files.readAllLines(file, US_ASCII)
                        .forEach(line -> records.add(JsonMapper.shared().readTree(line)));
            }
        }
        return records;
    }
}
