package io.blipdb.testkit.client;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** MariaDB Connector/J sends a whole batch before it reads a response. */
@ExtendWith(SharedCluster.class)
@Timeout(300)
class PipelinedBatchTest {
    /** The 120 MB of requests exceed all socket buffers. The 1.6 MB of responses fit into a default send buffer. */
    @Test
    void batchThatIsSentBeforeAnyResponseIsReadCompletes(ClientDatabase database) throws SQLException {
        database.execute("CREATE TABLE ticket (id INT PRIMARY KEY, note TEXT); INSERT INTO ticket VALUES (1, '')");
        String note = "x".repeat(4000);
        try (Connection connection =
                        DriverManager.getConnection(database.getUrl("mariadb", 0), "root", database.getPassword());
                PreparedStatement update = connection.prepareStatement("UPDATE ticket SET note = ? WHERE id = 1")) {
            ClientDatabase.execute(connection, "SET net_write_timeout = 1, autocommit = 0");
            for (int index = 0; index < 30_000; index++) {
                update.setString(1, note);
                update.addBatch();
            }

            assertThatCode(update::executeBatch).as("the pipelined batch").doesNotThrowAnyException();
        }
    }
}
