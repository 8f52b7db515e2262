package io.blipdb.sql.session;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.MemoryPool;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.session.variable.SessionMemory;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Other clients are stood in for by accounts that take all memory of one kind. */
class ClientMemoryTest {
    private final TestDatabase database = new TestDatabase();
    private final TestConnection connection = database.connect();
    private final MemoryAccount otherStatements = new MemoryAccount();
    private final SessionMemory otherSessions = new SessionMemory();

    @BeforeEach
    void createTable() {
        connection.execute("CREATE TABLE seats (event INT, seat INT, PRIMARY KEY (event, seat))");
        connection.execute("INSERT INTO seats VALUES (1, 1)");
    }

    @AfterEach
    void releaseMemory() {
        otherStatements.reset();
        otherSessions.releaseAll();
        database.close();
    }

    @Test
    void largePlansFailWhileSmallOnesSucceed() {
        String rowList = "SELECT COUNT(*) FROM seats WHERE (event, seat) IN ("
                + IntStream.range(0, 2000)
                        .mapToObj(id -> "(" + id + "," + id + ")")
                        .collect(joining(",")) + ")";
        String expandingText = "WITH c0 AS (SELECT seat FROM seats)"
                + IntStream.range(0, 10)
                        .mapToObj(level -> ", c%d AS (SELECT * FROM c%d UNION SELECT * FROM c%d)"
                                .formatted(level + 1, level, level))
                        .collect(joining())
                + " SELECT * FROM c10";
        otherStatements.reserve(MemoryAccount.STATEMENT_POOL.getAvailableBytes() - (1 << 20));

        assertThat(connection.getErrorNumber(rowList)).isEqualTo(1041);
        assertThat(connection.getErrorNumber(expandingText)).isEqualTo(1041);
        assertThat(connection.queryRow("SELECT COUNT(*) FROM seats")).isEqualTo("1");

        otherStatements.reset();
        assertThat(connection.queryRow(rowList)).isEqualTo("1");
        assertThat(connection.queryRow(expandingText)).isEqualTo("1");
    }

    @Test
    void preparedStatementsAndSavepointsCountAsSessionMemory() {
        String name = "s".repeat(60);
        connection.execute("BEGIN");
        otherSessions.addUsage(MemoryPool.TOTAL_LIMIT_BYTES / 2);

        assertThat(connection.getErrorNumber("PREPARE lookup FROM 'SELECT 1 IN (" + "?,".repeat(2000) + "?)'"))
                .isEqualTo(1461);
        assertThat(IntStream.range(0, 100).map(index -> connection.getErrorNumber("SAVEPOINT " + name + index)))
                .contains(1041);
    }

    @Test
    void namedLocksCountAsSessionMemory() {
        otherSessions.addUsage(MemoryPool.TOTAL_LIMIT_BYTES / 2);

        assertThat(IntStream.range(0, 100).map(index -> connection.getErrorNumber("DO GET_LOCK('n" + index + "', 0)")))
                .contains(1041);
        connection.execute("DO RELEASE_ALL_LOCKS()");
        assertThat(connection.queryRow("SELECT GET_LOCK('n', 0)")).isEqualTo("1");
    }

    @Test
    void sessionVariableRefusesALongText() {
        assertThat(connection.getErrorNumber("SET optimizer_switch = REPEAT('x', 1000000)"))
                .isEqualTo(1231);
    }

    @Test
    void deletionNeedsNoMemoryForTheValuesOfItsRows() {
        connection.execute("CREATE TABLE posters (id INT PRIMARY KEY, image TEXT, owner INT, UNIQUE (owner))");
        connection.execute(IntStream.range(0, 2000)
                .mapToObj(id -> "(%d, REPEAT('x', %d), %d)".formatted(id, id % 2 == 0 ? 4000 : 100, id))
                .collect(joining(",", "INSERT INTO posters VALUES ", "")));
        otherStatements.reserve(MemoryAccount.STATEMENT_POOL.getAvailableBytes() - (2 << 20));

        connection.execute("DELETE FROM posters WHERE id > 0");

        assertThat(connection.queryRow("SELECT COUNT(*) FROM posters FORCE INDEX (owner) WHERE owner >= 0"))
                .isEqualTo("1");
    }

    @Test
    void closedSessionReturnsAllItsMemory() throws InterruptedException {
        long initialBytes = MemoryPool.getTotalUsedBytes();
        connection.execute("PREPARE lookup FROM 'SELECT 1 IN (" + "?,".repeat(5000) + "?)'");
        IntStream.range(0, 50).forEach(index -> connection.execute("DO GET_LOCK('n" + index + "', 0)"));
        connection.execute("BEGIN");
        IntStream.range(0, 200).forEach(index -> connection.execute("SAVEPOINT s" + index));
        connection.execute("INSERT INTO seats VALUES "
                + IntStream.range(0, 5000).mapToObj(seat -> "(2," + seat + ")").collect(joining(",")));
        connection.execute("SELECT event / 0 FROM seats");
        assertThat(MemoryPool.getTotalUsedBytes()).isGreaterThan(initialBytes);

        connection.close();

        // The named locks are deleted by a background transaction, which holds memory until it has committed.
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        long usedBytes = MemoryPool.getTotalUsedBytes();
        while (usedBytes != initialBytes && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(5);
            usedBytes = MemoryPool.getTotalUsedBytes();
        }
        assertThat(usedBytes).isEqualTo(initialBytes);
    }

    @Test
    void preparedStatementIsPlannedAgainOnceItsPlanIsCollected() {
        // A plan that reads a user variable is never cached.
        connection.execute("SET @seat = 1");
        connection.execute("PREPARE lookup FROM 'SELECT event FROM seats WHERE seat = ? + @seat - 1'");
        System.gc();

        assertThat(connection.queryRow("EXECUTE lookup USING @seat")).isEqualTo("1");
    }

    @Test
    void quadraticSearchesObeyTheExecutionTimeout() {
        connection.execute("SET max_execution_time = 20");

        assertThat(connection.getErrorNumber("SELECT REPEAT('a', 2000000) LIKE CONCAT('%', REPEAT('a', 4000), 'b')"))
                .isEqualTo(3024);
        assertThat(connection.getErrorNumber("SELECT LOCATE(CONCAT(REPEAT('a', 4000), 'b'), REPEAT('a', 2000000))"))
                .isEqualTo(3024);
    }
}
