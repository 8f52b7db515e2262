package io.blipdb.testkit.client;

import static io.blipdb.testkit.client.ClientDatabase.execute;
import static org.assertj.core.api.Assertions.assertThat;

import com.mysql.cj.NativeSession;
import com.mysql.cj.jdbc.JdbcConnection;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** What a session sees when nodes pause, crash or lose their quorum. */
@ExtendWith(SharedCluster.class)
@Timeout(300)
class ClusterSessionTest {
    private final ClientDatabase database;

    @AutoClose
    private final ExecutorService executor = Executors.newCachedThreadPool();

    ClusterSessionTest(ClientDatabase database) throws SQLException {
        this.database = database;
        database.execute("CREATE TABLE booking (id INT PRIMARY KEY, content LONGBLOB)");
    }

    @Test
    void nodeWithoutAQuorumFollowsTheErrorContract() throws Exception {
        try (Connection writer = database.connect(0);
                Connection reader = database.connect(0);
                Connection interrupted = database.connect(0);
                Connection lockHolder = database.connect(0)) {
            execute(lockHolder, "DO GET_LOCK('quorum', 0)");
            execute(writer, "BEGIN; INSERT INTO booking VALUES (1, NULL)");
            execute(interrupted, "BEGIN; INSERT INTO booking VALUES (2, NULL)");
            try (AutoCloseable _ = pauseNode(1);
                    AutoCloseable _ = pauseNode(2)) {
                Future<String> commit = submitFailingStatement(writer, "COMMIT");
                Future<String> read = submitFailingStatement(reader, "SELECT * FROM booking");
                Future<String> lockedWork = submitFailingStatement(lockHolder, "DO SLEEP(120)");
                assertThat(commit.get())
                        .as("an unknown outcome closes the connection")
                        .isEqualTo("0/08S01");
                assertThat(read.get()).isEqualTo("1047/08S01");
                assertThat(lockedWork.get())
                        .as("a lost lock closes the connection")
                        .isEqualTo("0/08S01");
                try (Connection monitor = database.connect(0)) {
                    assertThat(execute(monitor, "SHOW STATUS LIKE 'wsrep_ready'"))
                            .containsExactly("wsrep_ready|OFF");
                    assertThat(submitFailingStatement(monitor, "DELETE FROM booking")
                                    .get())
                            .isEqualTo("1047/08S01");
                }
                assertThat(submitFailingStatement(interrupted, "INSERT INTO booking VALUES (3, NULL)")
                                .get())
                        .isEqualTo("1047/08S01");
            }
            database.getCluster().start();
            assertThat(database.execute("SELECT GET_LOCK('quorum', 120)")).containsExactly("1");
            assertThat(execute(interrupted, "BEGIN; SELECT id FROM booking WHERE id > 1"))
                    .as("error 1047 rolls the transaction back")
                    .isEmpty();
        }
    }

    /** Connector/J ignores error 1047 of the preparation, and sends the statement as text. */
    @Test
    void transactionStaysAtomicAfterARefusedPreparation() throws Exception {
        try (Connection writer = DriverManager.getConnection(
                database.getUrl("mysql", 0) + "?useServerPrepStmts=true", "root", database.getPassword())) {
            writer.setAutoCommit(false);
            execute(writer, "INSERT INTO booking VALUES (1, NULL)");
            PreparedStatement insert;
            try (AutoCloseable _ = pauseNode(1);
                    AutoCloseable _ = pauseNode(2)) {
                insert = writer.prepareStatement("INSERT INTO booking VALUES (2, NULL)");
            }
            database.getCluster().start();
            try (insert) {
                insert.executeUpdate();
                writer.commit();
            } catch (SQLTransactionRollbackException _) {
                writer.rollback();
            }
        }
        assertThat(database.execute("SELECT COUNT(*) FROM booking").getFirst())
                .as("the booking count")
                .isIn("0", "2");
    }

    @Test
    void locksAreFreeOnceAResetOrAChangeOfUserReturns() throws Exception {
        database.execute("INSERT INTO booking VALUES (1, NULL)");
        try (Connection holder =
                        DriverManager.getConnection(database.getUrl("mysql", 0), "root", database.getPassword());
                Connection observer = database.connect(1)) {
            JdbcConnection session = holder.unwrap(JdbcConnection.class);
            for (int iteration = 0; iteration < 60; iteration++) {
                boolean usesNamedLock = iteration % 2 == 0;
                execute(holder, "BEGIN");
                execute(holder, usesNamedLock ? "DO GET_LOCK('reset', 0)" : "SELECT 1 FROM booking FOR UPDATE");
                if (iteration < 30) {
                    ((NativeSession) session.getSession()).resetSessionState();
                } else {
                    session.changeUser("root", database.getPassword());
                }

                String query =
                        usesNamedLock ? "SELECT IS_FREE_LOCK('reset')" : "SELECT 1 FROM booking FOR UPDATE SKIP LOCKED";
                assertThat(execute(observer, query)).as(query).containsExactly("1");
            }
        }
    }

