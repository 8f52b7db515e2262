package io.blipdb.testkit.operations;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.bench.client.Target;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.fault.BlipDbLauncher;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SmallHeapTest {
    /** The limit of a 600 MiB heap, in rows of 100,000 bytes, is 229 rows. */
    private static final int ADMITTED_ROW_COUNT = 220;

    private static final int ROWS_PER_INSERT = 20;

    @Test
    @Timeout(300)
    void nodeCommitsTheLargestTransactionThatItAdmits(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.create(directory, 1)) {
            cluster.getNodes().getFirst().setEnvironment(Map.of("JDK_JAVA_OPTIONS", "-Xmx600m"));
            cluster.start();
            Target target = BlipDbLauncher.describeCluster(cluster).target();
            target.createDatabase();
            try (Connection connection = target.openConnection(0);
                    Statement statement = connection.createStatement()) {
                statement.execute("CREATE TABLE document (id INT PRIMARY KEY, body MEDIUMTEXT)");
                statement.execute("BEGIN");
                insertRows(statement, 0, ADMITTED_ROW_COUNT);
                statement.execute("SAVEPOINT admitted");
                assertThatThrownBy(() -> insertRows(statement, ADMITTED_ROW_COUNT, ADMITTED_ROW_COUNT + 100))
                        .hasMessageContaining("more than 21 MiB, the limit with the 600 MiB heap");
                statement.execute("ROLLBACK TO admitted");
                statement.execute("COMMIT");

                ResultSet total = statement.executeQuery("SELECT SUM(LENGTH(body)) FROM document");
                assertThat(total.next()).isTrue();
                assertThat(total.getLong(1)).isEqualTo(100_000L * ADMITTED_ROW_COUNT);
            }
        }
    }

    private static void insertRows(Statement statement, int firstId, int endId) throws SQLException {
        for (int id = firstId; id < endId; id += ROWS_PER_INSERT) {
            statement.execute(IntStream.range(id, id + ROWS_PER_INSERT)
                    .mapToObj(rowId -> "(" + rowId + ", REPEAT('x', 100000))")
                    .collect(joining(",", "INSERT INTO document VALUES ", "")));
        }
    }
}
