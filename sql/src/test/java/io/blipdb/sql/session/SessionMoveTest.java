package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.session.PendingCommit.Response;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.type.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves a session as a router does, but within one node. */
class SessionMoveTest {
    @SuppressWarnings("ArrayRecordComponent")
    private record Request(String sql, byte[] additions) {}

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();
    private final List<Request> requests = new ArrayList<>();
    private TestConnection connection;
    private byte[] startSettings;
    private byte[] latestStatus = {};
    private int moveCount;

    SessionMoveTest() {
        root.execute("""
                CREATE TABLE note (id INT AUTO_INCREMENT PRIMARY KEY, body TEXT);
                CREATE USER clerk; CREATE ROLE auditor; GRANT ALL ON *.* TO clerk; GRANT auditor TO clerk""");
        connection = database.connect("clerk", "", "test");
        startSettings = callMigration(connection, SessionMigration::exportSettings);
    }

    @Test
    void settingsAndStatusSurvive() {
        execute("""
                SET NAMES latin1 COLLATE latin1_bin, character_set_results = NULL, sql_mode = 'ANSI', sql_notes = OFF,
                    time_zone = 'Europe/Paris', long_query_time = 0.0000005, transaction_isolation = 'READ-COMMITTED',
                    @number = ~0, @decimal = 1.50, @text = _utf8mb4'é' COLLATE utf8mb4_bin, @bytes = x'FF', @date = NOW();
                SET ROLE auditor; PREPARE sum FROM 'SELECT "id" + ? FROM note'; INSERT INTO note () VALUES ();
                USE mysql; SELECT 1 UNION SELECT 2; SET autocommit = 0; SET TRANSACTION READ ONLY; DO 'x' + 0""");
        String stateQuery = """
                SELECT @number, @decimal, @text, COLLATION(@text), HEX(@bytes), @date, CURRENT_USER(), CURRENT_ROLE(),
                    DATABASE(), LAST_INSERT_ID(), FOUND_ROWS(), ROW_COUNT(), @@warning_count""";
        TestConnection copy = copySession(callMigration(connection, SessionMigration::exportSettings));
        byte[] status = callMigration(connection, SessionMoveTest::exportStatus);
        copy.runSession(session -> session.getMigration().importStatus(status));

        assertThat(copy.query("SHOW WARNINGS"))
                .isEqualTo(connection.query("SHOW WARNINGS"))
                .hasSize(1);
        assertThat(copy.queryRow(stateQuery)).isEqualTo(connection.queryRow(stateQuery));
        assertThat(copy.query("SHOW VARIABLES")).isEqualTo(connection.query("SHOW VARIABLES"));
        assertThat(copy.queryRow("EXECUTE sum USING @decimal")).isEqualTo("2.50");
        assertThat(copy.getErrorNumber("DELETE FROM test.note")).isEqualTo(1792);
    }

    @Test
    void typeOfASequenceSurvives() {
        root.execute("CREATE SEQUENCE numbers");
        String query = "SELECT table_type FROM information_schema.tables WHERE table_name = 'numbers'";
        TestConnection driver = database.connect();
        driver.logInAsJdbcDriver();

        assertThat(copySession(callMigration(driver, SessionMigration::exportSettings))
                        .queryRow(query))
                .isEqualTo("SEQUENCE");
        assertThat(copySession(startSettings).queryRow(query)).isEqualTo("BASE TABLE");
    }

    @Test
    void repeatedLoginIsRegisteredOnceTheOtherAttemptCloses() {
        Session repeated =
                connection.callSession(first -> database.getEngine().openSession(first.getClient(), first.getId()));
        database.getEngine().registerSession(repeated);
        String query = "SELECT COUNT(*) FROM information_schema.processlist WHERE id = " + repeated.getId();

        connection.runSession(Session::close);
        assertThat(root.queryRow(query)).isEqualTo("1");

        connection.runSession(_ -> repeated.close());
        assertThat(root.queryRow(query)).isEqualTo("0");
    }