    @Test
    void namedLockSurvivesAPauseOfItsNodeAndEndsWithItsEviction() throws Exception {
        try (Connection holder = database.connect(0);
                Connection waiter = database.connect(1)) {
            execute(holder, "DO GET_LOCK('job', 0)");
            try (AutoCloseable _ = pauseNode(0)) {
                assertThat(execute(waiter, "SELECT GET_LOCK('job', 1)")).containsExactly("0");
            }
            assertThat(execute(holder, "SELECT IS_USED_LOCK('job') = CONNECTION_ID()"))
                    .containsExactly("1");
            database.getCluster().getNodes().getFirst().kill();
            assertThat(execute(waiter, "SELECT GET_LOCK('job', 120)")).containsExactly("1");
        }
    }

    @Test
    void schemaAndAccountChangesAreVisibleAtOnceOnAnotherNode() throws Exception {
        try (Connection administrator = database.connect(0);
                Connection other = database.connect(1)) {
            for (int i = 0; i < 20; i++) {
                String name = database.getName() + "_" + i;
                execute(administrator, "CREATE DATABASE " + name);
                execute(other, "USE " + name);
                execute(administrator, "CREATE TABLE %s.t (id INT)".formatted(name));
                execute(other, "PREPARE s FROM 'SELECT id FROM t'");
                execute(administrator, "CREATE OR REPLACE VIEW constant AS SELECT %d AS value".formatted(i));
                assertThat(execute(other, "SELECT * FROM %s.constant".formatted(database.getName())))
                        .containsExactly(Integer.toString(i));
                execute(
                        administrator,
                        "CREATE USER %1$s IDENTIFIED BY 'secret'; GRANT SELECT ON * TO %1$s".formatted(name));
                DriverManager.getConnection(database.getUrl("mariadb", 1), name, "secret")
                        .close();
            }
        }
    }

    @Test
    void conflictingAutocommitUpdatesFromAllNodesEachApplyOnceWithoutAnError() throws Exception {
        database.execute("INSERT INTO booking VALUES (1, '')");
        List<Future<?>> writers = new ArrayList<>();
        for (int nodeIndex : List.of(0, 1, 2)) {
            writers.add(executor.submit(() -> {
                try (Connection connection = database.connect(nodeIndex)) {
                    return execute(connection, "UPDATE booking SET content = CONCAT(content, 'x');".repeat(100));
                }
            }));
        }
        for (Future<?> writer : writers) {
            writer.get();
        }
        assertThat(database.execute("SELECT LENGTH(content) FROM booking")).containsExactly("300");
    }

    @Test
    void transactionOf128MebibytesCommitsWithoutAViewChange() throws Exception {
        String viewQuery = "SHOW STATUS LIKE 'wsrep_cluster_conf_id'";
        List<String> initialView = database.execute(viewQuery);
        Random random = new Random(1);
        byte[] content = new byte[1 << 20];
        try (Connection connection = DriverManager.getConnection(
                        database.getUrl("mariadb", 0) + "?useServerPrepStmts=true", "root", database.getPassword());
                PreparedStatement insert = connection.prepareStatement("INSERT INTO booking VALUES (?, ?)")) {
            connection.setAutoCommit(false);
            for (int id = 0; id < 128; id++) {
                random.nextBytes(content);
                insert.setInt(1, id);
                insert.setBytes(2, content);
                insert.execute();
            }
            connection.commit();
        }
        assertThat(database.execute("SELECT SUM(LENGTH(content)) FROM booking")).containsExactly("134217728");
        assertThat(database.execute(viewQuery)).isEqualTo(initialView);
    }

    private AutoCloseable pauseNode(int nodeIndex) throws IOException {
        long processId = database.getCluster().getNodes().get(nodeIndex).getPid();
        SystemCommands.sendSignal("STOP", processId);
        return () -> SystemCommands.sendSignal("CONT", processId);
    }

    /** Returns the future error as {@code number/SQLSTATE}; a lost connection has the number 0. */
    private Future<String> submitFailingStatement(Connection connection, String sql) {
        return executor.submit(() -> {
            try {
                return "succeeded with " + execute(connection, sql);
            } catch (SQLException error) {
                return error.getErrorCode() + "/" + error.getSQLState();
            }
        });
    }
}
