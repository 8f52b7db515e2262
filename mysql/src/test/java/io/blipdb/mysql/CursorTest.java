package io.blipdb.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import com.mysql.cj.jdbc.result.ResultSetImpl;
import com.mysql.cj.protocol.a.result.ResultsetRowsCursor;
import io.blipdb.mysql.statement.ResultCursor;
import io.blipdb.sql.executor.MemoryAccount;
import java.sql.ResultSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CursorTest {
    private static final int ROW_COUNT = 900;
    private static final String QUERY = """
            WITH RECURSIVE number (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM number WHERE id < %d)
            SELECT id, REPEAT('x', IF(id = ?, 17000000, 1000)), IF(id = ?, EXP(id * 1000), 0) FROM number""".formatted(ROW_COUNT);

    @AutoClose
    private final TestServer server;

    CursorTest() throws Exception {
        server = new TestServer();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 450, 100_000})
    void twoCursorsDeliverEveryRowInPartsBetweenOtherStatements(int fetchSize) throws Exception {
        try (JdbcClient client = server.connect("useCursorFetch=true&defaultFetchSize=" + fetchSize);
                var first = client.prepare(QUERY, 300, 0);
                var second = client.prepare(QUERY, 0, 0)) {
            ResultSet firstRows = first.executeQuery();
            ResultSet secondRows = second.executeQuery();
            assertThat(((ResultSetImpl) firstRows).getRows()).isInstanceOf(ResultsetRowsCursor.class);
            for (int id = 1; id <= ROW_COUNT; id++) {
                assertThat(firstRows.next() && secondRows.next()).isTrue();
                assertThat(List.of(firstRows.getInt(1), secondRows.getInt(1))).containsOnly(id);
                assertThat(firstRows.getString(2)).hasSize(id == 300 ? 17_000_000 : 1000);
                if (id % 100 == 0) {
                    assertThat(client.queryRow("SELECT 'between'")).containsExactly("between");
                }
            }
            assertThat(firstRows.next() || secondRows.next()).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "10, 3", "10, 10", "10, 50", "900, 50"})
    void unknownDriverGetsACursorForAnyResult(int rowCount, int fetchSize) throws Exception {
        try (JdbcClient client =
                        server.connect("connectionAttributes=none&useCursorFetch=true&defaultFetchSize=" + fetchSize);
                var query = client.prepare(QUERY + " LIMIT " + rowCount, 0, 0)) {
            ResultSet rows = query.executeQuery();

            assertThat(((ResultSetImpl) rows).getRows()).isInstanceOf(ResultsetRowsCursor.class);
            for (int id = 1; id <= rowCount; id++) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(id);
            }
            assertThat(rows.next()).isFalse();
            assertThat(client.queryRow("SELECT 'next'")).containsExactly("next");
        }
    }

    @Test
    void cursorsOfWaitingStatementsNeedLittleMemory() {
        List<ResultCursor> cursors = Stream.generate(() -> ResultCursor.tryOpen(server.getEngine(), false))
                .limit(MemoryAccount.PROCESS_LIMIT_BYTES / (640 << 10) + 1)
                .toList();

        cursors.stream().filter(Objects::nonNull).forEach(ResultCursor::close);
        assertThat(cursors).doesNotContainNull();
    }

    @Test
    void largeResultsOfAProcedureFollowAtOnce() throws Exception {
        try (JdbcClient client = server.connect("useCursorFetch=true&defaultFetchSize=1")) {
            client.execute("CREATE DATABASE reports");
            client.execute(
                    "CREATE PROCEDURE reports.list_rows() BEGIN SELECT REPEAT('x', 200000) UNION ALL SELECT 'y'; SELECT 'z'; END");
            try (var call = client.prepare("CALL reports.list_rows()")) {
                ResultSet rows = call.executeQuery();
                assertThat(List.of(rows.next(), rows.next(), rows.next(), call.getMoreResults()))
                        .containsExactly(true, true, false, true);
            }
        }
    }

    @Test
    void errorAndRepeatedExecutionDiscardTheEarlierRows() throws Exception {
        try (JdbcClient client = server.connect("useCursorFetch=true&defaultFetchSize=10");
                var query = client.prepare(QUERY, 0, 800)) {
            JdbcClient.assertFailsWith(1690, query::executeQuery);
            query.setInt(2, 0);
            for (int executionCount = 0; executionCount < 3; executionCount++) {
                ResultSet rows = query.executeQuery();
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(1);
            }
        }
    }
}