    @Test
    void transactionsAndAutocommitLeaveTheSettingsVersionAlone() {
        long version = connection.callSession(Session::getSettingsVersion);
        execute("SET autocommit = 0; INSERT INTO note () VALUES (); COMMIT; SET autocommit = 1, sql_notes = ON");

        assertThat(connection.callSession(Session::getSettingsVersion)).isEqualTo(version);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET @a = 1", "SET sql_notes = 0", "USE mysql", "SET ROLE ALL", "PREPARE s FROM 'DO 1'"})
    void changeIncreasesTheSettingsVersion(String statement) {
        long version = connection.callSession(Session::getSettingsVersion);
        execute(statement);
        long changedVersion = connection.callSession(Session::getSettingsVersion);
        connection.runSession(session -> session.reset(() -> {}));

        assertThat(changedVersion)
                .isGreaterThan(version)
                .isLessThan(connection.callSession(Session::getSettingsVersion));
    }

    @Test
    void importIgnoresAPasswordChangeButNotADroppedAccount() {
        root.execute("ALTER USER clerk IDENTIFIED BY 'new'");
        assertThat(copySession(startSettings).queryRow("SELECT CURRENT_USER()")).isEqualTo("clerk@%");

        root.execute("DROP USER clerk; CREATE USER clerk");
        assertThatThrownBy(() -> copySession(startSettings)).hasMessageContaining("no longer exists");
    }

    @Test
    void restoredPreparedStatementKeepsItsContextAndRawBytes() {
        execute("INSERT INTO note () VALUES (); SET sql_mode = 'ANSI_QUOTES'");
        PreparedStatement original = connection.prepare("SELECT \"id\" + ?, HEX(_binary'\uDCFF') h FROM note");
        byte[] definition = original.exportDefinition();
        TestConnection other = database.connect("root", "", null);
        PreparedStatement restored = other.callSession(session -> session.restorePreparedStatement(definition, false));

        assertThat(restored.getParameterCount()).isOne();
        assertThat(other.executePrepared(restored, 2L).rows()).containsExactly(List.of("3", "FF"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN",
                "SET autocommit = 0; SAVEPOINT start",
                "BEGIN; INSERT INTO note () VALUES (); COMMIT AND CHAIN",
                "INSERT INTO note () VALUES (); SET @count = 5; BEGIN; SET @count = @count + 1; SELECT @count FROM note"
            })
    void openTransactionContinuesAfterTwoMoves(String start) {
        execute(start);
        assertThat(moveSession()).isEqualTo(ReplayOutcome.MATCHED);
        execute("INSERT INTO note (body) VALUES (CONCAT(UUID(), RAND(), NOW(6), SYSDATE(6))); SELECT * FROM note");
        List<String> rows = execute("SELECT *, @count FROM note");
        assertThat(root.query("SELECT * FROM note")).hasSize(rows.size() - 1);
        assertThat(moveSession()).isEqualTo(ReplayOutcome.MATCHED);

        assertThat(execute("COMMIT; SELECT *, @count FROM note")).isEqualTo(rows);
    }

    @Test
    void transactionThatLostItsRowLockDiffersAlthoughItsResultsAreTheSame() {
        root.execute("INSERT INTO note () VALUES ()");
        execute("BEGIN; SELECT * FROM note WHERE id = 1 FOR UPDATE");
        connection.runSession(session -> {
            latestStatus = exportStatus(session.getMigration());
            session.close();
        });
        root.execute("SELECT * FROM note WHERE id = 1 FOR UPDATE");

        assertThat(resumeSession(startSettings)).isEqualTo(ReplayOutcome.DIFFERED);
    }

    @Test
    void mismatchFailsTheNextStatementAndKeepsTheSettings() {
        execute("BEGIN; SELECT * FROM note");
        assertThat(callMigration(connection, SessionMigration::hasOnlyRead)).isTrue();
        execute("INSERT INTO note (body) VALUES ('lost'); SET @a = 1");
        assertThat(callMigration(connection, SessionMigration::hasOnlyRead)).isFalse();
        root.execute("INSERT INTO note (body) VALUES ('kept')");

        assertThat(moveSession()).isEqualTo(ReplayOutcome.DIFFERED);
        assertThat(moveSession()).isEqualTo(ReplayOutcome.MATCHED);
        assertThat(connection.getErrorNumber("COMMIT")).isEqualTo(1213);
        assertThat(connection.queryRow("SELECT body, @a FROM note")).isEqualTo("kept|1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TEMPORARY TABLE scratch (id INT)",
                "LOCK TABLES note READ",
                "LOCK TABLES note WRITE",
                "START TRANSACTION WITH CONSISTENT SNAPSHOT; SELECT * FROM note",
                "SET @large = REPEAT('x', 1 << 20)",
                "BEGIN; SET GLOBAL long_query_time = 5"
            })
    void sessionWithLocalStateIsNotMovable(String statement) {
        assertThat(callMigration(connection, SessionMigration::isMovable)).isTrue();
        connection.execute(statement);

        assertThat(callMigration(connection, SessionMigration::isMovable)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE other (id INT)",
                "CREATE USER other",
                "DO GET_LOCK('job', 0)",
                "LOCK TABLES note WRITE",
                "KILL QUERY 1",
                "SET GLOBAL long_query_time = 5"
            })
    void externalEffectRequiresAPinnedSession(String statement) {
        connection.setPinning(CompletableFuture.failedFuture(Failures.createNotPrimaryError()));

        assertThat(connection.getErrorNumber("INSERT INTO note () VALUES ()")).isZero();
        assertThat(connection.getErrorNumber(statement)).isEqualTo(1047);
    }

    @Test
    void commitHookDescribesTheRequestAfterSuccess() {
        List<PendingCommit> commits = new ArrayList<>();
        List<byte[]> statuses = new ArrayList<>();
        connection.setCommitListener((session, commit) -> {
            commits.add(commit);
            statuses.add(exportStatus(session.getMigration()));
        });
        String request =
                "INSERT INTO note () VALUES ();BEGIN;DELETE FROM note;COMMIT AND CHAIN;SELECT * FROM note;COMMIT";
        connection.execute(request);

        assertThat(commits)
                .containsExactly(
                        new PendingCommit(
                                Response.UPDATE, new UpdateResult(1, 1, 1, ""), true, request.indexOf("BEGIN")),
                        new PendingCommit(Response.NONE, UpdateResult.EMPTY, true, request.indexOf("COMMIT")));
        root.runSession(session -> session.getMigration().importStatus(statuses.getFirst()));
        assertThat(root.queryRow("SELECT ROW_COUNT(), LAST_INSERT_ID()")).isEqualTo("1|1");
    }

    @Test
    void commitHookSeesNoTransactionAndIsCalledAgainAfterAReplay() {
        List<Boolean> observations = new ArrayList<>();
        execute("BEGIN; SELECT * FROM note WHERE body = 'absent'; INSERT INTO note () VALUES ()");
        root.execute("INSERT INTO note () VALUES ()");
        connection.setCommitListener(
                (session, _) -> observations.add(session.getMigration().isMovable()
                        && session.getMigration().hasOnlyRead()
                        && session.getMigration().takeRecordAdditions() == null));
        execute("COMMIT");

        assertThat(observations).containsExactly(true, true);
    }

    private List<String> execute(String sql) {
        List<String> rows = connection.query(sql);
        collectAdditions(sql);
        return rows;
    }

    private void collectAdditions(String sql) {
        connection.runSession(session -> {
            RecordAdditions additions = session.getMigration().takeRecordAdditions();
            if (additions == null || additions.isFirst()) {
                requests.clear();
            }
            if (additions == null) {
                startSettings = session.getMigration().exportSettings();
            } else {
                startSettings = additions.startSettings() == null ? startSettings : additions.startSettings();
                requests.add(new Request(sql, additions.bytes()));
            }
        });
    }

    private TestConnection copySession(byte[] settings) {
        TestConnection copy = database.connect("root", "", null);
        copy.importSettings(settings, ++moveCount);
        return copy;
    }

    private ReplayOutcome moveSession() {
        byte[] settings = callMigration(connection, SessionMigration::exportSettings);
        latestStatus = callMigration(connection, SessionMoveTest::exportStatus);
        connection.close();
        return resumeSession(settings);
    }

    private ReplayOutcome resumeSession(byte[] settings) {
        byte[] status = latestStatus;
        connection = copySession(startSettings);
        connection.runSession(session -> session.getMigration().expectRowLocks(status));
        if (requests.isEmpty()) {
            connection.runSession(session -> session.getMigration().importStatus(status));
        }
        for (Request request : requests) {
            connection.runSession(session -> session.getMigration().expectReplay(request.additions()));
            connection.execute(request.sql());
            ReplayOutcome outcome = callMigration(connection, SessionMigration::finishReplay);
            connection.runSession(session -> session.getMigration().takeRecordAdditions());
            if (outcome != ReplayOutcome.MATCHED) {
                connection.importSettings(settings, moveCount);
                connection.runSession(session -> {
                    session.getMigration().importStatus(status);
                    session.getMigration().abortTransaction();
                });
                collectAdditions("");
                return outcome;
            }
        }
        return ReplayOutcome.MATCHED;
    }

    private static <T> T callMigration(TestConnection connection, Function<SessionMigration, T> function) {
        return connection.callSession(session -> function.apply(session.getMigration()));
    }

    private static byte[] exportStatus(SessionMigration migration) {
        ByteWriter output = new ByteWriter(0);
        migration.exportStatus(output);
        return output.toByteArray();
    }
}
